//! A database's schema, and the statements of each kind of request.
//!
//! The newest row of `ledger` is the database's head: its counter, its hash chain, and the epoch of
//! its last write. Keeping the older rows costs a write no more pages than updating one row would,
//! and tells the checker where each write landed even if no reply ever came.

use super::recipe::{ACCOUNTS, Event, Recipe, checksum};
use crate::history::{Op, RequestNo};

pub const FIRST_BALANCE: i64 = 1_000_000;
pub const CHAIN_FACTOR: u64 = 1_000_000_007;
pub const CHAIN_MODULUS: u64 = 4_294_967_291;
pub const RECENT_EVENTS: usize = 20;
pub const HISTORY_EVENTS: usize = 500;
pub const TRIMMED_EVENTS: usize = 10;
const TOPICS: u32 = 16;

const SCHEMA: [&str; 4] = [
    "CREATE TABLE ledger (counter INTEGER PRIMARY KEY, request INTEGER NOT NULL, \
     chain INTEGER NOT NULL, epoch INTEGER NOT NULL)",
    "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL)",
    "CREATE TABLE events (id INTEGER PRIMARY KEY, topic INTEGER NOT NULL, \
     stamp INTEGER NOT NULL, checksum INTEGER NOT NULL, body TEXT NOT NULL)",
    "CREATE INDEX events_by_topic ON events (topic)",
];

const OPEN_LEDGER: &str = "INSERT INTO ledger VALUES (0, 0, ?, 0)";
const OPEN_ACCOUNT: &str = "INSERT INTO accounts VALUES (?, ?)";

const ADVANCE: &str = "INSERT INTO ledger (request, chain, epoch) VALUES (?1, \
    ((SELECT chain FROM ledger ORDER BY counter DESC LIMIT 1) * 1000000007 + ?1 + 1) % 4294967291, \
    roost_epoch()) RETURNING counter, chain, epoch, roost_owner()";

const APPEND: &str = "INSERT INTO events (stamp, checksum, body, topic) VALUES (?, ?, ?, ?)";

const UPDATE: &str = "UPDATE events SET stamp = ?, checksum = ?, body = ? WHERE id = \
    (SELECT min(id) FROM events) + \
    ? % ((SELECT max(id) FROM events) - (SELECT min(id) FROM events) + 1)";

const CREDIT: &str = "UPDATE accounts SET balance = balance + ? WHERE id = ?";

/// The newest event stays, so that ids are never used twice.
const TRIM: &str = "DELETE FROM events WHERE id < \
    min((SELECT min(id) FROM events) + ?, (SELECT max(id) FROM events))";

/// Weighing each balance by its account shows a missing transfer as well as half of one.
const HEAD: &str = "SELECT counter, chain, roost_epoch(), roost_owner(), \
    (SELECT sum(balance * id) FROM accounts) FROM ledger ORDER BY counter DESC LIMIT 1";

const NEWEST: &str = "SELECT id, stamp, checksum, body FROM events ORDER BY id DESC LIMIT ?";

const POINT: &str = "SELECT id, stamp, checksum, body FROM events WHERE id = \
    (SELECT min(id) FROM events) + \
    ? % ((SELECT max(id) FROM events) - (SELECT min(id) FROM events) + 1)";

const SCAN: &str = "SELECT count(*), sum(stamp), sum(length(body)) FROM events";

const LEDGER: &str = "SELECT group_concat(request || ' ' || epoch, ' ') FROM \
    (SELECT request, epoch FROM ledger WHERE counter > ? ORDER BY counter LIMIT 50000)";

/// SQL that needs no escaping in JSON, and its arguments.
pub struct Statement {
    pub sql: &'static str,
    pub args: Vec<Value>,
}

/// All that the lab's tables hold.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Null,
    Integer(i64),
    Text(String),
}

impl Statement {
    pub fn plain(sql: &'static str) -> Self {
        Self { sql, args: Vec::new() }
    }

    fn with<const N: usize>(sql: &'static str, args: [i64; N]) -> Self {
        Self { sql, args: args.map(Value::Integer).into() }
    }
}

/// What a request runs inside its transaction. A write's last statement returns the new head. A
/// read's first returns the head, and its second the rows.
pub fn statements(recipe: &Recipe, op: Op, request: RequestNo) -> Vec<Statement> {
    let head = || Statement::plain(HEAD);
    let advance = || Statement::with(ADVANCE, [request.into()]);
    let new_event = || append(recipe, recipe.event(request));
    match op {
        Op::Create => schema(recipe).chain([new_event(), advance()]).collect(),
        Op::Append | Op::Interactive => vec![new_event(), advance()],
        Op::Update => {
            let args = event_args(recipe, recipe.event(request), recipe.choice(request));
            vec![Statement { sql: UPDATE, args }, advance()]
        }
        Op::Transfer => {
            let transfer = recipe.transfer(request);
            let credit = |account: usize, amount| Statement::with(CREDIT, [amount, id_of(account)]);
            vec![
                credit(transfer.from, -transfer.amount),
                credit(transfer.to, transfer.amount),
                advance(),
            ]
        }
        Op::Trim => vec![Statement::with(TRIM, [TRIMMED_EVENTS as i64]), advance()],
        Op::Recent => vec![head(), Statement::with(NEWEST, [RECENT_EVENTS as i64])],
        Op::History => vec![head(), Statement::with(NEWEST, [HISTORY_EVENTS as i64])],
        Op::Point => vec![head(), Statement::with(POINT, [recipe.choice(request).into()])],
        Op::Scan => vec![head(), Statement::plain(SCAN)],
        Op::Head => vec![head()],
    }
}

/// Makes the tables of a database that has had no write.
pub fn schema(recipe: &Recipe) -> impl Iterator<Item = Statement> {
    let ledger = Statement::with(OPEN_LEDGER, [recipe.first_chain().into()]);
    let account = |account| Statement::with(OPEN_ACCOUNT, [id_of(account), FIRST_BALANCE]);
    SCHEMA.map(Statement::plain).into_iter().chain([ledger]).chain((0..ACCOUNTS).map(account))
}

pub fn append(recipe: &Recipe, event: Event) -> Statement {
    Statement { sql: APPEND, args: event_args(recipe, event, event.stamp % TOPICS) }
}

/// Returns one text of the requests and epochs of the next writes, all parted by spaces.
pub fn ledger_after(counter: usize) -> Statement {
    Statement::with(LEDGER, [counter as i64])
}

pub fn id_of(account: usize) -> i64 {
    account as i64 + 1
}

fn event_args(recipe: &Recipe, event: Event, last: u32) -> Vec<Value> {
    let body = recipe.body(event);
    let integer = |number: u32| Value::Integer(number.into());
    vec![
        integer(event.stamp),
        integer(checksum(event.stamp, &body)),
        Value::Text(body),
        integer(last),
    ]
}
