//! SQL that crashes a node, by way of the test build's `roost_crash()`, and what is refused after it.

use std::net::SocketAddr;

use futures::future::join_all;
use reqwest::Method;
use roost_bucket::{Callers, Fault};
use roost_format::{PolicyRecord, Stored};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Call, Db, Fleet, Issuer, Reply, Socket, until};
use crate::whole_databases::{file_of_notes, notes_in};

const SEGV: &str = "SELECT roost_crash('segv')";
const ENDLESS: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";

#[track_caller]
fn assert_held(reply: &Reply, saying: &str) {
    assert_eq!(reply.refusal(), (403, "QUARANTINED".into()));
    assert!(reply.text.contains(saying), "{reply:?}");
}

impl Fleet {
    /// Goes to the next node the moment that one fails it, as an eager client would.
    async fn insist(&self, mut call: impl FnMut(SocketAddr) -> Call) -> Reply {
        let mut nodes = (0..self.size()).cycle();
        for _ in 0..100 {
            // The port of one that has ended may be another test's by now.
            let Some(node) = nodes.by_ref().take(self.size()).find(|&node| self.is_running(node))
            else {
                break;
            };
            let reply = call(self.address(node)).try_send().await;
            if let Some(reply) = reply.filter(|reply| !matches!(reply.status, 429 | 503 | 504)) {
                return reply;
            }
        }
        panic!("no node answers");
    }

    async fn insist_on(&self, token: &str, name: &str, statements: &[&str]) -> Reply {
        self.insist(|node| Db::new(node, name).call(statements).token(token)).await
    }

    /// Exactly `count` nodes have ended, and each of the others knows why. Returns the crashes.
    async fn expect_crashes(&mut self, count: usize) -> Vec<Value> {
        until("the crashed nodes to end", async || self.ended().len() >= count).await;
        let ended = self.ended();
        assert_eq!(ended.len(), count);
        let mut lists = Vec::new();
        for node in (0..self.size()).filter(|&node| self.is_running(node)) {
            lists.push(self.crashes(node).await);
        }
        assert!(lists.iter().all(|list| list.len() == count && *list == lists[0]), "{lists:?}");
        lists.remove(0)
    }

    async fn crashes(&self, node: usize) -> Vec<Value> {
        self.get(node, "/quarantine").await.json()["quarantine"].as_array().unwrap().clone()
    }

    async fn restart_ended(&mut self) {
        for node in self.ended() {
            self.start_node(node).await;
        }
    }
}

/// The first request is the one that the router would have carried from each owner to the next.
async fn ends_one_node(statements: &[&str], during: &str) -> Fleet {
    let mut fleet = Fleet::start(3).await;
    fleet.db(0, "a").create_notes().await;
    fleet.db(0, "a").run(&["INSERT INTO notes VALUES ('kept')"]).await;
    let (_, other) = fleet.owner_and_other("a").await;
    let db = fleet.db(other, "a");
    assert_held(&db.call(statements).executed().await, "roost quarantine lift");
    assert_held(&db.call(statements).key("another").executed().await, "when you last sent it");
    let crashes = fleet.expect_crashes(1).await;
    assert_eq!(
        (&crashes[0]["during"], &crashes[0]["holds"]),
        (&json!(during), &json!(["statement"]))
    );
    db.run(&["BEGIN", "INSERT INTO notes VALUES ('new')", "COMMIT"]).await;
    assert_eq!(db.notes().await, ["kept", "new"]);
    fleet
}

#[tokio::test]
async fn a_fault_an_abort_a_panic_and_a_stack_overflow_each_end_one_node() {
    for how in ["segv", "abort", "panic", "overflow"] {
        let crash = format!("SELECT roost_crash('{how}')");
        ends_one_node(&["INSERT INTO notes VALUES ('new')", &crash], "statement").await;
    }
}

