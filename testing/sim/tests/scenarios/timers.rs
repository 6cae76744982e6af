//! Timers, one behaviour at a time. `roost-sim run --timers` mixes them with faults.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{TryStreamExt, stream};
use roost_format::index::Names;
use roost_format::{Format, Point, TxId, keys};
use roost_node::world::Host as _;
use roost_node::{Account, Caller, Config, DueQuery, Failure, Leasing, Node, Request, Timer};
use roost_sim::world::{BucketFault, Machine, Requests};
use roost_sim::{Fleet, Unanswered};
use serde_json::{Value, json};

use crate::stage::{ROUND_TRIP, Stage, config, name, pipeline, play, play_seeds, seconds, sleepy};

const CREATE: &str = "CREATE TABLE IF NOT EXISTS roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)";
const OTHER: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const SET: &str = "REPLACE INTO roost_timers VALUES ('a', 0, 'first')";
const DELETE: &str = "DELETE FROM roost_timers WHERE name = 'a'";
const TTL: Duration = Duration::from_secs(600);
const ANYONE: Caller = Caller::ANY_WRITER;

fn in_format_5(config: Config) -> Config {
    Config { format: Format::V5, ..config }
}

fn request(database: usize, leasing: Option<Leasing>, statements: &[&str]) -> Request {
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let body = json!({"requests": Vec::from_iter(statements.iter().map(execute))});
    Request { leasing: leasing.map(Box::new), ..pipeline(database, body.to_string()) }
}

/// The reply, or the code of the refusal.
async fn send(fleet: &Fleet, request: Request) -> Result<Value, String> {
    match fleet.request(fleet.running()[0], request).await {
        Ok(reply) => Ok(serde_json::from_slice(&reply).unwrap()),
        Err(Unanswered::Failed(Failure::BadRequest { code, .. })) => Err(code),
        Err(other) => panic!("{other:?}"),
    }
}

async fn under(fleet: &Fleet, timer: &Timer, sql: &str) -> Result<(), String> {
    let request = request(0, Some(Leasing::Under(timer.fence.parse().unwrap())), &[sql]);
    send(fleet, Request { name: timer.db.clone(), ..request }).await.map(drop)
}

async fn holds(fleet: &Fleet, timer: &Timer) -> bool {
    under(fleet, timer, "SELECT 1").await.inspect_err(|code| assert_eq!(code, "FENCED")).is_ok()
}

async fn ask(fleet: &Fleet, via: Machine, query: DueQuery) -> Result<Vec<Timer>, Unanswered> {
    let payer = Account::own(&"worker".parse().unwrap());
    fleet.call(via, async move |node: Node| node.due(&payer, (ANYONE, None), query).await).await
}

fn query(wait_s: u64, ttl: Duration) -> DueQuery {
    DueQuery { names: Names::default(), limit: 100, wait: seconds(wait_s), ttl }
}

async fn due(fleet: &Fleet, wait_s: u64, ttl: Duration) -> Vec<Timer> {
    ask(fleet, *fleet.running().last().unwrap(), query(wait_s, ttl)).await.unwrap()
}

async fn one_due(fleet: &Fleet, ttl: Duration) -> Timer {
    let [timer] = due(fleet, 200, ttl).await.try_into().unwrap();
    timer
}

/// All that comes before ten seconds pass with none.
async fn all_due(fleet: &Fleet) -> Vec<Timer> {
    let mut all = Vec::new();
    while let more @ [_, ..] = &due(fleet, 10, TTL).await[..] {
        all.extend_from_slice(more);
    }
    all
}

async fn names_due(fleet: &Fleet) -> String {
    let names = all_due(fleet).await.into_iter().map(|it| format!("{}/{}", it.db, it.name));
    Vec::from_iter(BTreeSet::from_iter(names)).join(" ")
}

