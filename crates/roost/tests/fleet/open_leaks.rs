//! Known issues of security. Each test states the promise, and is expected to fail.

use roost_api::token::id_of;
use roost_format::{FleetRecord, Stored, TermId, TermRecord, keys};
use roost_host::{Handles, TcpNetwork};
use roost_node::world::Network;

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

/// Such a node has no other proof, so the secret alone is accepted for as long as its term is open.
#[tokio::test]
#[should_panic(expected = "the secret alone is accepted")]
async fn a_reader_of_the_bucket_is_no_peer_although_a_node_of_an_earlier_release_has_a_term() {
    const PING_FROM_TERM_7: &[u8] = &[7, 7, 8, 0];
    let fleet = Fleet::start(1).await;
    let objects = fleet.objects();
    let stored = objects.get(&objects.keys(keys::TERMS).await[0]).await.unwrap();
    let mut term = TermRecord::decode(&stored).unwrap();
    term.member.term = TermId(7);
    objects.set(&keys::term(TermId(7)), Some(term.encode().into())).await;

    let secret = FleetRecord::decode(&objects.get(keys::FLEET).await.unwrap()).unwrap().secret;
    let reader = TcpNetwork::new([127, 0, 0, 1].into(), &Handles::shared());
    reader.set_key(&blake3::derive_key("roost peer", &secret));
    let ping = async || reader.call(&term.member.address, PING_FROM_TERM_7.into()).await;
    until("the node to notice that term", async || {
        _ = ping().await;
        fleet.log(0).iter().any(|line| line.to_string().contains("of an earlier build"))
    })
    .await;
    // The first of these may still meet a connection that the node had refused.
    assert!(ping().await.is_err() && ping().await.is_err(), "the secret alone is accepted");
}

/// A token from another library may have no `jti`, and then only its signature cannot be guessed.
#[test]
#[should_panic(expected = "the id is known without the signing key")]
fn a_token_with_no_jti_cannot_be_revoked_before_it_is_made() {
    let [signed, guessed] = ["header.claims.signature", "header.claims."].map(id_of);
    assert!(signed != guessed, "the id is known without the signing key");
}
