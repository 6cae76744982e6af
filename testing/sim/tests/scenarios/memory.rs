//! A node with little memory, and tenants that would fill it.

use std::time::Duration;

use futures::future::{join, join_all};
use roost_format::Quota;
use roost_layout as layout;
use roost_memory::{Charge, Use};
use roost_node::{Account, Caller, Config, Edit, Failure, Node, Request};
use roost_sim::Unanswered;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Climate, Cut, Machine, Requests};
use serde_json::{Value, json};

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_seeds, seconds,
    with_and_without_history,
};

const MIB: usize = 1 << 20;
const NODE: Machine = Machine(0);
/// The databases from this number on are written with SQL of the story's own.
const OTHERS: usize = 1000;
const CREATE: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const LARGE_REPLY: &str = "INSERT INTO t VALUES (1) RETURNING randomblob(300000)";

/// It leaves about 28 MiB to be charged.
fn cramped() -> Config {
    Config { memory_bytes: 128 << 20, cache_bytes: 8 << 20, ..config() }
}

/// Replies stay in memory, as they do under a quota and in the layers of earlier builds.
fn holding_replies(config: Config) -> Config {
    Config { key_table_from: (usize::MAX, 0), ..config }
}

fn sql(tenant: &str, database: usize, baton: &Value, statements: &[&str]) -> Request {
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let requests = Vec::from_iter(statements.iter().map(execute));
    let body = json!({"baton": baton, "requests": requests}).to_string();
    Request { tenant: tenant.parse().unwrap(), ..pipeline(OTHERS + database, body) }
}

fn begin(tenant: &str, database: usize, statements: &[&str]) -> Request {
    sql(tenant, database, &Value::Null, statements)
}

impl Stage {
    /// `None` if it is refused as overloaded.
    async fn unless_refused(&self, via: Machine, request: Request) -> Option<Value> {
        match self.request(via, request).await {
            Ok(reply) => Some(serde_json::from_slice(&reply).unwrap()),
            Err(Unanswered::Failed(Failure::Overloaded(_))) => None,
            Err(other) => panic!("{other:?}"),
        }
    }

    fn held_bytes(&self, machine: Machine, purposes: &[Use]) -> usize {
        let node = self.node(machine).unwrap();
        purposes.iter().map(|&purpose| node.memory().held_bytes(purpose)).sum()
    }

    async fn count_rows(&self, via: Machine, database: usize) -> Value {
        // Asking for the epoch wakes it.
        let count = begin("t", database, &["SELECT count(*), roost_epoch() FROM t"]);
        let reply = self.unless_refused(via, count).await.expect("a read is not refused");
        reply["results"][0]["response"]["result"]["rows"][0][0]["value"].clone()
    }
}

#[test]
fn tenants_that_run_away_are_refused_and_a_calm_one_never_is() {
    play(1, cramped(), async |stage| {
        let blob = "REPLACE INTO t(rowid, x) VALUES (random() % 2, randomblob(400000))";
        let fill = "INSERT INTO t VALUES (zeroblob(900000))";
        let greeds: [(&str, &[&str]); 3] = [
            ("blobs", &[CREATE, blob]),
            ("replies", &[CREATE, LARGE_REPLY]),
            ("transactions", &["BEGIN", CREATE, fill]),
        ];
        let end = stage.sim.now() + seconds(6);
        let refusals = parking_lot::Mutex::new([0; 3]);
        let run_away = async |database: usize| {
            let (tenant, statements) = greeds[database % 3];
            while stage.sim.now() < end {
                let idempotency_key = Some(format!("{:?}", stage.sim.now()));
                let request = Request { idempotency_key, ..begin(tenant, database, statements) };
                if stage.unless_refused(NODE, request).await.is_none() {
                    refusals.lock()[database % 3] += 1;
                }
                let capacity = stage.node(NODE).unwrap().memory().capacity_bytes();
                assert!(stage.held_bytes(NODE, &Use::ALL) <= capacity);
                stage.sim.sleep(ROUND_TRIP * 2).await;
            }
        };
        let calm = stage.keep_writing(8, seconds(8), Manner::once_via(NODE));
        join(join_all((0..24).map(&run_away)), calm).await;
        assert!(refusals.lock().iter().all(|&count| count > 0));
        stage.read_back(8).await;
    });
}

#[test]
fn a_steady_writer_is_checkpointed_before_its_own_commits_can_get_it_refused() {
    // By their size alone, its commits would wait until they were 8 MiB.
    play(1, Config { memory_bytes: 480 << 20, ..config() }, async |stage| {
        let blob = "REPLACE INTO t(rowid, x) VALUES (1, randomblob(100000))";
        for _ in 0..100 {
            assert!(stage.unless_refused(NODE, begin("t", 0, &[CREATE, blob])).await.is_some());
            stage.sim.sleep(ROUND_TRIP).await;
        }
    });
}