impl Stage {
    fn now_ms(&self) -> i64 {
        self.host(self.running()[0]).unwrap().wall_clock().as_millis() as i64
    }

    async fn set_timer(&self, database: usize, after: Duration) {
        let due_ms = self.now_ms() + after.as_millis() as i64;
        self.run(
            database,
            &[CREATE, &format!("REPLACE INTO roost_timers VALUES ('a', {due_ms}, 7)")],
        )
        .await;
    }

    /// As an earlier release would have left it.
    async fn leave_a_timer_in_format_4(&self, database: usize) {
        let create = "CREATE TABLE x(name PRIMARY KEY, due_ms, payload)";
        self.run(database, &[create, "INSERT INTO x VALUES ('a', 0, 0)"]).await;
        self.run(database, &["ALTER TABLE x RENAME TO roost_timers"]).await;
    }

    fn wakes(&self) -> f64 {
        self.running().into_iter().map(|it| self.metric(it, "roost_wake_seconds_count")).sum()
    }
}

#[test]
fn a_sleepers_timer_comes_one_commit_after_its_time_and_wakes_nothing_before() {
    play(3, in_format_5(sleepy()), async |stage| {
        stage.set_timer(0, seconds(100)).await;
        stage.until_asleep(0).await;
        let wakes = stage.wakes();
        assert!(due(&stage, 60, TTL).await.is_empty() && stage.wakes() == wakes);
        let timer = one_due(&stage, TTL).await;
        let late_ms = stage.now_ms() - timer.due_ms;
        assert!((0..2 * ROUND_TRIP.as_millis() as i64).contains(&late_ms), "{late_ms}");
        assert_eq!(
            (&timer.db, &*timer.name, &timer.payload, timer.attempt),
            (&name(0), "a", &json!(7), 1)
        );
        assert_eq!(under(&stage, &timer, DELETE).await, Ok(()));
        assert!(!holds(&stage, &timer).await);

        // Nor does one that is deleted in time.
        stage.set_timer(0, seconds(60)).await;
        stage.run(0, &[DELETE]).await;
        stage.until_asleep(0).await;
        let wakes = stage.wakes();
        assert!(due(&stage, 100, TTL).await.is_empty() && stage.wakes() == wakes);
    });
}

#[test]
fn a_timer_that_keeps_failing_comes_with_growing_pauses_and_is_shown() {
    play(2, in_format_5(sleepy()), async |stage| {
        let failing = async || {
            stage.node(stage.running()[0]).unwrap().survey(Duration::ZERO).await.failing_timers
        };
        stage.run(0, &[CREATE, SET]).await;
        let (mut last, mut pauses_s) = (one_due(&stage, seconds(2)).await, Vec::new());
        for attempt in 2..=7 {
            let (next, took) = stage.timed(one_due(&stage, seconds(2))).await;
            pauses_s.push((took.as_secs_f64() - 2.0).round());
            assert_eq!((next.attempt, next.due_ms), (attempt, 0));
            assert_ne!(std::mem::replace(&mut last, next).fence, last.fence);
        }
        assert_eq!(pauses_s, [0.0, 1.0, 2.0, 4.0, 8.0, 16.0]);
        stage.until_asleep(0).await;
        let shown = failing().await;
        assert_eq!((shown.count, &*shown.worst[0].name, shown.worst[0].attempt), (1, "a", 7));
        let gauges = stage.running().into_iter().map(|it| stage.metric(it, "roost_timers_failing"));
        assert_eq!(gauges.sum::<f64>(), 1.0);

        // Its fence has outlasted its time and a sleep.
        assert_eq!(under(&stage, &last, "UPDATE roost_timers SET due_ms = 1").await, Ok(()));
        assert_eq!((failing().await.count, one_due(&stage, TTL).await.attempt), (0, 1));
    });
}