#[tokio::test]
async fn a_crash_in_a_commit_holds_what_was_committed_and_not_every_commit() {
    let poison = "INSERT INTO notes VALUES (roost_crash('commit'))";
    ends_one_node(&["BEGIN", poison, "COMMIT"], "request").await;

    let mut fleet = Fleet::start(2).await;
    fleet.db(0, "a").create_notes().await;
    let (_, other) = fleet.owner_and_other("a").await;
    let db = fleet.db(other, "a");
    let begin = async || db.call(&["BEGIN"]).executed().await.baton();
    let baton = db.stream(Some(&begin().await), &[poison]).executed().await.baton();
    let commit = db.stream(Some(&baton), &["COMMIT"]).executed().await;
    assert_eq!(commit.sql_error().as_deref(), Some("TRANSACTION_LOST"));
    assert_held(&db.stream(Some(&begin().await), &[poison]).executed().await, "rolled back");
    db.run(&["BEGIN", "INSERT INTO notes VALUES ('new')", "COMMIT"]).await;
    fleet.expect_crashes(1).await;
}

#[tokio::test]
async fn a_crash_in_closing_a_shared_connection_holds_nobody_until_it_has_one_suspect() {
    let mut fleet = Fleet::start(4).await;
    // It leaves the connection in the pool.
    fleet.db(0, "a").create_notes().await;
    fleet.db(0, "a").notes().await;
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let [poison, temp] = ["SELECT roost_crash('close')", "CREATE TEMP TABLE t (x)"].map(execute);
    let body = json!({"requests": [poison, temp, {"type": "close"}]}).to_string();
    // The close comes after the commit, which may be durable by then and so get its reply.
    for _ in 0..2 {
        fleet.insist(|node| Db::new(node, "a").post(body.clone())).await;
    }
    assert_held(&fleet.insist(|node| Db::new(node, "a").post(body.clone())).await, "last sent");
    let crashes = fleet.expect_crashes(2).await;
    let found: Vec<_> = crashes.iter().map(|it| json!([it["during"], it["holds"]])).collect();
    assert_eq!(found, [json!(["closing", ["statement"]]), json!(["closing", []])]);
    assert_eq!(fleet.insist_on("", "a", &["SELECT 1"]).await.column(), ["1"]);
}

#[tokio::test]
async fn connections_that_wait_on_every_node_to_crash_it_when_closed_end_only_one() {
    let mut fleet = Fleet::start(3).await;
    let names: Vec<_> = (0..12).map(|number| format!("db{number}")).collect();
    for name in &names {
        fleet.db(0, name).create_notes().await;
        fleet.db(0, name).call(&["SELECT roost_crash('close')"]).executed().await;
    }
    for name in &names {
        let delete = |node| Call::new(Method::DELETE, node, &format!("/db/{name}")).key("k");
        assert_eq!(fleet.insist(delete).await.status, 200);
    }
    fleet.expect_crashes(1).await;
}

#[tokio::test]
async fn a_sender_is_held_at_its_second_statement_whatever_names_and_arguments_it_tries() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(5, &issuer).await;
    let (guilty, other) = (issuer.token("--prefix d").await, issuer.token("--prefix db").await);
    let mut tries = 0;
    let mut crash = async |fleet: &Fleet, sql: &str| {
        let call = |node| {
            tries += 1;
            let how = ["segv", "abort"][tries % 2];
            let statement = json!({"sql": sql, "args": [{"type": "text", "value": how}]});
            let body = json!({"requests": [{"type": "execute", "stmt": statement}]}).to_string();
            Db::new(node, &format!("db{tries}")).post(body).token(&guilty).key(&tries.to_string())
        };
        fleet.insist(call).await
    };
    for _ in 0..8 {
        assert_held(&crash(&fleet, "SELECT roost_crash(?)").await, "when you last sent it");
    }
    fleet.expect_crashes(1).await;
    assert_eq!(fleet.insist_on(&guilty, "db1", &["SELECT 1"]).await.column(), ["1"]);

    for column in 0..8 {
        let sql = format!("SELECT {column}, roost_crash(?)");
        assert_held(&crash(&fleet, &sql).await, "all its SQL is held");
    }
    let crashes = fleet.expect_crashes(2).await;
    assert_held(&fleet.insist_on(&guilty, "db1", &["SELECT 1"]).await, "all its SQL is held");
    assert_eq!(fleet.insist_on(&other, "db1", &["SELECT 1"]).await.column(), ["1"]);

    let decoded = issuer.run(&format!("decode {guilty} --json")).await;
    let sender = &serde_json::from_slice::<Value>(&decoded.stdout).unwrap()["sender"];
    assert_eq!(crashes[0]["sender"], *sender);
    let path = format!("/quarantine/{}", sender.as_str().unwrap());
    for (flags, status) in [("--prefix d", 403), ("--admin --read-only", 403), ("--admin", 200)] {
        let token = issuer.token(flags).await;
        let lift = |node| Call::new(Method::DELETE, node, &path).token(&token);
        assert_eq!(fleet.insist(lift).await.status, status);
    }
    assert_eq!(fleet.insist(|node| Call::get(node, "/quarantine").token(&other)).await.status, 403);
    assert_eq!(fleet.insist_on(&guilty, "db1", &["SELECT 1"]).await.column(), ["1"]);
}

