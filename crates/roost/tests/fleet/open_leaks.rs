//! Known issues of security. Each test states the promise, and is expected to fail.

use roost_api::token::id_of;

use crate::harness::{Fleet, until};
use crate::whole_databases::file_of_notes;

/// SQLite must not open such a database, and its owner must still be able to save it.
#[tokio::test]
#[should_panic(expected = "the export has a deleted word")]
async fn the_export_of_a_database_in_quarantine_has_no_deleted_words() {
    let mut fleet = Fleet::start(1).await;
    let schema = "CREATE VIRTUAL TABLE s USING fts5(x); INSERT INTO s VALUES ('forgotten'); \
                  DELETE FROM s WHERE rowid = 1; CREATE TABLE roost_crash_on_open (x)";
    assert_eq!(fleet.import(0, "a", file_of_notes(schema, 1)).executed().await.status, 200);
    fleet.db(0, "a").call(&["SELECT 1"]).try_send().await;
    until("the crash", async || !fleet.ended().is_empty()).await;
    fleet.start_node(0).await;
    let file = fleet.export(0, "a").executed().await.bytes;
    assert!(!file.windows(7).any(|it| it == b"rgotten"), "the export has a deleted word");
}

/// A token from another library may have no `jti`, and then only its signature cannot be guessed.
#[test]
#[should_panic(expected = "the id is known without the signing key")]
fn a_token_with_no_jti_cannot_be_revoked_before_it_is_made() {
    let [signed, guessed] = ["header.claims.signature", "header.claims."].map(id_of);
    assert!(signed != guessed, "the id is known without the signing key");
}
