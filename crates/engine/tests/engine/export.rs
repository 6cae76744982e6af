//! An export keeps every live row, and no deleted byte.

use std::convert::Infallible;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use roost_engine::{Eraser, Limits, PurgeBy, PurgeError, needs_purge, shorten};
use roost_format::{PAGE_BYTES, Page};
use rusqlite::types::Value;
use rusqlite::{Connection, MAIN_DB};

use crate::harness::{TestDatabase, holder, name, offload};
use crate::import::{InMemory, file, import_within};

const NUMBERS: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)";
const SHAPES: [&str; 3] = [
    "PRAGMA encoding = 'UTF-8'",
    "PRAGMA encoding = 'UTF-16le'; PRAGMA auto_vacuum = FULL",
    "PRAGMA encoding = 'UTF-16be'; PRAGMA auto_vacuum = INCREMENTAL",
];

async fn page(file: &[u8], number: u32) -> Result<Page, Infallible> {
    Ok(Page::new(&file.as_chunks().0[number as usize - 1]))
}

async fn erase(mut file: Vec<u8>) -> Vec<u8> {
    let mut eraser = Eraser::new(file.first_chunk().unwrap(), (file.len() / PAGE_BYTES) as u32);
    let Ok(()) = eraser.read_free_list(|number| page(&file, number)).await;
    eraser.scan(&file[PAGE_BYTES..]);
    eraser.erase(1, &mut file);
    file
}

async fn is_purged_first(file: &[u8]) -> bool {
    let (Ok(first), count) = (page(file, 1).await, (file.len() / PAGE_BYTES) as u32);
    needs_purge(&first, count, |number| page(file, number)).await.unwrap()
}

pub async fn export(file: Vec<u8>) -> Result<Vec<u8>, PurgeError> {
    export_within(Limits::default(), file).await
}

async fn export_within(limits: Limits, mut file: Vec<u8>) -> Result<Vec<u8>, PurgeError> {
    if is_purged_first(&file).await {
        let engine = TestDatabase::with_limits(limits).engine.clone();
        let (copy, pages) = engine
            .purge(&holder(&name()), InMemory(file), PurgeBy::Merging, None, &offload)
            .await?;
        file = copy.0[..pages as usize * PAGE_BYTES].to_vec();
    }
    Ok(erase(file).await)
}

/// In any encoding.
fn has(file: &[u8], bytes: &[u8]) -> bool {
    let dense = |bytes: &[u8]| Vec::from_iter(bytes.iter().copied().filter(|&byte| byte != 0));
    let wanted = dense(bytes);
    dense(file).windows(wanted.len()).any(|window| window == wanted)
}

fn answer(file: &[u8], query: &str) -> Vec<Vec<Value>> {
    let mut stock = Connection::open_in_memory().unwrap();
    stock.deserialize_read_exact(MAIN_DB, file, file.len(), true).unwrap();
    let mut statement = stock.prepare(query).unwrap();
    let columns = statement.column_count();
    let rows = statement.query_map([], |row| (0..columns).map(|at| row.get(at)).collect());
    rows.unwrap().map(Result::unwrap).collect()
}

async fn assert_forgets(script: &str, secret: &[u8], query: &str) {
    for shape in SHAPES {
        let stored = file(&format!("{shape}; {script}"));
        // A full auto_vacuum cuts free pages off.
        assert!(has(&stored, secret) || shape.ends_with("FULL"), "nothing to erase: {script}");
        let exported = export(stored.clone()).await.unwrap();
        assert!(!has(&exported, secret), "{shape}; {script}");
        assert_eq!(answer(&exported, "PRAGMA integrity_check"), [[Value::Text("ok".into())]]);
        assert!(!answer(&stored, query).is_empty());
        assert_eq!(answer(&exported, query), answer(&stored, query));
    }
}

