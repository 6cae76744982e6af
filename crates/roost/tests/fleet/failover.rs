//! Nodes die, freeze and leave, and every acknowledged write stays.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use roost_bucket::{Callers, Fault};
use rustix::process::Signal;

use crate::harness::{Db, Fleet, Ownership, until};

async fn epoch(db: &Db) -> u64 {
    db.run(&["SELECT roost_epoch()"]).await[0].parse().unwrap()
}

#[tokio::test]
async fn everything_survives_the_loss_of_all_nodes_and_disks() {
    let mut fleet = Fleet::start(3).await;
    let names: Vec<String> = (0..12).map(|n| format!("d{n}")).collect();
    for name in &names {
        fleet.db(0, name).create_notes().await;
        fleet.db(1, name).run(&[&format!("INSERT INTO notes VALUES ('{name}')")]).await;
    }
    for node in 0..3 {
        fleet.kill_and_wipe(node).await;
    }
    fleet.start_node(0).await;
    let check = async |name: &String| {
        assert_eq!(fleet.db(0, name).notes().await, [name.as_str()]);
        assert_eq!(fleet.db(0, name).run(&["PRAGMA integrity_check"]).await, ["ok"]);
    };
    join_all(names.iter().map(check)).await;
}

/// Writers go through a bystander while `stop` takes the owner away. Each write must then be there
/// exactly once if it was acknowledged, and at most once otherwise.
async fn writes_survive(stop: impl AsyncFnOnce(&mut Fleet, usize)) {
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let Ownership { owner, other, epoch: old_epoch, .. } = fleet.ownership("a").await;
    let db = fleet.db(other, "a");

    let (acknowledged, done) = (RefCell::new(Vec::new()), Cell::new(false));
    let write = async |writer| {
        for n in (0..).take_while(|_| !done.get()) {
            let note = format!("{writer}-{n}");
            let insert = format!("INSERT INTO notes VALUES ('{note}') RETURNING body");
            let reply = db.call(&[&insert]).executed().await;
            if reply.status != 504 {
                acknowledged.borrow_mut().extend(reply.column());
            }
        }
    };
    let more_writes = async || {
        let before = acknowledged.borrow().len();
        until("writes", async || acknowledged.borrow().len() > before + 50).await;
    };
    let fault = async {
        more_writes().await;
        stop(&mut fleet, owner).await;
        more_writes().await;
        done.set(true);
    };
    tokio::join!(join_all((0..8).map(write)), fault);

    let mut notes = db.notes().await;
    notes.sort_unstable();
    assert!(notes.windows(2).all(|pair| pair[0] != pair[1]), "a write applied twice");
    assert!(acknowledged.take().iter().all(|note| notes.binary_search(note).is_ok()));
    assert!(epoch(&db).await > old_epoch);
}

#[tokio::test]
async fn writes_survive_a_kill_of_their_owner() {
    writes_survive(async |fleet, owner| fleet.kill_and_wipe(owner).await).await;
}

#[tokio::test]
async fn writes_survive_a_drain_of_their_owner() {
    writes_survive(async |fleet, owner| {
        fleet.signal(owner, Signal::TERM);
        assert!(fleet.exits_cleanly(owner).await);
    })
    .await;
}

#[tokio::test]
async fn an_owner_that_thaws_after_a_takeover_never_answers_from_its_old_state() {
    let fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let Ownership { owner, other, epoch: old_epoch, term } = fleet.ownership("a").await;
    // The owner has just answered from the state that is about to become old.
    assert!(epoch(&fleet.db(owner, "a")).await >= old_epoch);
    fleet.freeze(owner);
    let insert = fleet.db(other, "a").call(&["INSERT INTO notes VALUES ('new')"]).key("k");
    until("a takeover", async || insert.send().await.status == 200).await;
    assert!(epoch(&fleet.db(other, "a")).await > old_epoch);
    // The read waits in the owner's socket, so that it comes before the owner can learn of its seal.
    let stale = fleet.db(owner, "a");
    let thaw = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        fleet.signal(owner, Signal::CONT);
    };
    assert_eq!(tokio::join!(stale.notes(), thaw).0, ["new"]);
    // On a slow store it may have lost other terms too.
    let rejoined = async || {
        let (view, lost) = (fleet.get(owner, "/fleet").await.json(), fleet.terms_lost(owner));
        let has_new_term = view["term"].is_string() && !lost.contains(&view["term"]);
        has_new_term && lost.contains(&term) && view["terms_lost"] == lost.len()
    };
    until("the old owner to start afresh", rejoined).await;
    assert_eq!(fleet.terms_lost(owner).iter().filter(|&lost| *lost == term).count(), 1);
}

#[tokio::test]
async fn a_node_that_is_cut_off_from_the_bucket_says_that_it_is_not_ready() {
    let fleet = Fleet::start(1).await;
    let control = fleet.bucket.control();
    let cut = control.inject(Callers::All, Fault::Stall).await.unwrap();
    until("the lease to lapse", async || fleet.get(0, "/ready").await.status != 200).await;
    let reply = fleet.get(0, "/ready").await;
    assert_eq!(reply.refusal(), (503, "RETRY".into()));
    assert!(reply.headers.contains_key("retry-after"));
    assert_eq!(fleet.get(0, "/health").await.status, 200);
    control.lift(cut).await.unwrap();
    until("the node to recover", async || fleet.get(0, "/ready").await.status == 200).await;
}