#[test]
fn a_small_commit_waits_for_its_databases_checkpoint_when_others_take_memory_suddenly() {
    play(1, Config { memory_bytes: 1 << 30, ..config() }, async |stage| {
        let insert = async |bytes: usize| {
            let insert = format!("INSERT INTO t VALUES (randomblob({bytes}))");
            stage.unless_refused(NODE, begin("t", 0, &[CREATE, &insert])).await
        };
        assert!(insert(2 * MIB).await.is_some());
        stage.sim.sleep(seconds(2)).await;
        let ledger = stage.node(NODE).unwrap().memory().clone();
        let holder = |tenant: &str, database| {
            ledger.holder(&Account { tenant: tenant.parse().unwrap(), database: name(database) })
        };
        // Its tenant has other databases, and so is not spared as a small one.
        let _siblings = holder("t", 0).charge(Use::Databases, 40 * MIB);
        let mut taken = holder("other", 1).charge(Use::Writes, 0);
        while holder("t", OTHERS).check(Use::Writes, 0).is_ok() {
            taken.resize(taken.bytes() + MIB);
        }
        assert!(insert(100).await.is_some());
    });
}

#[test]
fn a_large_commit_has_its_tenants_other_databases_checkpointed() {
    let config = Config { memory_bytes: 1 << 30, cache_bytes: 1 << 30, ..config() };
    play_seeds(1, 1, config, async |stage| {
        let insert = |database, mib: usize| {
            let insert = format!("INSERT INTO t VALUES (zeroblob({}))", mib * MIB);
            stage.unless_refused(NODE, begin("t", database, &[CREATE, &insert]))
        };
        for database in 1..=20 {
            insert(database, 4).await.unwrap();
        }
        let end = stage.sim.now() + seconds(10);
        while insert(0, 12).await.is_none() {
            assert!(stage.sim.now() < end, "nothing makes room for it");
            stage.sim.sleep(seconds(1)).await;
        }
    });
}

#[test]
fn a_guests_kept_replies_are_not_charged_to_the_next_tenant_that_writes() {
    play(1, holding_replies(cramped()), async |stage| {
        let keyed = |key: usize| Request {
            idempotency_key: Some(key.to_string()),
            ..begin("guest", 0, &[CREATE, LARGE_REPLY])
        };
        for key in 0..8 {
            stage.unless_refused(NODE, keyed(key)).await.unwrap();
            let write = begin("calm", 0, &["INSERT INTO t VALUES (2)"]);
            stage.unless_refused(NODE, write).await.unwrap();
            stage.sim.sleep(seconds(2)).await;
        }
        let holdings = stage.node(NODE).unwrap().memory().holdings();
        let held = |tenant: &str| {
            let tenant = tenant.parse().unwrap();
            holdings.iter().find(|(account, _)| account.tenant == tenant).map_or(0, |it| it.1)
        };
        assert!(held("guest") > 2 * MIB && held("calm") < MIB / 2, "{holdings:?}");
    });
}

/// The replies are within the share of their first node, and far over that of the next.
#[test]
fn a_database_with_many_kept_replies_takes_writes_on_a_smaller_node() {
    play_seeds(1, 1, config(), async |stage| {
        for key in 0..100 {
            let request = begin("t", 0, &[CREATE, LARGE_REPLY]);
            let keyed = Request { idempotency_key: Some(key.to_string()), ..request };
            stage.request(NODE, keyed).await.unwrap();
        }
        stage.sim.sleep(seconds(10)).await;
        stage.crash(NODE);
        let smaller = Machine(1);
        stage.start_with(smaller, Config { memory_bytes: 256 << 20, ..cramped() });
        stage.sim.sleep(seconds(10)).await;
        assert_eq!(stage.count_rows(smaller, 0).await, "100");
        stage.sim.sleep(seconds(20)).await;
        let write = stage.unless_refused(smaller, begin("t", 0, &["INSERT INTO t VALUES (2)"]));
        assert!(write.await.is_some(), "the successor takes no write");
    });
}

const INHERITED: usize = 6;
const SMALLER: Machine = Machine(1);

impl Stage {
    /// Leaves a cramped node with a dead log that has more in it than its memory holds.
    async fn bequeath(&self, commits: usize, bytes: usize) {
        let insert = format!("INSERT INTO t VALUES (randomblob({bytes}))");
        for database in (0..INHERITED).cycle().take(commits * INHERITED) {
            self.request(NODE, begin("t", database, &[CREATE, &insert])).await.unwrap();
        }
        self.crash(NODE);
        self.start_with(SMALLER, cramped());
        self.until(|| self.node(SMALLER).is_some_and(|node| node.is_ready())).await;
    }
}