#[test]
fn a_fence_ends_when_its_row_is_written_and_not_otherwise() {
    const TRIGGER: &str =
        "CREATE TRIGGER r AFTER INSERT ON t BEGIN UPDATE roost_timers SET due_ms = 0; END";
    const AWAY: &str = "ALTER TABLE roost_timers RENAME TO old";
    const BACK: &str = "ALTER TABLE old RENAME TO roost_timers";
    let ending: &[&[&str]] = &[
        &[SET],
        &["UPDATE roost_timers SET payload = payload"],
        &["INSERT INTO roost_timers VALUES ('a', 0, 'first') ON CONFLICT DO UPDATE SET due_ms = 0"],
        &["BEGIN", DELETE, SET, "COMMIT"],
        &["UPDATE roost_timers SET due_ms = 0", "BEGIN IMMEDIATE"],
        &["DELETE FROM roost_timers"],
        &["UPDATE roost_timers SET name = 'b'"],
        &[
            "REPLACE INTO roost_timers(rowid, name, due_ms) SELECT rowid, 'b', 1e15 FROM roost_timers",
        ],
        &[TRIGGER, "INSERT INTO t VALUES (1)"],
        &["DROP TABLE roost_timers"],
        &["DROP TABLE roost_timers", CREATE, SET],
        &[AWAY],
        &["ALTER TABLE roost_timers ADD COLUMN more"],
        &["BEGIN", AWAY, "UPDATE old SET due_ms = 0", BACK, "COMMIT"],
        &[AWAY, "UPDATE old SET due_ms = 0", BACK, "BEGIN IMMEDIATE"],
        &[
            "CREATE TABLE old(name PRIMARY KEY, due_ms, payload) WITHOUT ROWID",
            "INSERT INTO old SELECT * FROM roost_timers",
            "DROP TABLE roost_timers",
            BACK,
        ],
        &["SAVEPOINT s", SET, "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s", "RELEASE s"],
    ];
    let sparing: &[&[&str]] = &[
        &["INSERT INTO t VALUES (1)"],
        &["INSERT INTO roost_timers VALUES ('b', 1e15, NULL)"],
        &["INSERT OR IGNORE INTO roost_timers VALUES ('a', 5, NULL)"],
        &["BEGIN", SET, "ROLLBACK", "INSERT INTO t VALUES (1)"],
        &[
            "BEGIN",
            "SAVEPOINT s",
            "UPDATE roost_timers SET due_ms = 0",
            "ROLLBACK TO s",
            "INSERT INTO t VALUES (1)",
            "COMMIT",
        ],
        &["BEGIN", "UPDATE roost_timers SET due_ms = 0"],
        &["BEGIN", "DROP TABLE roost_timers", "ROLLBACK", "INSERT INTO t VALUES (1)"],
        &["SAVEPOINT s", AWAY, "ROLLBACK TO s", "CREATE TABLE more(x)", "RELEASE s"],
        &["CREATE TABLE more(x)", "BEGIN", AWAY],
        &["CREATE TABLE more(x)", "BEGIN", SET],
        &["EXPLAIN DROP TABLE roost_timers", "ALTER TABLE t RENAME TO more"],
        &["CREATE INDEX by_time ON roost_timers(due_ms)", "VACUUM"],
        &["CREATE TEMP TABLE roost_timers(name, due_ms, payload)", SET, "INSERT INTO t VALUES (1)"],
    ];
    play_seeds(1, 1, in_format_5(config()), move |stage| async move {
        let cases = ending.iter().map(|it| (it, false)).chain(sparing.iter().map(|it| (it, true)));
        for (database, (statements, is_spared)) in cases.enumerate() {
            stage.run(database, &[CREATE, OTHER, SET]).await;
            let timer =
                all_due(&stage).await.into_iter().find(|it| it.db == name(database)).unwrap();
            stage.run(database, statements).await;
            assert_eq!(holds(&stage, &timer).await, is_spared, "{statements:?}");
        }
    });
}