#[tokio::test]
async fn no_kind_of_deletion_leaves_bytes_in_an_export() {
    let fill = format!(
        "CREATE TABLE t (a, b); CREATE TABLE other (k PRIMARY KEY) WITHOUT ROWID; \
        {NUMBERS} INSERT INTO t SELECT printf('%.*c', i * 37, 'x'), NULL FROM n"
    );
    let short = "'secret' || rowid";
    let long = "rowid || replace(hex(zeroblob(rowid * 9)), '00', 'secret')";
    for deletion in [
        format!("UPDATE t SET b = {short} WHERE rowid % 2; DELETE FROM t WHERE rowid % 2"),
        format!("UPDATE t SET b = {short}; UPDATE t SET b = rowid"),
        format!("UPDATE t SET b = {long}; ALTER TABLE t DROP COLUMN b"),
        format!("CREATE INDEX i ON t (b); UPDATE t SET b = {long}; UPDATE t SET b = a"),
        format!("INSERT INTO other SELECT {long} || {long} FROM t; DROP TABLE other"),
        // A new overflow chain ends in a page of the old one.
        "INSERT INTO other VALUES (replace(hex(zeroblob(1400)), '00', 'secret')); \
            DELETE FROM other; INSERT INTO other VALUES (hex(zeroblob(600)))"
            .to_owned(),
        "CREATE VIEW secret AS SELECT 1; CREATE VIEW v AS SELECT 1; DROP VIEW secret".to_owned(),
    ] {
        let query = "SELECT rowid, * FROM t";
        assert_forgets(&format!("{fill}; {deletion}"), b"secret", query).await;
    }
}

#[tokio::test]
async fn a_search_index_keeps_no_deleted_word() {
    let fill = |table| {
        format!(
            "{NUMBERS} INSERT INTO {table} (rowid, body) \
        SELECT i, iif(i % 2, 'secret', 'public') || ' w' || i FROM n"
        )
    };
    let (table, query) = ("\"a \"\"b\"", "SELECT rowid FROM \"a \"\"b\" WHERE body MATCH 'pub*'");
    let delete = format!("DELETE FROM {table} WHERE rowid % 2");
    for (module, deletion) in [
        ("fts5(body)", delete.clone()),
        ("fts5(body, prefix = 6)", format!("UPDATE {table} SET body = 'x' WHERE rowid % 2")),
        (
            "fts5(body, content = '', contentless_delete = 1)",
            format!("INSERT INTO {table} ({table}, rank) VALUES ('deletemerge', 0); {delete}"),
        ),
        (
            "fts5(body, content = '')",
            format!(
                "{NUMBERS} INSERT INTO {table} ({table}, rowid, body) \
            SELECT 'delete', i, 'secret w' || i FROM n WHERE i % 2"
            ),
        ),
        ("fts4(body)", delete.clone()),
        ("fts3(body)", delete),
    ] {
        // The table's row is not on the schema's first page, and one view cannot be compiled.
        let views = (0..200).map(|i| format!("CREATE VIEW view_{i} AS SELECT x FROM missing;"));
        let script = format!(
            "{} CREATE VIRTUAL TABLE {table} USING {module}; {}; {deletion}",
            String::from_iter(views),
            fill(table)
        );
        assert_forgets(&script, b"secret", query).await;
    }
}

/// Stock SQLite's 'optimize' would leave it alone.
#[tokio::test]
async fn an_index_of_one_segment_keeps_no_marker_of_a_deletion() {
    let script = "CREATE VIRTUAL TABLE f USING fts5(body, content = ''); \
        INSERT INTO f (f, rowid, body) VALUES (NULL, 1, 'public words'), (NULL, 2, 'public'), ('delete', 3, 'secret')";
    assert_forgets(script, b"secret", "SELECT rowid FROM f('public')").await;
}

#[tokio::test]
async fn an_r_tree_keeps_no_deleted_cell() {
    let id = i64::from_be_bytes(*b"secret!!");
    for module in ["rtree(id, a, b, +note)", "rtree_i32(id, a, b, c, d)"] {
        let script = format!(
            "CREATE VIRTUAL TABLE r USING {module}; \
            {NUMBERS} INSERT INTO r (id, a, b) SELECT i, i, i + 1 FROM n; \
            INSERT INTO r (id, a, b) VALUES ({id}, 5, 6); DELETE FROM r WHERE id = {id}"
        );
        assert_forgets(&script, b"secret", "SELECT * FROM r WHERE a > 3").await;
    }
}