#[test]
fn a_successor_that_inherits_more_commits_than_its_memory_holds_refuses_no_read_or_write() {
    for (commits, bytes) in [(1, 2_000_000), (12, 200_000)] {
        play_seeds(1, 1, config(), move |stage| async move {
            stage.bequeath(commits, bytes).await;
            let read_and_write = async |database| {
                assert_eq!(stage.count_rows(SMALLER, database).await, commits.to_string());
                let write = begin("t", database, &["INSERT INTO t VALUES (1)"]);
                stage.unless_refused(SMALLER, write).await.expect("a write is not refused");
            };
            join_all((0..INHERITED).map(read_and_write)).await;
        });
    }
}

/// Every round changes rows in the pages of all earlier rounds, so a slice needs pages from those before it.
#[test]
fn commits_that_are_too_large_for_a_successor_or_a_sweep_are_replayed_in_slices() {
    const ROUNDS: usize = 8;
    let create = "CREATE TABLE IF NOT EXISTS t(n, x)";
    let insert = "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 1000) \
                  INSERT INTO t SELECT 10, randomblob(3000) FROM r";
    for is_swept in [false, true] {
        play_seeds(1, 1, config(), move |stage| async move {
            let no_layers = BucketFault::Hang(Requests::Under("layers/"));
            let _no_layers = stage.bucket.inject(Some(NODE), no_layers);
            let raise = |round: usize| Request {
                idempotency_key: Some(round.to_string()),
                ..begin("t", 0, &["UPDATE t SET n = n + 1 WHERE rowid % 50 = 0"])
            };
            for round in 0..ROUNDS {
                stage.request(NODE, begin("t", 0, &[create, insert])).await.unwrap();
                stage.request(NODE, raise(round)).await.unwrap();
            }
            stage.crash(NODE);
            stage.start_with(SMALLER, cramped());
            stage.until(|| stage.node(SMALLER).is_some_and(|node| node.is_ready())).await;
            if is_swept {
                stage.until_asleep(OTHERS).await;
            }
            stage.request(SMALLER, raise(0)).await.unwrap();
            let sliced = "node: a slice of commits that do not fit in memory was replayed";
            assert!(stage.sim.times_reached(sliced) >= 4);
            for pause in [0, 900] {
                stage.sim.sleep(seconds(pause)).await;
                let sum = begin("t", 0, &["SELECT sum(n) FROM t"]);
                let reply = stage.unless_refused(SMALLER, sum).await.unwrap();
                let sum = &reply["results"][0]["response"]["result"]["rows"][0][0]["value"];
                assert_eq!(*sum, (10_000 * ROUNDS + 20 * (1..=ROUNDS).sum::<usize>()).to_string());
            }
        });
    }
}

/// Each slice takes several round trips. See journal/bugs/replay_exceeds_small_node.md.
#[test]
#[should_panic(expected = "too late for P5")]
fn a_successor_replays_such_commits_in_time_on_a_bucket_of_half_a_second() {
    play_seeds(8, 1, config(), async |stage| {
        let _no_layers =
            stage.bucket.inject(Some(NODE), BucketFault::Hang(Requests::Under(layout::LAYERS)));
        let insert = "INSERT INTO t VALUES (randomblob(3000000))";
        for _ in 0..10 {
            stage.request(NODE, begin("t", 0, &[CREATE, insert])).await.unwrap();
        }
        stage.crash(NODE);
        stage.start_with(SMALLER, cramped());
        stage.until(|| stage.node(SMALLER).is_some_and(|node| node.is_ready())).await;
        stage.bucket.set_climate(Climate::steady(ROUND_TRIP * 5));
        let write = || stage.request(SMALLER, begin("t", 0, &["INSERT INTO t VALUES (1)"]));
        let written = async {
            while write().await.is_err() {
                stage.sim.sleep(ROUND_TRIP).await;
            }
        };
        assert!(stage.sim.within(seconds(20), written).await.is_some(), "too late for P5");
    });
}

#[test]
fn a_wake_that_finds_no_room_waits_for_it() {
    play_seeds(1, 1, cramped(), async |stage| {
        let fill = begin("t", 0, &[CREATE, "INSERT INTO t VALUES (randomblob(60000))"]);
        stage.unless_refused(NODE, fill).await.unwrap();
        stage.until_asleep(OTHERS).await;
        stage.until(|| stage.held_bytes(NODE, &Use::ALL) == 0).await;
        let ledger = stage.node(NODE).unwrap().memory().clone();
        let take = |database| {
            let account =
                Account { tenant: "t".parse().unwrap(), database: name(2 * OTHERS + database) };
            ledger.holder(&account).try_charge_again(Use::Databases, 4 << 10).ok()
        };
        let mut open = Vec::from_iter((0..).map_while(take));
        open.truncate(open.len() - 10);
        let make_room = async {
            stage.sim.sleep(seconds(3)).await;
            drop(open);
        };
        assert_eq!(join(stage.count_rows(NODE, 0), make_room).await.0, "1");
    });
}