#[test]
fn whatever_sets_a_timer_is_noticed_and_nothing_else() {
    let trigger = "CREATE TRIGGER r AFTER INSERT ON t BEGIN REPLACE INTO roost_timers VALUES (new.x, 0, 0); END";
    let (insert, like) = ("INSERT INTO t VALUES ('a')", |rest| format!("CREATE TABLE {rest}"));
    let cases: &[(&[&[&str]], &str)] = &[
        (&[&[CREATE], &[insert], &[trigger], &[insert]], "a"),
        // The second run of a statement must not come from a cache that has forgotten what it does.
        (&[&[CREATE, trigger], &[insert], &[DELETE], &[insert]], "a"),
        (&[&[CREATE, insert], &["INSERT INTO roost_timers SELECT x, 0, 0 FROM t"]], "a"),
        (&[&[CREATE], &[SET, "BEGIN", DELETE, "INSERT INTO roost_timers VALUES ('b', 0, 0)"]], "a"),
        (&[&[CREATE], &["SAVEPOINT s", SET, "ROLLBACK TO s", insert, "RELEASE s"]], ""),
        (
            &[
                &[
                    &like("x(name PRIMARY KEY, due_ms, payload)"),
                    "INSERT INTO x VALUES ('a', 0, 0)",
                ],
                &["ALTER TABLE x RENAME TO ROOST_TIMERS"],
            ],
            "a",
        ),
        (&[&[&like("roost_timers(name PRIMARY KEY, due_ms, payload) WITHOUT ROWID")], &[SET]], "a"),
        (&[&[&like("roost_timers(name PRIMARY KEY, due_ms, p)")], &[SET]], ""),
        (
            &[
                &[&like("roost_timers(name PRIMARY KEY, due_ms, p)"), SET],
                &["ALTER TABLE roost_timers RENAME p TO payload"],
            ],
            "a",
        ),
        (&[&[&like("roost_timers(name, due_ms, payload)")], &[SET]], ""),
        (&[&[insert, "CREATE VIEW roost_timers AS SELECT x name, 0 due_ms, 0 payload FROM t"]], ""),
        (&[&["CREATE VIEW roost_timers AS SELECT * FROM missing"]], ""),
        (
            &[
                &[
                    &like("p(x PRIMARY KEY)"),
                    &like(
                        "roost_timers(name PRIMARY KEY, due_ms REFERENCES p ON UPDATE CASCADE, payload)",
                    ),
                ],
                &["INSERT INTO p VALUES (1e15)", "INSERT INTO roost_timers VALUES ('a', 1e15, 0)"],
                &["UPDATE p SET x = 0"],
            ],
            "a",
        ),
    ];
    let owned = |it: &&[&str]| Vec::from_iter(it.iter().map(|sql| sql.to_string()));
    let cases =
        Vec::from_iter(cases.iter().map(|it| (Vec::from_iter(it.0.iter().map(owned)), it.1)));
    let cases = &*cases.leak();
    play_seeds(1, 1, in_format_5(config()), move |stage| async move {
        for (database, (requests, expected)) in cases.iter().enumerate() {
            stage.run(database, &[OTHER]).await;
            for statements in requests {
                stage.run(database, &Vec::from_iter(statements.iter().map(String::as_str))).await;
            }
            let names = Vec::from_iter(all_due(&stage).await.into_iter().map(|it| it.name));
            assert_eq!(names.join(" "), *expected, "{requests:?}");
        }
    });
}

