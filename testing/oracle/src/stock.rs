//! A stock SQLite that follows one stream.

use rusqlite::types::ValueRef;
use rusqlite::{Connection, MAIN_DB};
use serde_json::Value;

use crate::script::DATA_VERSION;

const LOST: &str = "TRANSACTION_LOST";
/// Stands for each of SQLite's own errors.
const FAILED: &str = "SQLITE";

#[derive(Clone, Copy, Debug)]
pub enum AutoVacuum {
    None,
    Full,
    Incremental,
}

pub struct Stock {
    connection: Connection,
    /// The stream's transaction is gone, and it has not yet ended it.
    is_lost: bool,
    /// A failure has rolled a transaction back, and the client has not shown that it knows. Its next write
    /// must then find that transaction lost.
    pub has_unseen_rollback: bool,
    /// Any number will do, but with no other stream it must never move.
    data_version: Option<String>,
}

impl Stock {
    /// An engine must have been made first, because it sets SQLite up for the whole process.
    pub fn new(auto_vacuum: AutoVacuum) -> Self {
        let connection = Connection::open_in_memory().expect("SQLite works");
        let setup = format!("PRAGMA auto_vacuum = {auto_vacuum:?}; PRAGMA user_version = 1");
        connection.execute_batch(&setup).expect("SQLite works");
        Self { connection, is_lost: false, has_unseen_rollback: false, data_version: None }
    }

    pub fn file(&mut self) -> Vec<u8> {
        self.connection.serialize(MAIN_DB).expect("SQLite works").to_vec()
    }

    /// As its client sees it: a lost transaction is still open.
    pub fn in_transaction(&self) -> bool {
        self.is_lost || !self.connection.is_autocommit()
    }

    /// Does nothing if none is open.
    pub fn lose_transaction(&mut self) {
        if !self.connection.is_autocommit() {
            self.connection.execute_batch("ROLLBACK").expect("SQLite works");
            self.is_lost = true;
        }
    }

    /// As when a stream's connection has gone. No transaction is open.
    pub fn lose_temp_objects(&mut self) {
        let drops =
            "SELECT format('DROP %s IF EXISTS temp.%s', type, name) FROM sqlite_temp_schema";
        self.connection
            .execute_batch(&self.run(drops).expect("SQLite works"))
            .expect("SQLite works");
    }

    /// Runs a statement that has had this [`outcome`] elsewhere. The error says how the two differ.
    pub fn follow(&mut self, sql: &str, outcome: &str) -> Result<(), String> {
        self.has_unseen_rollback &=
            !sql.starts_with("BEGIN") && !matches!(sql, "COMMIT" | "ROLLBACK");
        if self.is_behind_unseen_rollback(sql) {
            (self.has_unseen_rollback, self.is_lost) = (false, true);
        }
        let was_open = !self.connection.is_autocommit();
        let expected = match sql {
            _ if self.is_lost => {
                self.is_lost = !matches!(sql, "COMMIT" | "ROLLBACK");
                if sql == "ROLLBACK" { "" } else { LOST }.to_owned()
            }
            DATA_VERSION => self.data_version.get_or_insert_with(|| outcome.to_owned()).clone(),
            _ => self.run(sql).unwrap_or_else(|_| FAILED.to_owned()),
        };
        self.has_unseen_rollback |=
            was_open && self.connection.is_autocommit() && expected == FAILED;
        if expected == outcome || (expected == FAILED && outcome.starts_with(FAILED)) {
            return Ok(());
        }
        Err(format!("{sql} gave {outcome:.400}, and in stock SQLite {expected:.400}"))
    }

    /// Whether the statement could commit something, and so must find its transaction lost. No other may.
    pub fn is_behind_unseen_rollback(&self, sql: &str) -> bool {
        // SQLite may call each of these a read.
        let may_write =
            sql.starts_with("SAVEPOINT") || sql.starts_with("DROP") || sql.contains("optimize");
        self.has_unseen_rollback
            && !sql.starts_with("BEGIN")
            && self.connection.prepare(sql).is_ok_and(|it| may_write || !it.readonly())
    }

    pub(crate) fn run(&self, sql: &str) -> rusqlite::Result<String> {
        let mut statement = self.connection.prepare(sql)?;
        let rows = statement.query_map([], |row| {
            let cells = (0..).map_while(|index| match row.get_ref(index).ok()? {
                ValueRef::Integer(integer) => Some(integer.to_string()),
                ValueRef::Text(text) => Some(String::from_utf8_lossy(text).into_owned()),
                other => Some(format!("{other:?}")),
            });
            Ok(Vec::from_iter(cells).join(","))
        });
        Ok(rows?.collect::<rusqlite::Result<Vec<_>>>()?.join(";"))
    }
}

/// Of one result in a Hrana pipeline: its error's code, or else its rows, as in `1,a;2,b`.
pub fn outcome(result: &Value) -> String {
    if let Some(code) = result["error"]["code"].as_str() {
        return code.to_owned();
    }
    let cell = |cell: &Value| match cell.get("value").or(cell.get("base64")) {
        Some(Value::String(text)) => text.clone(),
        other => other.unwrap_or(&Value::Null).to_string(),
    };
    let row =
        |row: &Value| Vec::from_iter(row.as_array().into_iter().flatten().map(cell)).join(",");
    let rows = result["response"]["result"]["rows"].as_array();
    Vec::from_iter(rows.into_iter().flatten().map(row)).join(";")
}