/// Returns once the guest is refused for all that the database keeps.
async fn fill_with_a_guests_replies(stage: &Stage) {
    for key in 0.. {
        stage.sim.sleep(seconds(10)).await;
        let stash =
            begin("guest", 0, &[CREATE, "INSERT INTO t VALUES (1) RETURNING randomblob(15e6)"]);
        let stash = Request { idempotency_key: Some(key.to_string()), ..stash };
        let Err(refusal) = stage.request(NODE, stash).await else { continue };
        assert!(format!("{refusal:?}").contains("too many recent commits"), "{refusal:?}");
        return stage.sim.sleep(seconds(30)).await;
    }
}

async fn may_the_other_tenant_write(stage: &Stage) -> bool {
    stage.unless_refused(NODE, begin("calm", 0, &["INSERT INTO t VALUES (2)"])).await.is_some()
}

#[test]
fn a_guest_that_fills_a_database_with_replies_is_refused_and_its_other_tenant_is_not() {
    play_seeds(
        1,
        1,
        holding_replies(Config { memory_bytes: 8 << 30, ..config() }),
        async |stage| {
            fill_with_a_guests_replies(&stage).await;
            assert!(may_the_other_tenant_write(&stage).await, "refused for the guest's replies");
        },
    );
}

#[test]
fn a_guests_replies_are_not_held_against_the_tenant_that_wakes_their_database() {
    play_seeds(
        1,
        1,
        holding_replies(Config { memory_bytes: 8 << 30, ..config() }),
        async |stage| {
            fill_with_a_guests_replies(&stage).await;
            stage.until_asleep(OTHERS).await;
            assert!(may_the_other_tenant_write(&stage).await, "refused for the guest's replies");
            let stash = begin("guest", 0, &["INSERT INTO t VALUES (1) RETURNING randomblob(15e6)"]);
            let stash = Request { idempotency_key: Some("more".into()), ..stash };
            assert!(stage.unless_refused(NODE, stash).await.is_none(), "the guest may go on");
        },
    );
}

/// A known issue: nothing stored says whose a reply is.
#[test]
#[should_panic(expected = "refused for the guest's replies")]
fn nor_against_one_that_then_adds_many_of_its_own() {
    play_seeds(
        1,
        1,
        holding_replies(Config { memory_bytes: 8 << 30, ..config() }),
        async |stage| {
            fill_with_a_guests_replies(&stage).await;
            stage.until_asleep(OTHERS).await;
            let write = begin("calm", 0, &["INSERT INTO t VALUES (2) RETURNING randomblob(9e6)"]);
            let write = Request { idempotency_key: Some("own".into()), ..write };
            let reply = stage.unless_refused(NODE, write).await;
            assert!(reply.is_some(), "refused for the guest's replies");
        },
    );
}

#[test]
fn a_guests_queue_of_idle_transactions_keeps_no_other_tenant_from_writing() {
    play(1, config(), async |stage| {
        stage.unless_refused(NODE, begin("calm", 0, &[CREATE])).await.unwrap();
        let hold_the_turn = async |_| {
            for _ in 0..3 {
                stage.request(NODE, begin("guest", 0, &["BEGIN IMMEDIATE"])).await.ok();
            }
        };
        let write = async {
            stage.sim.sleep(seconds(1)).await;
            stage.request(NODE, begin("calm", 0, &["INSERT INTO t VALUES (2)"])).await.ok();
        };
        join(join_all((0..20).map(hold_the_turn)), write).await;
        assert!(stage.count_rows(NODE, 0).await == "1", "kept from the writer's turn");
    });
}

#[test]
fn a_database_whose_writes_are_refused_for_its_replies_can_still_be_read() {
    play(1, holding_replies(cramped()), async |stage| {
        let mut written = 0;
        let keyed = |key: usize| Request {
            idempotency_key: Some(key.to_string()),
            ..begin("t", 0, &[CREATE, LARGE_REPLY])
        };
        let first = stage.unless_refused(NODE, keyed(0)).await;
        while stage.unless_refused(NODE, keyed(written)).await.is_some() {
            written += 1;
            stage.sim.sleep(seconds(2)).await;
        }
        assert_eq!(stage.count_rows(NODE, 0).await, written.to_string());
        assert!(stage.unless_refused(NODE, begin("t", 1, &[CREATE, LARGE_REPLY])).await.is_some());

        stage.sim.sleep(seconds(300)).await;
        assert_eq!(stage.unless_refused(NODE, keyed(0)).await, first);
    });
}