#[tokio::test]
async fn an_imported_files_samples_of_index_keys_are_dropped() {
    let script = "CREATE TABLE t (x UNIQUE); INSERT INTO t VALUES (1); ANALYZE; \
        PRAGMA writable_schema = ON; CREATE TABLE sqlite_stat4(tbl,idx,neq,nlt,ndlt,sample); \
        INSERT INTO sqlite_stat4 VALUES ('t', 'sqlite_autoindex_t_1', '1', '0', '0', 'secret')";
    assert_forgets(script, b"secret", "SELECT * FROM t, sqlite_stat1").await;
}

#[tokio::test]
async fn a_database_of_plain_tables_is_exported_without_sqlite() {
    let plain = "CREATE TABLE t (x UNIQUE); INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT 1; \
        CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END; ANALYZE";
    for shape in SHAPES {
        assert!(!is_purged_first(&file(&format!("{shape}; {plain}"))).await);
    }
}

#[tokio::test]
async fn a_damaged_search_index_is_told_from_a_failure_of_the_node() {
    let damaged = file(
        "CREATE VIRTUAL TABLE f USING fts5(x); INSERT INTO f VALUES ('a'); \
        INSERT INTO f VALUES ('b'); DELETE FROM f_data WHERE id > 10",
    );
    assert!(matches!(export(damaged).await, Err(PurgeError::Impossible(_))));
}

#[tokio::test]
async fn erasing_a_damaged_file_only_ever_writes_zeros() {
    let sound = file(&format!(
        "CREATE TABLE t (a UNIQUE); {NUMBERS} INSERT INTO t \
        SELECT printf('%.*c', i * 99, 'x') FROM n WHERE i < 50; DELETE FROM t WHERE rowid % 3"
    ));
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..300 {
        let mut damaged = sound.clone();
        for page in damaged.chunks_mut(PAGE_BYTES) {
            let within = [12, 120, PAGE_BYTES][rng.random_range(0..3)];
            page[rng.random_range(0..within)] = rng.random();
        }
        is_purged_first(&damaged).await;
        let erased = erase(damaged.clone()).await;
        assert!(erased.iter().zip(damaged).all(|(&after, before)| after == before || after == 0));
    }
}

async fn may_have_deleted_data(file: Vec<u8>) -> bool {
    let engine = TestDatabase::new().engine.clone();
    engine.may_have_deleted_data(&holder(&name()), InMemory(file), None, &offload).await.unwrap()
}

const SEARCHES: [&str; 8] = [
    "fts5(body)",
    "fts5(body, prefix = '2 12')",
    "fts5(body, detail = none)",
    "fts5(body, detail = column)",
    "fts5(body, content = '', contentless_delete = 1)",
    "fts4(body)",
    "fts4(body, prefix='2,12')",
    "fts3(body)",
];

/// In every row, so that no merge that is half done has consumed a whole segment, which would raise doubt.
const LAST_WORD: &str = "zzzzzzzzzzzz";

/// A search table in stock SQLite that takes random rows, and merges that are left half done.
struct Searched {
    stock: Connection,
    rng: StdRng,
    is_fts5: bool,
    rows: i64,
}

impl Searched {
    fn new(module: &str, seed: u64) -> Self {
        let (stock, is_fts5) = (Connection::open_in_memory().unwrap(), module.starts_with("fts5"));
        let shape = SHAPES[seed as usize % SHAPES.len()];
        stock.execute_batch(&format!("{shape}; CREATE VIRTUAL TABLE f USING {module}")).unwrap();
        if is_fts5 {
            stock.execute_batch("INSERT INTO f (f, rank) VALUES ('pgsz', 200)").unwrap();
        }
        Self { stock, rng: StdRng::seed_from_u64(seed), is_fts5, rows: 0 }
    }

    /// Rowids come in no order, and all words but three begin with `stem`.
    fn insert(&mut self, stem: &str) -> i64 {
        self.rows += 1;
        let (rowid, words) = (self.rows * 7919 % 10007 - 5000, self.rng.random_range(1..120));
        let word = |_| format!("{stem}{:x<60} common ", self.rng.random_range(0..9000));
        let body =
            String::from_iter((0..words).map(word)) + &"often ".repeat(3 * words) + LAST_WORD;
        self.stock.execute("INSERT INTO f (rowid, body) VALUES (?, ?)", (rowid, body)).unwrap();
        rowid
    }

