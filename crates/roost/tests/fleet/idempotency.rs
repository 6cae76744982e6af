//! A request that is repeated with its key gets the first reply and applies nothing.

use futures::future::join_all;
use roost_bucket::{Callers, Fault};

use crate::harness::{Fleet, Reply};

const INSERT: &[&str] = &["INSERT INTO notes VALUES (hex(randomblob(8))) RETURNING body"];

#[tokio::test]
async fn copies_that_race_through_all_nodes_apply_once() {
    let fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let copy = async |n: usize| fleet.db(n % 3, "a").call(INSERT).key("k").executed().await;
    let replies = join_all((0..12).map(copy)).await;
    assert!(replies.iter().all(|reply| reply.text == replies[0].text));
    assert_eq!(fleet.db(0, "a").notes().await, replies[0].column());
}

#[tokio::test]
async fn a_key_outlives_the_owner_and_its_disk() {
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let first = fleet.db(owner, "a").call(INSERT).key("k").executed().await;
    fleet.kill_and_wipe(owner).await;
    let second = fleet.db(other, "a").call(INSERT).key("k").executed().await;
    assert_eq!(second.text, first.text);
    assert_eq!(fleet.db(other, "a").notes().await, first.column());
}

#[tokio::test]
async fn a_reply_names_the_transaction_that_it_made_or_saw_and_so_does_its_repeat() {
    let txid = |reply: Reply| reply.headers["roost-txid"].to_str().unwrap().parse::<u64>().unwrap();
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let (db, before) = (fleet.db(other, "a"), fleet.get(0, "/db/a").await.json()["txid"].clone());
    let first = txid(fleet.db(owner, "a").call(INSERT).key("k").executed().await);
    assert_eq!(before, first - 1);
    assert_eq!(txid(db.call(INSERT).executed().await), first + 1);
    for read in ["SELECT * FROM notes", "SELECT 1"] {
        assert_eq!(txid(db.call(&[read]).executed().await), first + 1);
    }
    assert_eq!(txid(db.call(INSERT).key("k").executed().await), first);
    fleet.kill_and_wipe(owner).await;
    assert_eq!(txid(db.call(INSERT).key("k").executed().await), first);
}

#[tokio::test]
async fn a_repeated_reply_names_the_owner_that_ran_it() {
    const SIGN: &[&str] = &["INSERT INTO notes VALUES ('signed') RETURNING roost_owner()"];
    let described = async |fleet: &Fleet, node| {
        [fleet.get(node, "/db/a").await.json()["owner"].as_str().unwrap().to_owned()]
    };
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let (db, first_owner) = (fleet.db(other, "a"), described(&fleet, other).await);
    assert_eq!(db.call(SIGN).key("k").executed().await.column(), first_owner);

    fleet.kill_and_wipe(owner).await;
    assert_eq!(db.call(SIGN).key("k").executed().await.column(), first_owner);
    let successor = db.run(&["SELECT roost_owner()"]).await;
    assert_eq!(successor, described(&fleet, other).await);
    assert_ne!(successor, first_owner);
}

#[tokio::test]
async fn a_key_belongs_to_one_body_and_one_database() {
    let fleet = Fleet::start(2).await;
    for name in ["a", "b"] {
        let db = fleet.db(0, name);
        db.create_notes().await;
        let inserted = db.call(INSERT).key("k").executed().await.column();
        let reused = fleet.db(1, name).call(&["DELETE FROM notes"]).key("k").executed().await;
        assert_eq!(reused.refusal(), (400, "IDEMPOTENCY_KEY_REUSED".into()));
        assert_eq!(db.notes().await, inserted);
    }
}

#[tokio::test]
async fn a_write_applies_once_although_the_bucket_loses_its_replies() {
    let fleet = Fleet::start(2).await;
    fleet.db(0, "a").create_notes().await;
    let fault = Fault::LostReplies { fraction: 0.3 };
    fleet.bucket.control().inject(Callers::All, fault).await.unwrap();
    let mut acknowledged = Vec::new();
    for n in 0..30 {
        let call = fleet.db(n % 2, "a").call(INSERT).key(&format!("k{n}"));
        acknowledged.extend(call.executed().await.column());
    }
    assert_eq!(fleet.db(0, "a").notes().await, acknowledged);
}