#[test]
fn a_sleeper_that_has_kept_large_replies_can_be_read_if_one_without_them_can() {
    play(1, holding_replies(cramped()), async |stage| {
        let write = |key: usize| Request {
            idempotency_key: Some(key.to_string()),
            ..begin("t", 1, &[CREATE, LARGE_REPLY])
        };
        stage.unless_refused(NODE, begin("t", 0, &[CREATE])).await.unwrap();
        let index = "INSERT INTO f VALUES ('word')";
        let indexed = ["CREATE VIRTUAL TABLE f USING fts4", index, index];
        stage.unless_refused(NODE, begin("t", 1, &indexed)).await.unwrap();
        for key in 0..7 {
            stage.unless_refused(NODE, write(key)).await.unwrap();
            stage.sim.sleep(seconds(2)).await;
        }
        stage.until_asleep(OTHERS + 1).await;
        stage.sim.sleep(seconds(10)).await;

        let ledger = stage.node(NODE).unwrap().memory().clone();
        let take = |database| {
            let account = Account { tenant: "t".parse().unwrap(), database: name(database) };
            ledger.holder(&account).try_charge(Use::Writes, MIB / 16).ok()
        };
        let in_use = Vec::from_iter((0..).map_while(take));
        assert_eq!(stage.count_rows(NODE, 0).await, "0");
        let read = || begin("t", 1, &["SELECT count(*) FROM t"]);
        assert!(stage.unless_refused(NODE, read()).await.is_some(), "refused for its replies");

        // A repeat waits for the replies, and no checkpoint loses them, whether they were read or not.
        stage.until_asleep(OTHERS + 1).await;
        assert!(stage.unless_refused(NODE, read()).await.is_some());
        assert!(stage.unless_refused(NODE, write(0)).await.is_none());
        // Nor does a query commit whose key may be among them.
        let optimize = || begin("t", 1, &["SELECT optimize(f) FROM f LIMIT 1"]);
        assert!(stage.unless_refused(NODE, optimize()).await.is_none());
        drop(in_use);
        let optimized = stage.unless_refused(NODE, optimize()).await.unwrap();
        assert!(optimized.to_string().contains("Index optimized"), "{optimized}");
        stage.sim.sleep(seconds(2)).await;
        for _wake in 0..2 {
            for key in 0..8 {
                stage.unless_refused(NODE, write(key)).await.unwrap();
                stage.sim.sleep(seconds(2)).await;
            }
            assert_eq!(stage.count_rows(NODE, 1).await, "8");
            stage.until_asleep(OTHERS + 1).await;
        }
    });
}

fn hoard(key: usize) -> Request {
    Request { idempotency_key: Some(key.to_string()), ..begin("t", 1, &[CREATE, LARGE_REPLY]) }
}

impl Stage {
    /// Leaves database 1 with seven rows, awake without their replies, and room to read those.
    async fn wake_without_replies(&self, while_asleep: impl FnOnce()) {
        for key in 0..7 {
            self.unless_refused(NODE, hoard(key)).await.unwrap();
            self.sim.sleep(seconds(2)).await;
        }
        self.until_asleep(OTHERS + 1).await;
        self.sim.sleep(seconds(10)).await;
        while_asleep();
        let ledger = self.node(NODE).unwrap().memory().clone();
        let take = |database| {
            let account = Account { tenant: "t".parse().unwrap(), database: name(database) };
            ledger.holder(&account).try_charge(Use::Writes, MIB / 16).ok()
        };
        let _in_use = Vec::from_iter((0..).map_while(take));
        assert_eq!(self.count_rows(NODE, 1).await, "7");
    }
}

#[test]
fn the_refusal_of_a_query_takes_no_key_from_a_write_whose_reply_is_unread() {
    play(1, holding_replies(cramped()), async |stage| {
        stage.wake_without_replies(|| ()).await;
        stage.sim.sleep(seconds(1)).await;
        let begun = stage.unless_refused(NODE, begin("t", 1, &["BEGIN"])).await.unwrap();
        let query = |sql_text| sql("t", 1, &begun["baton"], &[sql_text]);
        stage.unless_refused(NODE, query("SELECT 1")).await.unwrap();
        let stale = Request { idempotency_key: hoard(0).idempotency_key, ..query("SELECT 2") };
        assert!(stage.request(NODE, stale).await.is_err());
        stage.unless_refused(NODE, hoard(0)).await.unwrap();
        assert_eq!(stage.count_rows(NODE, 1).await, "7");
    });
}

#[test]
fn a_database_whose_unread_replies_are_damaged_can_be_deleted() {
    play(1, holding_replies(cramped()), async |stage| {
        let damage_replies = || {
            for key in stage.bucket.keys(layout::LAYERS) {
                stage.bucket.tamper(&key, |mut bytes| {
                    bytes[200_000] ^= 1;
                    Some(bytes)
                });
            }
        };
        stage.wake_without_replies(damage_replies).await;
        stage.delete(OTHERS + 1).await.unwrap();
    });
}