#[test]
fn a_row_that_is_no_timer_is_refused_and_a_payload_comes_as_it_is() {
    play_seeds(1, 1, in_format_5(config()), async |stage| {
        stage.run(0, &[CREATE, OTHER, "CREATE TABLE x(name PRIMARY KEY, due_ms, payload)"]).await;
        for values in [
            "NULL, 0, 0",
            "'', 0, 0",
            "x'61', 0, 0",
            "CAST(x'ff' AS TEXT), 0, 0",
            "hex(zeroblob(129)), 0, 0",
            "'a', '2030-01-01', 0",
            "'a', 0, zeroblob(65537)",
        ] {
            let insert = |table| format!("INSERT INTO {table} VALUES ({values})");
            let renamed =
                ["DROP TABLE roost_timers", &insert("x"), "ALTER TABLE x RENAME TO roost_timers"];
            for statements in [&["INSERT INTO t VALUES (1)", &insert("roost_timers")][..], &renamed]
            {
                let told = send(&stage, request(0, None, statements)).await;
                assert_eq!(told, Err("BAD_TIMER".into()), "{statements:?}");
            }
        }
        let rows = "(1, -5, NULL), (2, 1.5, 9007199254740993), (3, 3, 0.1), (4, 4, 'é'), (5, 5, x'00ff'), (6, 9e99, 0)";
        stage.run(0, &[&format!("INSERT INTO roost_timers VALUES {rows}")]).await;
        let given = Vec::from_iter(
            all_due(&stage).await.into_iter().map(|it| json!([it.due_ms, it.payload])),
        );
        let expected = json!([[-5, null], [2, 9007199254740993u64], [3, 0.1], [4, "é"], [5, {"base64": "AP8="}]]);
        assert_eq!(json!(given), expected);
    });
}

#[test]
fn workers_on_every_node_share_the_work() {
    const DATABASES: usize = 60;
    play(3, in_format_5(sleepy()), async |stage| {
        join_all((0..DATABASES).map(|database| stage.set_timer(database, seconds(30)))).await;
        let ask =
            async |via| ask(&stage, via, DueQuery { limit: 10, ..query(40, TTL) }).await.unwrap();
        let shares = join_all(stage.running().into_iter().cycle().take(6).map(&ask)).await;
        assert!(shares.iter().all(|share| (1..=10).contains(&share.len())), "{shares:?}");
        let all = [shares.concat(), all_due(&stage).await].concat();
        assert_eq!(
            (all.len(), BTreeSet::from_iter(all.iter().map(|it| &it.db)).len()),
            (DATABASES, DATABASES)
        );
    });
}

#[test]
fn more_timers_than_a_record_has_room_for_all_come_although_none_is_finished() {
    play_seeds(1, 1, in_format_5(config()), async |stage| {
        let fill = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500) \
            INSERT INTO roost_timers SELECT format('%0250d', i), i, NULL FROM n";
        stage.run(0, &[CREATE, fill]).await;
        let (mut seen, end) = (BTreeSet::new(), stage.sim.now() + seconds(600));
        while seen.len() < 500 {
            seen.extend(due(&stage, 10, seconds(5)).await.into_iter().map(|it| it.name));
            assert!(stage.sim.now() < end, "{}", seen.len());
        }
    });
}

#[test]
fn a_run_comes_due_once_its_renewals_stop_and_until_it_is_released() {
    play(3, in_format_5(sleepy()), async |stage| {
        let lease = async |leasing| {
            let request = request(0, Some(leasing), &[]);
            *stage
                .call(stage.running()[0], async |node| node.respond(request).await)
                .await
                .unwrap()
                .fence
                .unwrap()
        };
        let take = async || lease(Leasing::Take("run".parse().unwrap(), seconds(10))).await;
        let fence = take().await;
        for _ in 0..8 {
            assert!(due(&stage, 4, TTL).await.is_empty());
            lease(Leasing::Renew(fence.clone(), seconds(10))).await;
        }
        let (run, took) = stage.timed(one_due(&stage, seconds(1))).await;
        // It has slept, and a deadline errs late at each change of clocks.
        assert!((seconds(9)..seconds(20)).contains(&took), "{took:?}");
        assert_eq!((&*run.name, run.lease, run.attempt), ("run", true, 1));
        assert!(holds(&stage, &run).await);

        // The next worker dies too, and so does the node.
        take().await;
        assert!(!holds(&stage, &run).await);
        stage.replace_the_owner(0).await;
        assert_eq!(one_due(&stage, seconds(1)).await.attempt, 2);
        lease(Leasing::Release(take().await)).await;
        assert!(due(&stage, 100, TTL).await.is_empty());
        take().await;
        assert_eq!(one_due(&stage, TTL).await.attempt, 1);
    });
}