#[tokio::test]
async fn one_request_ends_two_nodes_however_many_tokens_send_it() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(4, &issuer).await;
    for agent in 0..6 {
        let name = format!("agent{agent}");
        let token = issuer.token(&format!("--db {name}")).await;
        let saying = if agent < 2 { "when you last sent it" } else { "for several clients" };
        assert_held(&fleet.insist_on(&token, &name, &[SEGV]).await, saying);
        assert_eq!(fleet.insist_on(&token, &name, &["SELECT 1"]).await.column(), ["1"]);
    }
    fleet.expect_crashes(2).await;
}

#[tokio::test]
async fn a_crash_in_a_view_or_a_trigger_is_held_on_that_database_alone() {
    let crash = "SELECT roost_crash('segv') AS body FROM armed";
    for (trap, innocent) in [
        (format!("CREATE VIEW notes AS {crash}"), "SELECT body FROM notes"),
        (
            format!("CREATE TRIGGER t AFTER INSERT ON log BEGIN {crash}; END"),
            "INSERT INTO log VALUES (1)",
        ),
    ] {
        let mut fleet = Fleet::start(2).await;
        fleet.db(0, "a").run(&["CREATE TABLE armed (x)", "CREATE TABLE log (x)", &trap]).await;
        // By the time that it crashes, the statement is compiled and cached.
        fleet.db(0, "a").run(&[innocent]).await;
        fleet.db(0, "a").run(&["INSERT INTO armed VALUES (1)"]).await;
        assert_held(&fleet.insist_on("", "a", &[innocent]).await, "a view or a trigger");
        assert_eq!(fleet.expect_crashes(1).await[0]["holds"], json!(["pair"]));
        let elsewhere = ["CREATE TABLE notes (body)", "CREATE TABLE log (x)", innocent];
        assert_eq!(fleet.insist_on("", "b", &elsewhere).await.status, 200);
    }
}

#[tokio::test]
async fn a_crash_in_a_default_a_check_or_a_row_is_held_on_that_database_alone() {
    let (insert, plain) = ("INSERT INTO log (x) VALUES ('segv')", "CREATE TABLE log (x)");
    for (trap, innocent) in [
        (&["CREATE TABLE log (x, y DEFAULT (roost_crash('segv')))"][..], insert),
        (&["CREATE TABLE log (x CHECK (roost_crash(x)))"], insert),
        (&[plain, insert], "SELECT roost_crash(x) FROM log"),
    ] {
        let mut fleet = Fleet::start(3).await;
        fleet.db(0, "a").run(trap).await;
        assert_held(&fleet.insist_on("", "a", &[innocent]).await, "roost quarantine lift");
        fleet.expect_crashes(1).await;
        let second = format!("{innocent} -- again");
        assert_held(&fleet.insist_on("", "a", &[&second]).await, "roost quarantine lift");
        fleet.expect_crashes(2).await;
        let elsewhere = fleet.insist_on("", "b", &[plain, &second]).await;
        assert_eq!(elsewhere.status, 200, "held on another database");
        let elsewhere = fleet.insist_on("", "c", &[plain, innocent]).await;
        assert_eq!(elsewhere.status, 200, "held on another database");
    }
}

