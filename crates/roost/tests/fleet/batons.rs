//! A baton works through any node. It outlives its database's owner, unless it is in a transaction.

use crate::harness::Fleet;

const INSERT: &str = "INSERT INTO notes VALUES ('x')";

#[tokio::test]
async fn a_transaction_may_take_each_step_through_another_node() {
    let fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    let mut baton = None;
    for (node, sql) in ["BEGIN", INSERT, INSERT, "COMMIT"].into_iter().enumerate() {
        assert_eq!(fleet.db(0, "a").notes().await, [""; 0]);
        let reply = fleet.db(node % 3, "a").stream(baton.as_deref(), &[sql]).executed().await;
        assert_eq!(reply.sql_error(), None);
        baton = Some(reply.baton());
    }
    assert_eq!(fleet.db(1, "a").notes().await, ["x", "x"]);
}

#[tokio::test]
async fn a_failover_keeps_a_streams_settings_and_loses_a_transaction_out_loud() {
    let mut fleet = Fleet::start(3).await;
    let db = fleet.db(0, "a");
    db.create_notes().await;
    let mut idle = Vec::new();
    for setting in ["0", "1"] {
        let pragma = format!("PRAGMA foreign_keys = {setting}");
        idle.push((setting, db.call(&[&pragma]).executed().await.baton()));
    }
    let open = db.call(&["BEGIN", INSERT]).executed().await.baton();
    let (owner, other) = fleet.owner_and_other("a").await;
    fleet.kill_and_wipe(owner).await;

    let db = fleet.db(other, "a");
    for (setting, baton) in idle {
        let reply = db.stream(Some(&baton), &["PRAGMA foreign_keys"]).executed().await;
        assert_eq!(reply.column(), [setting]);
    }
    // A client that ignores the first error must not find itself in autocommit.
    let lost = db.stream(Some(&open), &[INSERT]).executed().await;
    assert_eq!(lost.sql_error().as_deref(), Some("TRANSACTION_LOST"));
    let still_lost = db.stream(Some(&lost.baton()), &[INSERT, "COMMIT"]).executed().await;
    assert_eq!(still_lost.sql_error().as_deref(), Some("TRANSACTION_LOST"));
    assert_eq!(db.notes().await, [""; 0]);
}

#[tokio::test]
async fn a_baton_cannot_be_altered_or_taken_to_another_database() {
    let fleet = Fleet::start(2).await;
    let (a, b) = (fleet.db(0, "a"), fleet.db(1, "b"));
    a.create_notes().await;
    b.create_notes().await;
    let baton = a.call(&["SELECT 1"]).executed().await.baton();
    assert_eq!(b.stream(Some(&baton), &[INSERT]).executed().await.refusal().0, 400);
    for at in 0..baton.len() {
        let mut forged = baton.clone();
        forged.replace_range(at..=at, if &baton[at..=at] == "A" { "Q" } else { "A" });
        assert_eq!(
            a.stream(Some(&forged), &[INSERT]).executed().await.refusal().0,
            400,
            "{forged}"
        );
    }
    assert_eq!((a.notes().await.len(), b.notes().await.len()), (0, 0));
}