#[test]
fn replies_that_expire_unread_do_not_keep_layers_from_being_merged() {
    for config in with_and_without_history(holding_replies(cramped())) {
        play(1, config, async |stage| {
            let pages = begin("t", 1, &["CREATE TABLE u AS SELECT randomblob(300000)"]);
            stage.unless_refused(NODE, pages).await.unwrap();
            stage.wake_without_replies(|| ()).await;
            let (requests_per_s, databases, prefix) = (None, None, "e".parse().unwrap());
            let quota = Quota { requests_per_s, databases, bytes: Some(10_000_000), prefix };
            let edit = Edit::SetQuota("t".parse().unwrap(), quota);
            let set = stage.call(NODE, async move |node| {
                node.edit_rules(&edit, Caller::ANY_WRITER, None, None).await
            });
            assert!(set.await.is_ok());
            stage.sim.sleep(seconds(640)).await;
            stage.until_asleep(OTHERS + 1).await;
            stage.sim.sleep(seconds(30)).await;
            stage.outlast_history().await;
            let layers = stage.bucket.keys(layout::LAYERS).into_iter();
            let stored_bytes: usize = layers.map(|key| stage.bucket.bytes(&key).len()).sum();
            assert!(stored_bytes < 500_000, "{stored_bytes}");
        });
    }
}

#[test]
fn the_idle_transactions_of_a_tenant_that_came_first_are_ended_for_those_that_come_later() {
    play(1, cramped(), async |stage| {
        let fill = ["BEGIN", CREATE, "INSERT INTO t VALUES (zeroblob(200000))"];
        let small = stage.unless_refused(NODE, begin("calm", 0, &["BEGIN", CREATE])).await.unwrap();
        let mut open = Vec::new();
        for (tenant, databases) in [("first", 100..200), ("second", 200..300)] {
            let leave_open = |database| stage.unless_refused(NODE, begin(tenant, database, &fill));
            open.push(join_all(databases.map(leave_open)).await);
            stage.sim.sleep(seconds(2)).await;
        }
        let mut ended = 0;
        for (database, reply) in (100..).zip(&open[0]) {
            let Some(reply) = reply else { continue };
            let select = sql("first", database, &reply["baton"], &["SELECT 1", "ROLLBACK"]);
            let error = &stage.unless_refused(NODE, select).await.unwrap()["results"][0]["error"];
            ended += usize::from(error["code"] == "TRANSACTION_LOST");
        }
        assert!((1..open[0].iter().flatten().count()).contains(&ended), "{ended}");
        let commit = sql("calm", 0, &small["baton"], &["COMMIT"]);
        assert_eq!(stage.unless_refused(NODE, commit).await.unwrap()["results"][0]["type"], "ok");
    });
}

#[test]
fn a_tenant_within_its_share_waits_while_many_that_came_first_give_memory_back() {
    play(1, Config { memory_bytes: 256 << 20, cache_bytes: 8 << 20, ..config() }, async |stage| {
        let blob = "REPLACE INTO t(rowid, x) VALUES (1, randomblob(300000))";
        let idles = ["BEGIN", CREATE, "INSERT INTO t VALUES (zeroblob(3000000))"];
        assert!(stage.unless_refused(NODE, begin("calm", 0, &[CREATE])).await.is_some());
        for n in 1..=10 {
            assert!(stage.unless_refused(NODE, begin(&format!("t{n}"), n, &idles)).await.is_some());
        }
        let ledger = stage.node(NODE).unwrap().memory().clone();
        let late = (100..140).map(|n| ledger.holder(&Account::own(&name(n))));
        let mut late = Vec::from_iter(late.map(|holder| holder.charge(Use::Requests, 0)));
        let grow = |charge: &mut Charge| charge.try_resize(charge.bytes() + (16 << 10)).ok();
        while late.iter_mut().filter_map(grow).count() > 0 {}
        let write = stage.unless_refused(NODE, begin("calm", 0, &[blob]));
        assert_eq!(write.await.expect("it is refused")["results"][0]["type"], "ok");
    });
}

#[test]
fn a_transfer_within_its_share_waits_for_memory_wherever_it_finds_the_node_full() {
    play_seeds(1, 1, config(), async |stage| {
        stage.write(0, ROW).await;
        let (node, file) = (stage.node(NODE).unwrap(), stage.export(0).await.unwrap());
        let hoarder = node.memory().holder(&Account::own(&name(OTHERS)));
        for step in 0..20 {
            let hoard = async || {
                if step > 0 {
                    stage.sim.sleep(ROUND_TRIP / 2 * step).await;
                }
                let _held = hoarder.charge(Use::Requests, hoarder.ledger_bytes() * 5 / 8);
                stage.sim.sleep(seconds(2)).await;
            };
            let [from, copy, twin] =
                [0, 1 + step, 100 + step].map(|it| Account::own(&name(it as usize)));
            let fork =
                async move |node: Node| node.fork(&from, &twin, Caller::ANY_WRITER, None).await;
            join(hoard(), stage.export(0)).await.1.unwrap();
            join(hoard(), stage.import(copy, "k", &file)).await.1.unwrap();
            join(hoard(), stage.call(NODE, fork)).await.1.unwrap();
        }
    });
}