#[tokio::test]
async fn a_crash_in_the_rows_of_a_natural_join_is_held_on_that_database_alone() {
    let mut fleet = Fleet::start(2).await;
    let table = "CREATE TABLE log (x)";
    let join = "SELECT roost_crash('segv') FROM log NATURAL JOIN log AS again";
    fleet.db(0, "a").run(&[table, "INSERT INTO log VALUES (1)"]).await;
    assert_held(&fleet.insist_on("", "a", &[join]).await, "roost quarantine lift");
    fleet.expect_crashes(1).await;
    let elsewhere = fleet.insist_on("", "b", &[table, join]).await;
    assert_eq!(elsewhere.status, 200, "held on another database");
}

#[tokio::test]
async fn a_tenant_with_many_tokens_ends_no_more_nodes_than_one_token_could() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(6, &issuer).await;
    for agent in 0..6 {
        let token = issuer.token(&format!("--db a{agent} --tenant acme")).await;
        let crash = format!("{SEGV}, {agent}");
        let saying = if agent < 3 { "when you last sent it" } else { "tokens of this tenant" };
        assert_held(&fleet.insist_on(&token, &format!("a{agent}"), &[&crash]).await, saying);
    }
    assert_eq!(fleet.expect_crashes(4).await[0]["tenant"], "acme");
    let other = issuer.token("--db b --tenant other").await;
    assert_eq!(fleet.insist_on(&other, "b", &["SELECT 1"]).await.column(), ["1"]);
}

#[tokio::test]
async fn two_agents_cannot_get_an_applications_request_held() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(3, &issuer).await;
    let send = async |fleet: &Fleet, flags: &str, name: &str, argument: &str| {
        let args = [json!({"type": "text", "value": argument})];
        let statement = json!({"sql": "SELECT roost_crash(?)", "args": args});
        let body = json!({"requests": [{"type": "execute", "stmt": statement}]}).to_string();
        let token = issuer.token(flags).await;
        fleet.insist(|node| Db::new(node, name).post(body.clone()).token(&token)).await
    };
    for name in ["s.a", "s.b"] {
        assert_held(&send(&fleet, &format!("--db {name}"), name, "segv").await, "last sent it");
    }
    fleet.expect_crashes(2).await;
    for flags in ["--prefix s.", "--db s.c --tenant application", "--admin"] {
        assert_eq!(send(&fleet, flags, "s.c", "harmless").await.status, 200, "{flags}");
    }
}

/// See journal/bugs/quarantine_trap.md.
#[tokio::test]
#[should_panic(expected = "held on a sound database")]
async fn an_agents_traps_in_two_databases_get_the_application_held_on_no_other() {
    visit_traps(&["s.a", "s.b"]).await;
}

#[tokio::test]
async fn an_agents_traps_in_one_database_get_the_application_held_on_no_other() {
    visit_traps(&["s.a"]).await;
}

/// An agent hides a crash in two views of each database, and the application's ordinary queries meet them.
async fn visit_traps(names: &[&str]) {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(3, &issuer).await;
    let application = issuer.token("--prefix s. --tenant application").await;
    for (name, view) in names.iter().flat_map(|&name| [(name, "notes"), (name, "tasks")]) {
        let agent = issuer.token(&format!("--db {name} --sql-only")).await;
        let trap = format!("CREATE VIEW {view} AS {SEGV} AS x");
        assert_eq!(fleet.insist_on(&agent, name, &[&trap]).await.status, 200);
        fleet.insist_on(&application, name, &[&format!("SELECT x FROM {view}")]).await;
    }
    fleet.expect_crashes(names.len()).await;
    let ordinary =
        ["CREATE TABLE notes (x)", "INSERT INTO notes VALUES (1)", "SELECT x FROM notes"];
    let reply = fleet.insist_on(&application, "s.other", &ordinary).await;
    assert_ne!(reply.status, 403, "held on a sound database");
    assert_eq!(reply.status, 200);
}

