//! What each kind of runaway sends.

use bytes::Bytes;
use rand::RngExt;
use rand::distr::{Alphanumeric, SampleString};
use roost_format::DatabaseName;
use serde_json::json;

use crate::workload::Runaway;

/// Each would run for minutes.
const ENDLESS_QUERIES: [&str; 3] = [
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 4000000000) \
     SELECT count(*) FROM n",
    "WITH RECURSIVE n(i) AS MATERIALIZED (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000) \
     SELECT sum(a.i + b.i + c.i) FROM n AS a, n AS b, n AS c",
    // At each of eight million places, all of the pattern matches but its last letter.
    "SELECT hex(zeroblob(4000000)) LIKE '%' || hex(zeroblob(2000)) || 'x'",
];

const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS t(x)";

const BLOB_ROWS: u64 = 4;
const BLOB_BYTES: usize = 8_000_000;
/// Any run of letters and digits is valid base64, if its length is a multiple of four.
const BLOB_BASE64_CHARS: usize = BLOB_BYTES.div_ceil(3) * 4;

const RETURN_6_MB: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300) \
     REPLACE INTO t(rowid, x) SELECT i, random() FROM n RETURNING randomblob(20000)";

const CHANGE_60_MB: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 15) \
     INSERT INTO t SELECT zeroblob(4000000) FROM n";

pub struct Requests {
    kind: Runaway,
    /// Uploaded blobs are cut from this at random places, which costs less than drawing each.
    random_base64: String,
}

impl Requests {
    pub fn new(kind: Runaway) -> Self {
        let chars = if kind == Runaway::Blobs { 2 * BLOB_BASE64_CHARS } else { 0 };
        Self { kind, random_base64: Alphanumeric.sample_string(&mut rand::rng(), chars) }
    }

    pub fn database(&self, group: &str, client: u64, turn: u64) -> DatabaseName {
        let name = match self.kind {
            Runaway::Creations => format!("{group}-{client}-{turn}"),
            _ => format!("{group}-{client}"),
        };
        name.parse().expect("a group's name is valid and short")
    }

    /// A Hrana pipeline.
    pub fn body(&self, turn: u64) -> Bytes {
        // Blobs come in turn from SQL and from the client, for they take different memory on the way.
        let uploads = self.kind == Runaway::Blobs && turn / BLOB_ROWS % 2 == 1;
        let execute = |sql: &String| {
            let blob = json!({"type": "blob", "base64": "BLOB"});
            let args = if sql.contains('?') { vec![blob] } else { Vec::new() };
            json!({"type": "execute", "stmt": {"sql": sql, "args": args, "want_rows": true}})
        };
        let mut requests: Vec<_> = self.statements(turn, uploads).iter().map(execute).collect();
        if self.kind != Runaway::Transactions {
            requests.push(json!({"type": "close"}));
        }
        let body = json!({"baton": null, "requests": requests}).to_string();
        // Put in afterwards, to spare the encoder a search of 10 MB for something to escape.
        if uploads { body.replace("BLOB", self.random_blob()) } else { body }.into()
    }

    fn statements(&self, turn: u64, uploads: bool) -> Vec<String> {
        match self.kind {
            Runaway::Cpu => vec![ENDLESS_QUERIES[turn as usize % ENDLESS_QUERIES.len()].into()],
            Runaway::Blobs => {
                let blob = if uploads { "?".into() } else { format!("randomblob({BLOB_BYTES})") };
                let row = turn % BLOB_ROWS;
                vec![
                    CREATE_TABLE.into(),
                    format!("REPLACE INTO t(rowid, x) VALUES ({row}, {blob})"),
                ]
            }
            Runaway::Replies => vec![CREATE_TABLE.into(), RETURN_6_MB.into()],
            Runaway::Transactions => vec!["BEGIN".into(), CREATE_TABLE.into(), CHANGE_60_MB.into()],
            Runaway::Creations => vec![CREATE_TABLE.into()],
        }
    }

    fn random_blob(&self) -> &str {
        let start = rand::rng().random_range(0..BLOB_BASE64_CHARS);
        &self.random_base64[start..start + BLOB_BASE64_CHARS]
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use super::*;

    /// Runs some turns on stock SQLite, and counts the bytes of blobs that came back.
    fn run(kind: Runaway, turns: u64) -> (Connection, usize) {
        let (requests, sqlite) = (Requests::new(kind), Connection::open_in_memory().unwrap());
        let mut returned_bytes = 0;
        for sql in (0..turns).flat_map(|turn| requests.statements(turn, false)) {
            let mut statement = sqlite.prepare(&sql).unwrap();
            let rows = statement.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap();
            returned_bytes += rows.map(|blob| blob.unwrap().len()).sum::<usize>();
        }
        (sqlite, returned_bytes)
    }

    fn stored_bytes(sqlite: &Connection) -> i64 {
        sqlite.query_row("SELECT sum(length(x)) FROM t", [], |row| row.get(0)).unwrap()
    }

    #[test]
    fn each_kind_is_as_large_as_it_should_be() {
        assert_eq!(stored_bytes(&run(Runaway::Blobs, 5).0), 4 * 8_000_000);
        assert_eq!(run(Runaway::Replies, 1).1, 6_000_000);
        let (sqlite, _) = run(Runaway::Transactions, 1);
        assert_eq!((stored_bytes(&sqlite), sqlite.is_autocommit()), (60_000_000, false));
    }

    #[test]
    fn the_endless_queries_compile() {
        let sqlite = Connection::open_in_memory().unwrap();
        for sql in ENDLESS_QUERIES {
            sqlite.prepare(sql).unwrap();
        }
    }

    #[test]
    fn no_two_uploaded_blobs_are_the_same() {
        let requests = Requests::new(Runaway::Blobs);
        let [first, second] = [(); 2].map(|()| requests.body(BLOB_ROWS));
        assert!(first.len() > BLOB_BASE64_CHARS && first != second);
    }
}