#[test]
fn a_request_that_can_never_fit_is_refused_for_good_and_a_smaller_one_runs() {
    play(1, cramped(), async |stage| {
        let insert = |bytes: usize| {
            let insert = format!("INSERT INTO t VALUES (randomblob({bytes}))");
            let idempotency_key = Some(bytes.to_string());
            Request { idempotency_key, ..begin("t", 0, &[CREATE, &insert]) }
        };
        let mut served = 0;
        for bytes in (1..=16).map(|n| n * MIB / 2) {
            match stage.request(NODE, insert(bytes)).await {
                Ok(_) => served += 1,
                Err(Unanswered::Failed(Failure::BadRequest { code, .. })) => {
                    assert_eq!(code, Failure::TOO_LARGE_FOR_NODE);
                }
                Err(other) => panic!("{bytes}: {other:?}"),
            }
            stage.sim.sleep(seconds(5)).await;
        }
        assert!((4..16).contains(&served), "{served}");
        assert_eq!(stage.count_rows(NODE, 0).await, served.to_string());
    });
}

#[test]
fn so_is_one_whose_body_can_never_fit() {
    play(1, cramped(), async |stage| {
        let request = begin("t", 0, &vec!["SELECT 1"; 100_000]);
        let failure = stage.request(NODE, request).await.unwrap_err();
        assert!(
            !matches!(failure, Unanswered::Failed(Failure::Overloaded(_))),
            "it is told to try again"
        );
    });
}

#[test]
fn such_a_body_binds_its_key_and_ends_its_transaction_through_any_node() {
    play_seeds(2, 2, cramped(), async |stage| {
        for via in stage.running() {
            let ask = async |baton: &Value, statements: &[&str], key: &str| {
                let idempotency_key = Some(format!("{via:?}{key}"));
                let request = Request { idempotency_key, ..sql("t", 0, baton, statements) };
                match stage.request(via, request).await {
                    Ok(reply) => Ok(serde_json::from_slice::<Value>(&reply).unwrap()),
                    Err(Unanswered::Failed(Failure::BadRequest { code, .. })) => Err(code),
                    Err(other) => panic!("{other:?}"),
                }
            };
            let opened =
                ask(&Value::Null, &[CREATE, "BEGIN", "INSERT INTO t VALUES (1)"], "a").await;
            let baton = &opened.unwrap()["baton"];
            for _ in 0..2 {
                let refused = ask(baton, &vec!["SELECT 1"; 60_000], "b").await;
                assert_eq!(refused.unwrap_err(), Failure::TOO_LARGE_FOR_NODE);
            }
            assert!(ask(&Value::Null, &["SELECT 1"], "b").await.is_err(), "its key is free");
            let commit = ask(baton, &["COMMIT"], "c").await.unwrap();
            assert_eq!(commit["results"][0]["error"]["code"], "TRANSACTION_LOST");
            assert_eq!(stage.count_rows(via, 0).await, "0");
        }
    });
}

#[test]
fn a_node_with_too_many_databases_puts_the_idlest_to_sleep_and_refuses_none() {
    play(1, Config { sleep_after: Duration::MAX, ..cramped() }, async |stage| {
        stage.write(0, ROW).await;
        let epoch = || stage.audit.record(&name(0)).unwrap().epoch;
        let (first_epoch, fill) = (epoch(), "INSERT INTO t VALUES (randomblob(40000))");
        for database in 0..400 {
            let create = begin(&format!("t{database}"), database, &[CREATE, fill]);
            assert!(stage.unless_refused(NODE, create).await.is_some(), "{database}");
            stage.write(0, ROW).await;
        }
        let is_awake = |database| stage.audit.owner(&name(OTHERS + database)).is_some();
        assert!(!is_awake(0) && is_awake(399) && epoch() == first_epoch);
        assert_eq!(stage.count_rows(NODE, 0).await, "1");
    });
}