#[tokio::test]
async fn a_reader_gets_nothing_held_against_the_writer_nor_against_a_bystander() {
    let issuer = Issuer::new().await;
    let mut fleet = Fleet::start_with_keys(2, &issuer).await;
    let (writer, reader) = (issuer.token("--db a").await, issuer.token("--db a --read-only").await);
    let create = "CREATE TABLE notes AS SELECT 'kept' AS body";
    fleet.insist_on(&writer, "a", &[create]).await;
    let (owner, other) = fleet.owner_and_other("a").await;
    let (read, db) = ("SELECT body FROM notes", fleet.db(other, "a"));
    let shadow = "CREATE TEMP VIEW notes AS SELECT roost_crash('segv') AS body";

    // The writer's SQL is running, on every thread, and has the reader's between its pauses.
    let endless = fleet.db(owner, "a").call(&[ENDLESS]).token(&writer);
    let bystanders = join_all((0..4).map(|_| endless.try_send()));
    let attack = async {
        db.call(&[read]).token(&reader).executed().await;
        db.call(&[shadow, read]).token(&reader).executed().await
    };
    assert_held(&tokio::join!(bystanders, attack).1, "when you last sent it");
    let crashes = fleet.expect_crashes(1).await;
    assert_held(
        &db.call(&[read]).token(&reader).executed().await,
        crashes[0]["id"].as_str().unwrap(),
    );
    assert_eq!(db.call(&[read]).token(&writer).executed().await.column(), ["kept"]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn nobody_is_held_when_owners_are_killed_in_the_midst_of_a_request() {
    let mut fleet = Fleet::start(1).await;
    fleet.db(0, "a").create_notes().await;
    for signal in [Signal::KILL, Signal::ABORT, Signal::SEGV] {
        let endless = fleet.db(0, "a").call(&[ENDLESS]);
        let kill = async {
            // The kernel gives a signal that is sent to a thread's id to that thread.
            let is_sent = async || fleet.signal_running_thread(0, "offload", signal);
            until("the SQL to be running", is_sent).await;
        };
        tokio::join!(endless.try_send(), kill);
        until("the node to end", async || fleet.ended() == [0]).await;
        fleet.restart_ended().await;
        assert_eq!(fleet.crashes(0).await, [] as [Value; 0]);
        fleet.db(0, "a").notes().await;
    }
}

#[tokio::test]
async fn a_database_that_crashes_when_opened_is_held_and_can_be_exported_and_deleted() {
    let mut fleet = Fleet::start(3).await;
    let file = file_of_notes("CREATE TABLE roost_crash_on_open (x)", 1);
    assert_eq!(fleet.import(0, "a", file).executed().await.status, 200);
    for sql in ["SELECT 1", "SELECT 2"] {
        assert_held(&fleet.insist_on("", "a", &[sql]).await, "Opening this database");
    }
    let crashes = fleet.expect_crashes(1).await;
    assert_eq!(crashes[0]["holds"], json!(["database"]));
    let node = (fleet.ended()[0] + 1) % 3;
    assert_eq!(fleet.db(node, "b").run(&["SELECT 1"]).await, ["1"]);
    assert_held(&fleet.fork(node, "a", "c").executed().await, "Opening this database");
    assert_eq!(notes_in(&fleet.export(node, "a").executed().await.bytes), ["é1"]);
    assert_eq!(fleet.delete(node, "a").executed().await.status, 200);
    fleet.db(node, "a").create_notes().await;
}

#[tokio::test]
async fn imports_and_sockets_count_against_the_clients_address() {
    let mut fleet = Fleet::start(4).await;
    let file = file_of_notes("CREATE TABLE roost_crash_on_import (x)", 1);
    let import = |node| Call::new(Method::PUT, node, "/db/a/file").body(file.clone());
    assert_held(&fleet.insist(import).await, "when you last sent it");
    assert_eq!(fleet.expect_crashes(1).await[0]["during"], "import");

    fleet.db(1, "b").create_notes().await;
    let owner = fleet.get(1, "/db/b").await.json()["owner"].clone();
    let other = if owner == "n1" { 2 } else { 1 };
    let mut socket = Socket::open(fleet.address(other), "b").await;
    assert_eq!(socket.run(0, SEGV).await, Err("QUARANTINED".into()));
    assert_eq!(socket.run(1, "SELECT 1").await, Err("QUARANTINED".into()));
    assert_eq!(fleet.expect_crashes(2).await[0]["sender"], "127.0.0.1");
    let harmless = fleet.import(other, "c", file_of_notes("", 1));
    assert_held(&harmless.executed().await, "all its SQL is held");
    if cfg!(target_os = "linux") {
        let neighbour = fleet.db(other, "b").call(&["SELECT 1"]).sent_from([127, 0, 0, 2].into());
        assert_eq!(neighbour.executed().await.column(), ["1"]);
    }
}

#[tokio::test]
async fn a_hold_is_reported_and_outlasts_every_node_and_disk_until_it_is_lifted() {
    let mut fleet = ends_one_node(&[SEGV], "statement").await;
    let survivor = (fleet.ended()[0] + 1) % 3;
    let id = fleet.crashes(survivor).await[0]["id"].as_str().unwrap().to_owned();
    assert!(fleet.log(survivor).iter().any(|line| line["level"] == "ERROR" && line["id"] == id));
    for node in 0..3 {
        fleet.kill_and_wipe(node).await;
    }
    fleet.start_node(0).await;
    let crash = fleet.db(0, "a").call(&[SEGV]);
    assert_held(&crash.executed().await, &id);
    let metrics = fleet.get(0, "/metrics").await.text;
    for line in [
        "roost_quarantine_crashes 1",
        "roost_quarantine_holds{scope=\"statement\"} 1",
        "roost_requests_total{outcome=\"quarantined\"} 1",
    ] {
        assert!(metrics.lines().any(|it| it == line), "{line}");
    }
    assert!(fleet.roost(&["status"]).await.ok().contains(&id));
    assert!(fleet.roost(&["quarantine", "list"]).await.ok().contains(&id));
    fleet.roost(&["verify"]).await.ok();

    fleet.roost(&["quarantine", "lift", &id]).await.ok();
    fleet.roost(&["quarantine", "lift", &id]).await.fails(1, "nothing is in quarantine");
    fleet.kill_and_wipe(0).await;
    fleet.start_node(0).await;
    assert!(fleet.db(0, "a").call(&[SEGV]).try_send().await.is_none());
}

#[tokio::test]
async fn a_late_copy_of_a_lift_forgives_no_later_crash() {
    let mut fleet = Fleet::start(2).await;
    let lift = async |fleet: &Fleet, node| {
        Call::new(Method::DELETE, fleet.address(node), "/quarantine/all").key("k").send().await
    };
    let first = lift(&fleet, 0).await;
    fleet.db(0, "a").create_notes().await;
    let (_, other) = fleet.owner_and_other("a").await;
    assert_held(&fleet.db(other, "a").call(&[SEGV]).executed().await, "roost quarantine lift");
    assert_eq!(lift(&fleet, other).await.text, first.text);
    fleet.expect_crashes(1).await;
}

#[tokio::test]
async fn a_report_that_cannot_reach_the_bucket_is_saved_by_a_peer_or_after_a_restart() {
    for size in [2, 1] {
        let mut fleet = Fleet::start(size).await;
        fleet.db(0, "a").create_notes().await;
        let (owner, _) = fleet.owner_and_other("a").await;
        // A report begins with a read, and the lease needs none.
        let control = fleet.bucket.control();
        let refuse = Fault::ProxyErrors { requests: roost_bucket::Requests::Reads, status: 502 };
        let fault = control.inject(Callers::one(format!("n{owner}")), refuse).await.unwrap();
        assert!(fleet.db(owner, "a").call(&[SEGV]).try_send().await.is_none());
        until("the node to end", async || fleet.ended() == [owner]).await;
        control.lift(fault).await.unwrap();
        let objects = fleet.objects();
        let is_saved = async || {
            let stored = objects.get(roost_format::keys::POLICY).await.unwrap();
            !PolicyRecord::decode(&stored).unwrap().crashes.is_empty()
        };
        if size == 1 {
            assert!(!is_saved().await);
            fleet.restart_ended().await;
        }
        assert_held(&fleet.insist_on("", "a", &[SEGV]).await, "when you last sent it");
        until("the report to be in the bucket", is_saved).await;
    }
}

#[tokio::test]
async fn a_report_that_another_fleet_left_in_the_directory_holds_nobody() {
    let (mut old, mut new) = (Fleet::start(1).await, Fleet::start(1).await);
    assert!(old.db(0, "a").call(&[SEGV]).try_send().await.is_none());
    until("the node to end", async || old.ended() == [0]).await;
    new.kill_and_wipe(0).await;
    std::fs::rename(old.data(0), new.data(0)).unwrap();
    new.start_node(0).await;
    assert_eq!(new.crashes(0).await, [] as [Value; 0]);
}
