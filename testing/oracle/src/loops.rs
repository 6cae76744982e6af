//! SQL that goes through the loops which `roost-sqlite` patches, and what stock SQLite makes of it.
//!
//! A program has one SQLite, so beside an engine even [`Stock`](crate::Stock) runs the patched one. This
//! crate's own tests have no engine. They hold [`STOCK_DIGEST`] against the real thing.

/// Of the outcomes of [`QUERIES`], after [`SETUP`].
pub const STOCK_DIGEST: u64 = 0x1dc4_4d30_05fb_770e;

pub const SETUP: &[&str] = &[
    "CREATE TABLE odd(x)",
    "INSERT INTO odd VALUES (NULL), (''), (x''), (1), (1.5), ('a'), ('A'), ('ab'), ('abab'), (' a '), \
        ('é'), ('É'), ('aéb'), ('%'), ('_'), ('a%'), ('%b'), ('%a%b'), ('a_'), ('\\%'), ('%\\'), ('*b'), \
        ('*[a-c]'), ('[^a]?'), ('61 62'), (x'6162'), (x'610062'), ('a' || char(0) || 'b'), \
        (CAST(x'61ff62' AS TEXT)), (CAST(x'80' AS TEXT)), (CAST(x'25c3' AS TEXT))",
    "CREATE TABLE json(x)",
    r#"INSERT INTO json VALUES (NULL), ('1'), ('{}'), ('{"a":1,"b":{"c":[1,2]}}'), ('{"a":null}'),
        ('{"\u0061":2,"b":{"c":null,"d":{}}}'), (jsonb('{"b":3}')), ('[{"a":1},2]')"#,
    "CREATE TABLE words(word TEXT COLLATE NOCASE CHECK (word NOT GLOB '*z'), \
        stem AS (rtrim(word, '0123456789')) STORED)",
    "CREATE INDEX by_word ON words(word)",
    "CREATE INDEX by_place ON words(instr(word, '7')) WHERE word LIKE '%7%'",
    "CREATE VIRTUAL TABLE new USING fts5(body, tokenize = \"unicode61 tokenchars '→←→' separators 'ßé'\")",
    "CREATE VIRTUAL TABLE bare USING fts5(body, detail = none)",
    "CREATE VIRTUAL TABLE old USING fts4(body, tokenize=unicode61 \"tokenchars=→←→\" \"separators=ßé\")",
    "CREATE TRIGGER spread AFTER INSERT ON words WHEN new.word LIKE '%0' BEGIN \
        INSERT INTO new VALUES (replace(hex(new.word), '3', ' a b ') || ' c←d eßf. A a'); END",
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300) \
        INSERT INTO words SELECT char(97 + i % 3, 65 + i % 5) || i FROM n",
    "INSERT INTO old SELECT * FROM new",
    "INSERT INTO bare SELECT * FROM new",
];

/// None writes.
pub const QUERIES: &[&str] = &[
    "SELECT quote(instr(a.x, b.x)), hex(replace(a.x, b.x, '--')) FROM odd a, odd b",
    "SELECT hex(trim(a.x, b.x)), hex(ltrim(a.x, b.x)), hex(rtrim(a.x, b.x)) FROM odd a, odd b",
    "SELECT quote(unhex(a.x, b.x)), quote(a.x GLOB b.x) FROM odd a, odd b",
    "SELECT quote(a.x LIKE b.x), quote(a.x LIKE b.x ESCAPE '\\'), quote(a.x LIKE b.x ESCAPE '%') \
        FROM odd a, odd b",
    "SELECT quote(json_patch(a.x, b.x)), quote(json_set(a.x, '$.b.c[#]', json(b.x))), \
        quote(json_remove(a.x, '$.a', '$[0]')), quote(a.x -> '$.b.c') FROM json a, json b",
    "SELECT fullkey, path FROM json, json_tree(x, '$.b')",
    "SELECT count(*), sum(word LIKE 'ab%'), sum(word GLOB 'aB*') FROM words",
    "SELECT word FROM words WHERE word LIKE 'ab1%'",
    "SELECT word FROM words WHERE word LIKE '%7%' AND instr(word, '7') = 4",
    "SELECT stem, count(*) + 1, sum(length(word)) FROM words GROUP BY 1 ORDER BY count(*) + 1, stem",
    "SELECT word FROM words ORDER BY stem DESC, word",
    "SELECT count(*) FROM words",
    "SELECT snippet(new, 0, '[', ']', '~', 5), highlight(new, 0, '<', '>') FROM new('a OR f') ORDER BY rank, rowid",
    "SELECT rowid FROM new('NEAR(a b f, 6) NOT \"b 1\" AND \"c←d\" AND e*')",
    "SELECT highlight(bare, 0, '<', '>') FROM bare('a OR b')",
    "SELECT snippet(old), offsets(old), hex(matchinfo(old, 'pcxyls')) FROM old WHERE old MATCH 'a OR f'",
    "SELECT docid FROM old WHERE old MATCH 'b NEAR/2 c←d NOT \"b 1\"'",
];

/// FNV-1a.
pub fn digest(outcomes: &[String]) -> u64 {
    let mix = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    outcomes.join("\n").bytes().fold(0xcbf2_9ce4_8422_2325, mix)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AutoVacuum, Stock};

    #[test]
    fn the_digest_is_that_of_stock_sqlite() {
        let stock = Stock::new(AutoVacuum::None);
        let run = |sql: &&str| stock.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
        SETUP.iter().map(run).for_each(drop);
        let outcomes = Vec::from_iter(QUERIES.iter().map(run));
        assert!(outcomes.iter().all(|rows| !rows.is_empty()), "a query finds nothing");
        assert_eq!(digest(&outcomes), STOCK_DIGEST);
    }
}