    fn step(&mut self) -> Vec<u8> {
        let pages = self.rng.random_range(1..6);
        let command = match self.rng.random_range(0..30) {
            0 => "(f) VALUES ('optimize')".to_owned(),
            1..3 if self.is_fts5 => format!("(f, rank) VALUES ('merge', -{pages})"),
            3..20 if self.is_fts5 => format!("(f, rank) VALUES ('merge', {pages}0)"),
            1..20 => format!("(f) VALUES ('merge={pages},2')"),
            dice => {
                self.insert(["a", "m", "z"][dice % 3]);
                return self.file();
            }
        };
        self.stock.execute_batch(&format!("INSERT INTO f {command}")).unwrap();
        self.file()
    }

    fn file(&mut self) -> Vec<u8> {
        self.stock.serialize(MAIN_DB).unwrap().to_vec()
    }

    fn shows(&self, word: &str) -> bool {
        let blobs = match self.is_fts5 {
            true => "SELECT block FROM f_data UNION ALL SELECT term FROM f_idx",
            false => "SELECT block FROM f_segments UNION ALL SELECT root FROM f_segdir",
        };
        let query = format!("SELECT count(*) > 0 FROM ({blobs}) WHERE instr(block, ?)");
        self.stock.query_row(&query, [word.as_bytes()], |row| row.get(0)).unwrap()
    }
}

const SEEDS: u64 = 6;

#[tokio::test]
async fn a_search_index_from_which_nothing_was_deleted_is_known_to_be_clean() {
    for (module, seed) in SEARCHES.iter().flat_map(|it| (0..SEEDS).map(move |seed| (it, seed))) {
        let mut table = Searched::new(module, seed);
        for step in 0..60 {
            assert!(!may_have_deleted_data(table.step()).await, "{module}, {seed}, {step}");
        }
    }
}

#[tokio::test]
async fn a_search_index_never_passes_for_clean_while_it_shows_a_deleted_word() {
    for (module, seed) in SEARCHES.iter().flat_map(|it| (0..SEEDS).map(move |seed| (it, seed))) {
        let mut table = Searched::new(module, seed);
        let mut was_shown = module.contains("contentless_delete");
        for _ in 0..3 {
            let secrets = [(); 3].map(|()| table.insert("bsecret"));
            (0..table.rng.random_range(0..15)).for_each(|_| drop(table.step()));
            for rowid in secrets {
                let change = ["DELETE FROM f", "UPDATE f SET body = 'common'"][seed as usize % 2];
                table.stock.execute(&format!("{change} WHERE rowid = ?"), [rowid]).unwrap();
            }
            was_shown |= table.shows("secret");
            for step in 0..25 {
                let is_clean = !may_have_deleted_data(table.step()).await;
                assert!(!(is_clean && table.shows("secret")), "{module}, {seed}, {step}");
            }
        }
        assert!(was_shown, "{module}, {seed}");
        assert!(!may_have_deleted_data(export(table.file()).await.unwrap()).await, "{module}");
    }
}

#[tokio::test]
async fn the_former_order_of_a_rows_words_counts_as_deleted_data() {
    for module in ["fts5(body)", "fts4(body)", "fts4(body, order=DESC)"] {
        let script = format!(
            "CREATE VIRTUAL TABLE f USING {module}; INSERT INTO f VALUES ('a'), ('b not c'), ('a'); \
             UPDATE f SET body = 'c not b' WHERE rowid = 2"
        );
        assert!(may_have_deleted_data(file(&script)).await, "{module}");
    }
}

#[tokio::test]
async fn a_deletion_counts_although_it_is_the_only_write_that_an_index_has_had() {
    for script in [
        "CREATE VIRTUAL TABLE f USING fts5(body, content = ''); INSERT INTO f (f, rowid, body) \
         VALUES (NULL, 1, 'public words'), (NULL, 2, 'public'), ('delete', 3, 'secret')",
        "CREATE TABLE t AS SELECT 'secret' AS body; \
         CREATE VIRTUAL TABLE f USING fts4(body, content=t); DELETE FROM f WHERE rowid = 1",
    ] {
        assert!(may_have_deleted_data(file(script)).await, "{script}");
    }
}

