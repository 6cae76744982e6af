//! FTS3 and FTS4 against a scan of their rows, under a limit at which most full levels are moved unmerged.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::Limits;

use crate::harness::TestDatabase;

const MODULES: [&str; 3] = ["fts3(x)", "fts4(x)", "fts4(x, prefix=2, order=desc)"];
const SEEDS: u64 = 6;
const STEPS: usize = 300;

fn step(rng: &mut StdRng) -> String {
    let (id, word, repeats) =
        (rng.random_range(3..50), rng.random_range(0..9), rng.random_range(600..1400));
    let text = format!("replace(hex(zeroblob({repeats})), '00', ' w{word} ')");
    match rng.random_range(0..20) {
        // Falling ids make the module flush in the midst of the statement.
        0..4 => format!("REPLACE INTO f(docid, x) VALUES ({id}, {text}), ({id} - 1, {text})"),
        4..8 => {
            format!("INSERT OR IGNORE INTO f(docid, x) VALUES ({id}, {text}), ({id} - 2, {text})")
        }
        8..10 => format!("INSERT INTO f(docid, x) VALUES ({id}, {text}), ({id} - 1, {text})"),
        10..13 => format!("UPDATE f SET x = {text} WHERE docid = {id}"),
        13..15 => format!("DELETE FROM f WHERE docid = {id}"),
        15 => format!("INSERT INTO f(f) VALUES ('merge={},{}')", word + 1, id % 15 + 2),
        16 => format!("INSERT INTO f(f) VALUES ('automerge={word}')"),
        _ => ["SAVEPOINT s", "ROLLBACK TO s", "COMMIT"][word % 3].to_owned(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_finds_what_a_scan_does_while_levels_are_moved() {
    for (seed, module) in (0..SEEDS).zip(MODULES.iter().cycle()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let limits = Limits { value_bytes: 16 << 10, ..Limits::default() };
        let mut client = TestDatabase::with_limits(limits).client();
        client.all_ok(&[&format!("CREATE VIRTUAL TABLE f USING {module}")]).await;
        let (mut upper_segments, mut has_moved) = (0, false);
        for number in 0..STEPS {
            let (sql, word) = (step(rng), number % 9);
            let told = client.sql(&sql).await;
            let may_fail = match &*told {
                "SQLITE_CONSTRAINT" => sql.starts_with("INSERT INTO f(docid"),
                "SQLITE_ERROR" => ["ROLLBACK TO s", "COMMIT"].contains(&&*sql),
                other => other.is_empty(),
            };
            assert!(may_fail, "seed {seed}: {sql} gave {told}");
            let ids =
                |filter| format!("SELECT group_concat(docid ORDER BY docid) FROM f WHERE {filter}");
            let found = client.sql(&ids(format!("f MATCH 'w{word}'"))).await;
            let scanned = client.sql(&ids(format!("x GLOB ' w{word} *'"))).await;
            assert_eq!(found, scanned, "seed {seed}, after {sql}");
            let count = client.sql("SELECT count(*) FROM f_segdir WHERE level % 1024").await;
            let before = std::mem::replace(&mut upper_segments, count.parse::<u32>().unwrap());
            has_moved |= upper_segments > before + 8;
        }
        assert_eq!(client.sql("PRAGMA integrity_check").await, "ok", "seed {seed}");
        assert!(has_moved, "seed {seed} moved no level");
    }
}
