//! A connection gives back all of its memory, whatever SQL has made of it. The allocator counts for
//! the whole process, so this test has one to itself.

#![expect(clippy::disallowed_methods, reason = "the tests are the outside world")]

#[path = "engine/counting.rs"]
mod counting;
#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/harness.rs"]
mod harness;

use harness::TestDatabase;

const CYCLES: [&[&str]; 3] = [
    &[
        "CREATE VIRTUAL TABLE temp.one USING fts5(body, content = two)",
        "CREATE VIRTUAL TABLE temp.two USING fts5(body, content = one)",
    ],
    &[
        "CREATE VIEW of_one AS SELECT rowid, body FROM one",
        "CREATE VIEW of_two AS SELECT rowid, body FROM two",
        "CREATE VIRTUAL TABLE one USING fts4(body, content=of_two)",
        "CREATE VIRTUAL TABLE two USING fts4(body, content=of_one)",
    ],
    // The rollback below takes these out of the schema, and then only they refer to each other.
    &[
        "BEGIN",
        "CREATE VIRTUAL TABLE one USING fts5(body, content = two)",
        "CREATE VIRTUAL TABLE two USING fts5(body, content = one)",
    ],
];

const USES: &[&str] = &[
    "SELECT * FROM one",
    "SELECT * FROM two",
    "SELECT * FROM one WHERE rowid = 1",
    "SELECT * FROM two WHERE rowid = 1",
    "ROLLBACK",
    "SELECT printf('%.99c', 'x'), zeroblob(99), abs(-9223372036854775807 - 1)",
    "SELECT printf('%.99c', 'x'), zeroblob(99)",
];

#[tokio::test(start_paused = true)]
async fn full_text_tables_that_read_each_other_neither_abort_nor_leak() {
    let mut live_bytes = [0; 3];
    for after_round in &mut live_bytes {
        for cycle in CYCLES {
            let mut client = TestDatabase::new().client();
            client.all_ok(cycle).await;
            client.all(USES).await;
            assert_eq!(client.sql("SELECT 1").await, "1");
        }
        *after_round = counting::live_bytes();
    }
    // The first round sets up what the process keeps.
    assert_eq!(live_bytes[1], live_bytes[2]);
}