/// Rows of random words, in several segments, beside a table that no purge touches.
fn searches(dice: &mut StdRng, shape: &str, module: &str) -> String {
    let mut script = format!(
        "{shape}; CREATE VIRTUAL TABLE s USING {module}; CREATE TABLE other (a PRIMARY KEY);"
    );
    for _ in 0..dice.random_range(2..8) {
        let (step, words) = (dice.random_range(3..1 << 30), dice.random_range(1..40));
        let word = |k| format!("printf('w%x', (i * 41 + {k}) * {step} % 1000003)");
        let words = Vec::from_iter((0..words).map(word)).join(" || ' all ' || ");
        script += &format!(
            "{NUMBERS} INSERT INTO s SELECT {words} FROM n; INSERT INTO other VALUES ({step} || hex(zeroblob(3000)));"
        );
    }
    if dice.random() {
        script += "DELETE FROM s WHERE rowid % 97 = 0;";
    }
    script
}

#[tokio::test]
async fn a_purge_adds_no_page_that_the_merged_index_does_not_need() {
    let mut dice = StdRng::seed_from_u64(0);
    for round in 0..36 {
        let module =
            ["fts5(body)", "fts4(body)", "fts5(body, prefix = 3)", "fts3(body)"][round % 4];
        let stored = file(&searches(&mut dice, SHAPES[round % 3], module));
        let exported = export(stored.clone()).await.unwrap();
        let is_full = answer(&exported, "PRAGMA freelist_count") == [[Value::Integer(0)]];
        assert!(exported.len() <= stored.len() || is_full, "{round}");
        assert_eq!(answer(&exported, "PRAGMA integrity_check"), [[Value::Text("ok".into())]]);
        for query in ["SELECT rowid, * FROM s WHERE s MATCH 'w1*'", "SELECT rowid, * FROM other"] {
            assert_eq!(answer(&exported, query), answer(&stored, query), "{round}");
        }
    }
}

/// The index is large enough that the list of free pages has several trunks.
#[tokio::test]
async fn a_database_at_the_limit_is_exported_without_its_deleted_words_and_imported_again() {
    let fill = format!("{NUMBERS} INSERT INTO s SELECT hex(randomblob(4000)) FROM n;");
    for shape in SHAPES {
        let stored = file(&format!(
            "{shape}; CREATE VIRTUAL TABLE s USING fts5(body); INSERT INTO s VALUES ('secret');
            {} DELETE FROM s WHERE rowid < 20",
            fill.repeat(3)
        ));
        let limits = Limits { database_bytes: stored.len() as u64, ..Limits::default() };
        let exported = export_within(limits.clone(), stored.clone()).await.unwrap();
        assert!(!has(&exported, b"secret"), "{shape}");
        let imported = import_within(limits, exported).await.unwrap();
        assert_eq!(answer(&imported, "PRAGMA integrity_check"), [[Value::Text("ok".into())]]);
        assert!(answer(&imported, "SELECT * FROM s") == answer(&stored, "SELECT * FROM s"));
    }
}

/// Each word's entries fill just over half of a page once they are merged, and little is wasted before.
#[tokio::test]
#[should_panic(expected = "merged_index_outgrows_quota")]
async fn a_merged_index_takes_no_more_pages_than_its_parts() {
    let words = Vec::from_iter((0..200).map(|it| format!("w{it}"))).join(" ");
    let fill = format!("{NUMBERS} INSERT INTO s SELECT '{words}' FROM n WHERE i <= 175;");
    let stored = file(&format!(
        "CREATE VIRTUAL TABLE s USING fts4(body); {} DELETE FROM s WHERE rowid = 1",
        fill.repeat(4)
    ));
    let exported = export(stored.clone()).await.unwrap();
    assert!(exported.len() <= stored.len(), "merged_index_outgrows_quota");
}

#[tokio::test]
async fn a_copy_that_has_not_grown_is_left_alone_whatever_its_header_counts() {
    let mut stored = file("CREATE TABLE t (a)");
    stored[28..32].copy_from_slice(&1000_u32.to_be_bytes());
    let mut copy = InMemory(stored.clone());
    assert_eq!(shorten(&mut copy, 2, &[]).await.unwrap(), 2);
    assert!(copy.0 == stored);
}