#[test]
fn timers_follow_their_rows_through_forks_restores_imports_and_deletions() {
    play(2, in_format_5(sleepy()), async |stage| {
        let (via, account) = (stage.running()[0], |database| Account::own(&name(database)));
        // Its schema is in a layer.
        let large = "INSERT INTO t VALUES (randomblob(400000))";
        stage.run(0, &[CREATE, OTHER, large, SET]).await;
        stage.run(9, &[OTHER, large]).await;
        let timer = one_due(&stage, TTL).await;
        let txid = TxId(stage.txid().await);
        stage.until_asleep(0).await;

        let copy = move |node: Node, from, to| async move {
            node.fork(&account(from), &account(to), ANYONE, None).await?;
            let file: Vec<_> = node.export(&account(from)).await?.chunks.try_collect().await?;
            let file = stream::iter(file.into_iter().map(Ok::<_, Failure>));
            node.import(&account(to + 1), ANYONE, None, file).await
        };
        stage.call(via, move |node| copy(node, 0, 1)).await.unwrap();
        assert!(
            holds(&stage, &timer).await
                && !holds(&stage, &Timer { db: name(1), ..timer.clone() }).await
        );
        assert_eq!(names_due(&stage).await, "e1/a e2/a");

        stage.call(via, move |node| copy(node, 9, 3)).await.unwrap();
        let wakes = stage.wakes();
        assert!(due(&stage, 20, TTL).await.is_empty() && stage.wakes() == wakes);

        stage.run(0, &[DELETE]).await;
        let restore = async move |node: Node| {
            node.restore(&account(0), Point::TxId(txid), ANYONE, None).await
        };
        stage.call(via, restore).await.unwrap();
        assert!(!holds(&stage, &timer).await);
        assert_eq!(one_due(&stage, seconds(20)).await.attempt, 1);

        stage
            .call(via, async move |node| node.delete(&account(0), ANYONE, None).await)
            .await
            .unwrap();
        assert!(due(&stage, 100, TTL).await.is_empty());
    });
}

#[test]
fn a_fleet_that_is_restored_from_a_backup_has_its_timers_and_no_fence() {
    play(1, in_format_5(sleepy()), async |stage| {
        stage.run(0, &[CREATE, SET]).await;
        let timer = one_due(&stage, seconds(30)).await;
        stage.set_timer(1, seconds(40)).await;
        let (backup, restored): (Arc<Fleet>, _) =
            (stage.on_an_empty_bucket(), stage.on_an_empty_bucket());
        stage.back_up(Machine(9), &backup, false, seconds(600)).await.unwrap().unwrap();
        backup.restore(None, &restored, seconds(600)).await.unwrap().unwrap();
        stage.sim.sleep(seconds(40)).await;
        restored.grow(1).await;
        assert_eq!(names_due(&restored).await, "e0/a e1/a");
        assert!(!holds(&restored, &timer).await);
    });
}

#[test]
fn a_timer_comes_although_an_idle_fleets_index_is_set_back_to_before_it() {
    play(2, in_format_5(sleepy()), async |stage| {
        let old = stage.bucket.bytes(keys::INDEX_HEAD);
        stage.set_timer(0, seconds(40)).await;
        stage.sim.sleep(seconds(30)).await;
        stage.bucket.tamper(keys::INDEX_HEAD, |_| Some(old));
        assert_eq!(due(&stage, 20, TTL).await.len(), 1);
    });
}

