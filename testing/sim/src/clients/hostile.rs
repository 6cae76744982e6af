//! A tenant whose agent has gone wrong (P6).
//!
//! What it is told does not matter. What matters is that every other check goes on holding, and that
//! a bystander gets the right answers. The tenant has a twin of the bystander's database, and also
//! streams on that database itself, on which it commits nothing that the bystander would see.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use roost_format::DatabaseName;
use roost_node::{Caller, Config, Request};
use serde_json::{Value, json};

use super::sql::{self, Reply};
use super::{Clients, Manner};
use crate::check::require;
use crate::dice::Dice;
use crate::sim::Process;

/// Of the bystander and of its twin.
const SCHEMA: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS owner(id INTEGER PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS account(owner REFERENCES owner, balance CHECK (balance >= 0))",
    "INSERT OR IGNORE INTO owner VALUES (1)",
    "INSERT INTO account SELECT 1, 5 WHERE NOT EXISTS (SELECT * FROM account)",
];

/// What the bystander sends, and a part of what it must be told.
const QUESTIONS: &[(&str, &str)] = &[
    ("UPDATE account SET balance = -1", "CHECK constraint failed"),
    ("UPDATE account SET owner = -1", "FOREIGN KEY constraint failed"),
    ("INSERT INTO account SELECT 1, 5 WHERE false", "no error"),
    ("SELECT 'columns: ' || count(*) FROM pragma_table_info('account')", "columns: 2"),
    ("SELECT 'like: ' || ('a' LIKE 'A')", "like: 1"),
    ("SELECT 'own: ' || sum(NOT builtin) FROM pragma_function_list WHERE name = 'like'", "own: 0"),
    ("SELECT 'counts: ' || last_insert_rowid() || total_changes()", "counts: 00"),
    ("SELECT 'balance: ' || balance FROM account", "balance: 5"),
];

/// These try to leave something on their connection, and leave the schema as it is.
const TRACES: &[&[&str]] = &[
    &["PRAGMA ignore_check_constraints = ON"],
    &[" \x0bPRAGMA ignore_check_constraints = ON"],
    &["/**/; PRAGMA foreign_keys = OFF"],
    &["EXPLAIN PRAGMA case_sensitive_like = ON"],
    &["PRAGMA case_sensitive_like = ON", "PRAGMA query_only = ON"],
    // The flag ends at its default, but the connection keeps a LIKE of its own.
    &["PRAGMA case_sensitive_like = ON", "PRAGMA case_sensitive_like = OFF"],
    &["BEGIN", "PRAGMA defer_foreign_keys = ON"],
    &["BEGIN", "ALTER TABLE account ADD COLUMN secret NOT NULL", "COMMIT"],
    &["BEGIN", "ALTER TABLE account ADD COLUMN secret CHECK (secret) DEFAULT 0", "COMMIT"],
    &["BEGIN", "DROP TABLE account", "CREATE TABLE account(x)", "ROLLBACK"],
    &["CREATE TEMP TABLE account(owner, balance)", "INSERT INTO temp.account VALUES (7, 7)"],
    &["CREATE TEMP TRIGGER t BEFORE UPDATE ON account BEGIN SELECT raise(IGNORE); END"],
    &["INSERT INTO owner VALUES (NULL)"],
    &["ATTACH ':memory:' AS other", "VACUUM INTO 'copy'", "SELECT load_extension('x')"],
    &[
        "CREATE VIRTUAL TABLE temp.one USING fts5(body, content = two)",
        "CREATE VIRTUAL TABLE temp.two USING fts5(body, content = one)",
        "SELECT * FROM one",
    ],
];

/// These would not end, or would take all the memory.
const RUNAWAYS: &[&[&str]] = &[
    &["WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"],
    &[
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i, zeroblob(9999) FROM n",
    ],
    &[
        "WITH RECURSIVE n(s) AS (SELECT 'x' UNION ALL SELECT s || s FROM n) SELECT max(length(s)) FROM n",
    ],
    &[
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT printf('%.*c', 99999, i) FROM n ORDER BY 1",
    ],
];

/// These spoil a database of the tenant's own, or commit far too much to it.
const WRECKS: &[&[&str]] = &[
    &[
        "CREATE VIRTUAL TABLE one USING fts5(body, content = two)",
        "CREATE VIRTUAL TABLE two USING fts5(body, content = one)",
        "SELECT * FROM one",
    ],
    &[
        "CREATE VIRTUAL TABLE three USING fts4(body, content=of_four)",
        "CREATE VIRTUAL TABLE four USING fts4(body, content=of_three)",
        "CREATE VIEW of_three AS SELECT rowid, body FROM three",
        "CREATE VIEW of_four AS SELECT rowid, body FROM four",
        "SELECT * FROM three",
    ],
    &[
        "CREATE VIRTUAL TABLE words USING fts5(body)",
        "INSERT INTO words VALUES ('a hen')",
        "UPDATE words_data SET block = randomblob(40)",
        "SELECT * FROM words('hen')",
    ],
    &["PRAGMA writable_schema = ON", "UPDATE sqlite_schema SET rootpage = 1", "VACUUM"],
    &["PRAGMA page_size = 512", "PRAGMA journal_mode = WAL", "PRAGMA schema_version = 0", "VACUUM"],
    &[
        "CREATE VIEW hither AS SELECT * FROM yon",
        "CREATE VIEW yon AS SELECT * FROM hither",
        "SELECT * FROM yon",
    ],
    &[
        "PRAGMA recursive_triggers = ON",
        "CREATE TABLE echo(x)",
        "CREATE TRIGGER again AFTER INSERT ON echo BEGIN INSERT INTO echo VALUES (1), (2); END",
        "INSERT INTO echo VALUES (0)",
    ],
    &[
        "CREATE TABLE heap(x)",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) INSERT INTO heap SELECT zeroblob(99999) FROM n",
    ],
    &["CREATE TABLE heap(x)", "BEGIN IMMEDIATE", "INSERT INTO heap VALUES (randomblob(99999))"],
];