#[test]
fn sleeps_that_make_room_for_wakes_borrow_the_writes_that_peers_do_not_use() {
    let (sleep_after, bucket_writes_per_s) = (Duration::MAX, 60.0);
    let config = Config { sleep_after, bucket_writes_per_s, rebalance: false, ..cramped() };
    play_seeds(1, 3, config, async |stage| {
        let way_to = |database| stage.node(NODE).unwrap().way_to(&name(OTHERS + database));
        let at_home = (0..).filter(|&it| way_to(it).is_some_and(|[here, home]| here == home));
        let (per_s, fill) = (14, "INSERT INTO t VALUES (randomblob(10000))");
        let create = async |(number, database): (u32, usize)| {
            stage.sim.sleep(seconds(1) * number / per_s).await;
            let create = begin(&format!("t{database}"), database, &[CREATE, fill]);
            stage.unless_refused(NODE, create).await
        };
        let ends = join_all((0..60 * per_s).zip(at_home).map(create)).await;
        assert_eq!(ends.iter().filter(|end| end.is_none()).count(), 0);
    });
}

#[test]
fn checkpoints_on_a_crowded_node_leave_room_on_the_link_for_what_they_wait_for() {
    play_seeds(1, 1, Config { memory_bytes: 16 << 30, ..config() }, async |stage| {
        let node = stage.node(NODE).unwrap();
        let crowd = node.memory().holder(&Account::own(&name(0)));
        let reserve = |purpose| roost_memory::tuning::reserved_bytes(purpose, crowd.ledger_bytes());
        let reserved: usize =
            [Use::Requests, Use::Writes, Use::Checkpoints].map(reserve).iter().sum();
        let _held = crowd.charge(Use::Databases, crowd.ledger_bytes() / 20 * 19 - reserved);
        assert!(node.memory().is_crowded());
        stage.bucket.set_climate(Climate { link_bytes_per_s: 5e6, ..Climate::steady(ROUND_TRIP) });
        let write = async |database| {
            for _ in 0..12 {
                let write =
                    begin("t", database, &[CREATE, "INSERT INTO t VALUES (randomblob(6e5))"]);
                assert!(stage.unless_refused(NODE, write).await.is_some());
            }
        };
        join_all((0..8).map(&write)).await;
    });
}

#[test]
fn replies_to_requests_with_no_key_are_not_kept_and_nothing_is_once_all_sleep() {
    play(1, cramped(), async |stage| {
        for _ in 0..60 {
            assert!(
                stage.unless_refused(NODE, begin("t", 0, &[CREATE, LARGE_REPLY])).await.is_some()
            );
            stage.sim.sleep(seconds(4)).await;
        }
        stage.sim.sleep(seconds(40)).await;
        assert!(stage.held_bytes(NODE, &[Use::Writes]) < MIB);
        stage.until_asleep(OTHERS).await;
        stage.until(|| stage.held_bytes(NODE, &Use::ALL) == 0).await;
        assert_eq!(stage.count_rows(NODE, 0).await, "60");
    });
}

/// Sends a write with no key, whose reply from the owner is lost, and then has `meanwhile` happen.
async fn lose_the_reply(
    stage: &Stage,
    meanwhile: impl AsyncFnOnce(Machine, Machine),
) -> (Result<bytes::Bytes, Unanswered>, Machine) {
    stage.unless_refused(NODE, begin("t", 0, &[CREATE])).await.unwrap();
    let owner = stage.owner(OTHERS);
    let via = stage.all_but(owner)[0];
    let interfere = async {
        stage.sim.sleep(ROUND_TRIP / 4).await;
        let cut = stage.network.split(&[owner], &stage.all_but(owner), Cut::Silent);
        stage.sim.sleep(ROUND_TRIP * 5).await;
        assert_eq!(stage.count_rows(owner, 0).await, "1");
        meanwhile(owner, via).await;
        cut
    };
    (join(stage.request(via, begin("t", 0, &[LARGE_REPLY])), interfere).await.0, via)
}

#[test]
fn a_retry_with_no_key_gets_its_large_reply_from_the_successor() {
    play(3, config(), async |stage| {
        let (answer, via) = lose_the_reply(&stage, async |owner, _| stage.crash(owner)).await;
        assert!(answer.unwrap().len() > 300_000);
        assert_eq!(stage.count_rows(via, 0).await, "1");
    });
}

#[test]
fn a_node_that_was_frozen_with_its_clock_cannot_apply_a_write_again_after_its_reply_has_gone() {
    play(3, config(), async |stage| {
        let freeze_and_fail_over = async |owner, via| {
            let host = stage.host(via).unwrap();
            let _frozen = (host.freeze(None), host.stop_clock());
            stage.crash(owner);
            let third = stage.all_but(via)[0];
            assert_eq!(stage.count_rows(third, 0).await, "1");
            stage.sim.sleep(seconds(40)).await;
        };
        let (answer, via) = lose_the_reply(&stage, freeze_and_fail_over).await;
        assert!(matches!(answer, Err(Unanswered::Failed(Failure::OutcomeUnknown(_)))));
        assert_eq!(stage.count_rows(via, 0).await, "1");
    });
}