#[test]
fn no_timer_is_set_in_format_4_and_the_table_works_once_the_fleet_is_upgraded() {
    play(0, in_format_5(sleepy()), async |stage| {
        stage.create_in(Format::V4);
        let via = stage.grow(2).await[0];
        stage.run(0, &[CREATE]).await;
        assert_eq!(send(&stage, request(0, None, &[SET])).await, Err("UPGRADE_NEEDED".into()));
        let refusal = ask(&stage, via, query(0, TTL)).await.unwrap_err();
        assert!(format!("{refusal:?}").contains("UPGRADE_NEEDED"), "{refusal:?}");
        stage.upgrade().await;
        stage.run(0, &[SET]).await;
        assert_eq!(names_due(&stage).await, "e0/a");
    });
}

#[test]
fn timers_from_format_4_come_due_after_the_upgrade_and_no_other_database_is_woken() {
    play(0, in_format_5(sleepy()), async |stage| {
        stage.begin_in_format_4(2).await;
        let (via, account) = (stage.running()[0], |database| Account::own(&name(database)));
        // Its schema is in a layer.
        let large = "INSERT INTO t VALUES (randomblob(400000))";
        stage.leave_a_timer_in_format_4(0).await;
        stage.run(0, &[OTHER, large]).await;
        stage.import(account(1), "import", &stage.export(0).await.unwrap()).await.unwrap();
        stage.fork(0, 2).await;
        let txid = TxId(stage.txid().await);
        stage.run(0, &["DROP TABLE roost_timers"]).await;
        let restore = async move |node: Node| {
            node.restore(&account(0), Point::TxId(txid), ANYONE, None).await
        };
        stage.call(via, restore).await.unwrap();
        stage.run(8, &[OTHER, large]).await;
        join_all([0, 1, 2, 8].map(|database| stage.until_asleep(database))).await;
        // Only a dead node's log has these.
        join(stage.leave_a_timer_in_format_4(3), stage.run(9, &[OTHER])).await;
        stage.running().into_iter().for_each(|machine| stage.crash(machine));

        stage.upgrade().await;
        stage.grow(1).await;
        assert_eq!(names_due(&stage).await, "e0/a e1/a e2/a e3/a");
        assert!(due(&stage, 60, TTL).await.is_empty());
        assert_eq!(stage.audit.record(&name(8)).unwrap().format(), Format::V4);
        assert_eq!(stage.audit.record(&name(9)).unwrap().wakes, 1);
    });
}

#[test]
fn an_upgrade_that_has_not_entered_them_yet_does_not_pass_for_nothing_due() {
    play(0, in_format_5(sleepy()), async |stage| {
        stage.begin_in_format_4(1).await;
        stage.leave_a_timer_in_format_4(0).await;
        stage.until_asleep(0).await;
        let fault = BucketFault::Hang(Requests::WritesUnder(roost_layout::CATALOGUE));
        let cut_short = async {
            stage.until(|| stage.bucket.keys(roost_layout::CATALOGUE).len() == 64).await;
            stage.bucket.inject(None, fault)
        };
        let (outcome, fault) = join(stage.upgrade_unless_killed(seconds(30)), cut_short).await;
        assert_eq!(outcome, None);
        drop(fault);
        let told = ask(&stage, stage.running()[0], query(1, TTL)).await.unwrap_err();
        assert!(format!("{told:?}").contains("`roost upgrade` has not finished"), "{told:?}");
        stage.upgrade().await;
        assert_eq!(names_due(&stage).await, "e0/a");
    });
}