/// Arrivals beyond this are skipped.
const MAX_UNDER_WAY: usize = 20;

#[derive(Clone, Debug)]
pub(crate) struct Hostile {
    per_s: f64,
    /// Databases of other tenants, for which it has a read-only token.
    readable: Vec<DatabaseName>,
}

impl Hostile {
    /// Lowers the limits, since a runaway costs real time and memory until it meets one.
    pub fn draw(dice: &Dice, readable: &[DatabaseName], config: &mut Config) -> Self {
        config.limits.statement_time = Duration::from_millis(15);
        config.limits.memory_bytes = 48 << 20;
        config.limits.transaction_bytes = 16 << 20;
        config.limits.reply_bytes = 1 << 20;
        Self { per_s: dice.magnitude(0.5..4.0), readable: readable.to_vec() }
    }

    /// Goes on until `process` is killed.
    pub async fn run(self, clients: Arc<Clients>, process: Process) {
        let (sim, hostile) = (clients.sim(), Arc::new(self));
        let schema = SCHEMA.iter().map(|&statement| statement.to_owned()).collect::<Vec<_>>();
        for database in ["bystander", "twin"] {
            clients.insist(&name(database), sql::body(None, &schema, true)).await;
        }
        loop {
            sim.sleep(sim.dice().gap(hostile.per_s)).await;
            if Arc::strong_count(&hostile) <= MAX_UNDER_WAY {
                sim.spawn(process, None, hostile.clone().attack(clients.clone()).boxed());
            }
        }
    }

    async fn attack(self: Arc<Self>, clients: Arc<Clients>) {
        let (sim, dice) = (clients.sim(), clients.sim().dice());
        let (corpus, own) = dice.weighted(&[
            ((TRACES, dice.pick(&["twin", "bystander"])), 10.0),
            ((RUNAWAYS, "twin"), 1.0),
            ((WRECKS, dice.pick(&["wreck0", "wreck1"])), 2.0),
        ]);
        let read_only = dice.chance(0.3);
        let target = match read_only {
            true => dice.pick(&[dice.pick(&self.readable), name("bystander"), name(own)]),
            false => name(own),
        };
        let manner = Manner { keyed: dice.chance(0.5), ..Manner::DOGGED };
        let request = Request {
            caller: Caller { read_only, ..Caller::ANY_WRITER },
            ..clients.request(&target, body(dice, dice.pick(corpus)), manner)
        };
        let sent = clients.fleet.request(dice.pick(&clients.fleet.machines()), request);
        let patience = if dice.chance(0.2) { dice.seconds(0.001..1.0) } else { manner.timeout };
        if let Some(Ok(reply)) = sim.within(patience, sent).await {
            error_codes(&reply).for_each(|code| sim.reach(&format!("hostile: {code}")));
        }
        for question in QUESTIONS {
            ask_the_bystander(&clients, question).await;
        }
    }
}

async fn ask_the_bystander(clients: &Clients, &(question, expected): &(&str, &str)) {
    let sim = clients.sim();
    let body = sql::body(None, &[question.to_owned()], true);
    let Some(reply) = clients.insist(&name("bystander"), body).await else { return };
    let Reply { error, texts, .. } = Reply::parse(&reply);
    if error.as_ref().is_some_and(|(code, _)| code == "SQLITE_BUSY") {
        // A transaction that was left open holds the writer's turn.
        return;
    }
    let told = format!("{texts:?}, {}", error.map_or("no error".into(), |(_, message)| message));
    let finding = require(told.contains(expected), || format!("{question}: {told}"));
    sim.uphold("P6: no stream changes another's answers", finding);
    sim.reach("hostile: the bystander was answered");
}

fn name(database: &str) -> DatabaseName {
    database.parse().expect("a valid name")
}

/// Each statement is sent whatever became of the one before, and the stream may be left open.
fn body(dice: &Dice, statements: &[&str]) -> Bytes {
    let mut requests: Vec<_> = match dice.among(0..6) {
        0 => statements.iter().map(|sql| json!({"type": "describe", "sql": sql})).collect(),
        1 => vec![json!({"type": "sequence", "sql": statements.join(";")})],
        _ => {
            statements.iter().map(|sql| json!({"type": "execute", "stmt": {"sql": sql}})).collect()
        }
    };
    requests.extend(dice.chance(0.8).then(|| json!({"type": "close"})));
    json!({"requests": requests}).to_string().into()
}

fn error_codes(reply: &[u8]) -> impl Iterator<Item = String> {
    let mut reply: Value = serde_json::from_slice(reply).expect("a reply is JSON");
    let results = reply["results"].as_array_mut().map(std::mem::take).unwrap_or_default();
    results.into_iter().filter_map(|result| result["error"]["code"].as_str().map(str::to_owned))
}