#[test]
fn so_do_those_of_a_sleeper_of_format_4_in_a_fleet_that_is_restored() {
    play_seeds(1, 0, in_format_5(sleepy()), async |stage| {
        stage.begin_in_format_4(1).await;
        stage.leave_a_timer_in_format_4(0).await;
        stage.until_asleep(0).await;
        stage.upgrade().await;
        let (backup, restored) = (stage.on_an_empty_bucket(), stage.on_an_empty_bucket());
        stage.back_up(Machine(9), &backup, false, seconds(600)).await.unwrap().unwrap();
        backup.restore(None, &restored, seconds(600)).await.unwrap().unwrap();
        restored.grow(1).await;
        assert_eq!(names_due(&restored).await, "e0/a");
    });
}

#[test]
fn so_does_one_that_a_node_is_given_before_it_has_noticed_the_upgrade() {
    play(0, in_format_5(config()), async |stage| {
        stage.begin_in_format_4(1).await;
        stage.run(0, &[OTHER]).await;
        let stall = BucketFault::StallUnder(roost_layout::FLEET);
        let stall = stage.bucket.inject(Some(stage.running()[0]), stall);
        stage.upgrade().await;
        let notice = async {
            stage.sim.sleep(seconds(2)).await;
            drop(stall);
        };
        join(stage.leave_a_timer_in_format_4(0), notice).await;
        assert_eq!(names_due(&stage).await, "e0/a");
    });
}

#[test]
fn so_does_one_in_an_import_that_lands_after_the_upgrade_has_ended() {
    for is_killed in [false, true] {
        play(0, in_format_5(sleepy()), move |stage| async move {
            stage.begin_in_format_4(1).await;
            stage.leave_a_timer_in_format_4(0).await;
            stage.import_across_an_upgrade(is_killed, async {}).await;
            stage.sim.sleep(seconds(60)).await;
            assert_eq!(names_due(&stage).await, "e0/a e1/a");
        });
    }
}

#[test]
fn a_timer_is_soon_set_in_a_database_that_was_awake_at_the_upgrade_even_beside_a_transfer() {
    play(0, in_format_5(Config { sleep_after: seconds(600), ..config() }), async |stage| {
        stage.begin_in_format_4(3).await;
        stage.run(0, &[CREATE]).await;
        stage.run(1, &[CREATE, OTHER, "INSERT INTO t VALUES (randomblob(400000))"]).await;
        stage.run(2, &[CREATE]).await;
        stage.export(2).await.unwrap();
        // The nodes have not noticed it yet.
        assert_eq!(stage.upgrade_unless_killed(seconds(1)).await, None);
        let set = async |database| stage.timed(stage.run(database, &[SET])).await.1;
        let took = join_all((0..3).map(&set)).await;
        assert!(took[0].max(took[1]) < seconds(3) && took[2] < seconds(7), "{took:?}");
    });
}

#[test]
fn an_owners_wrong_clock_makes_no_timer_early_and_strands_none() {
    play(1, in_format_5(config()), async |stage| {
        let host = stage.host(stage.running()[0]).unwrap();
        stage.set_timer(0, seconds(60)).await;
        host.set_wall_clock_error(-30.0);
        let (timer, took) = stage.timed(one_due(&stage, seconds(5))).await;
        assert!(stage.now_ms() >= timer.due_ms && took > seconds(89), "{took:?}");
        host.set_wall_clock_error(3e7);
        assert_eq!(one_due(&stage, seconds(5)).await.attempt, 2);
        host.set_wall_clock_error(0.0);
        assert_eq!(one_due(&stage, seconds(5)).await.attempt, 3);
    });
}

#[test]
fn a_leap_of_its_owners_steady_clock_puts_off_no_run() {
    // With a lease this long, the owner keeps its term.
    play(1, in_format_5(Config { lease: seconds(10_000), ..config() }), async |stage| {
        stage.run(0, &[OTHER]).await;
        stage.host(stage.running()[0]).unwrap().leap(seconds(1000));
        let take = Leasing::Take("run".parse().unwrap(), seconds(3));
        send(&stage, request(0, Some(take), &[])).await.unwrap();
        assert_eq!(due(&stage, 60, TTL).await.len(), 1);
    });
}
