//! Copies of one request, which come late, under another key, or in a crowd.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use futures::stream;
use roost_format::{DatabaseName, Point, Quota, TxId, keys};
use roost_layout as layout;
use roost_memory::Use;
use roost_node::{
    Account, Admitted, Caller, Config, Edit, Failure, KeyStamp, Node, Particulars, Request,
    Retention, Signer,
};
use roost_protocol::scheduler::tuning::cpu::RUNNING_PER_DATABASE;
use roost_sim::Unanswered;
use roost_sim::check::Moment;
use roost_sim::world::{BucketFault, Machine};
use serde_json::{Value, json};

use crate::damage::{FLIP_FIRST, replace_the_node};
use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, forgetful, name, pipeline, play, play_seeds, seconds, sleepy,
};
use crate::upgrade::of_format_4;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS t(x)";
const INSERT: &str = "INSERT INTO t VALUES (1)";
/// Once another has followed, it has no layer that a fork could share.
const FIRST_COMMIT: Option<Point> = Some(Point::TxId(TxId(1)));
const KEY_REUSED: &str = "IDEMPOTENCY_KEY_REUSED";
pub const NEW: &Value = &Value::Null;

/// Each step runs only if the one before it succeeded. A new stream is closed unless it begins a transaction.
pub fn batch(key: Option<&str>, baton: &Value, statements: &[&str]) -> Request {
    let step = |(index, sql): (usize, &&str)| {
        let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
        json!({"stmt": {"sql": sql}, "condition": condition})
    };
    let steps = Vec::from_iter(statements.iter().enumerate().map(step));
    let mut requests = vec![json!({"type": "batch", "batch": {"steps": steps}})];
    let stays_open = ["BEGIN", "SAVEPOINT"].iter().any(|word| statements[0].starts_with(word));
    requests.extend((!stays_open).then(|| json!({"type": "close"})));
    let body = json!({"baton": baton, "requests": requests}).to_string();
    Request {
        idempotency_key: key.map(String::from),
        caller: by_connection(1),
        ..pipeline(0, body)
    }
}

pub fn by_connection(number: u32) -> Caller {
    let particulars = Particulars { connection: number.try_into().ok(), ..Particulars::default() };
    Caller { particulars, ..Caller::ANY_WRITER }
}

fn account(database: usize) -> Account {
    Account::own(&name(database))
}

/// The code of a refusal or of the first step that failed, or else "ok".
pub fn told(answer: &Result<Value, Failure>) -> &str {
    match answer {
        Ok(reply) => {
            let errors = reply["results"][0]["response"]["result"]["step_errors"].as_array();
            errors.into_iter().flatten().find_map(|error| error["code"].as_str()).unwrap_or("ok")
        }
        Err(Failure::BadRequest { code, .. }) => code,
        Err(other) => panic!("{other:?}"),
    }
}

impl Stage {
    pub async fn ask<T: Send + 'static, F>(
        &self,
        request: impl FnOnce(Node) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        self.call(self.running()[0], request).await.map_err(|unanswered| match unanswered {
            Unanswered::Failed(failure) => failure,
            other => panic!("{other:?}"),
        })
    }

    pub async fn send(&self, request: &Request) -> Result<Value, Failure> {
        let request = request.clone();
        let reply = self.ask(async move |node| node.request(request).await).await?;
        Ok(serde_json::from_slice(&reply).unwrap())
    }

    pub async fn must(&self, statements: &[&str]) -> Value {
        let answer = self.send(&batch(None, NEW, statements)).await;
        assert_eq!(told(&answer), "ok");
        answer.unwrap()
    }

    pub async fn rows(&self) -> Value {
        let reply = self.must(&["SELECT count(*) FROM t"]).await;
        reply["results"][0]["response"]["result"]["step_results"][0]["rows"][0][0]["value"].clone()
    }

    pub async fn txid(&self) -> u64 {
        let found = self.ask(async |node| node.describe(&account(0)).await).await;
        found.unwrap().unwrap().txid.0
    }

    async fn begin_insert(&self) -> Value {
        self.must(&["BEGIN", INSERT]).await["baton"].take()
    }

    pub async fn allow_bytes(&self, bytes: u64) {
        let (requests_per_s, databases, prefix) = (None, None, "e".parse().unwrap());
        let quota = Quota { requests_per_s, databases, bytes: Some(bytes), prefix };
        let edit = Edit::SetQuota("acme".parse().unwrap(), quota);
        let set = self.call(self.running()[0], async move |node| {
            node.edit_rules(&edit, Caller::ANY_WRITER, None, None).await
        });
        assert!(set.await.is_ok());
    }

    fn stored_bytes(&self) -> usize {
        self.bucket.keys("").iter().map(|key| self.bucket.bytes(key).len()).sum()
    }

    pub async fn replace_the_owner(&self, database: usize) {
        // It has none for a moment while it is handed over.
        self.until(|| self.audit.owner(&name(database)).is_some()).await;
        self.crash(self.owner(database));
        self.until(|| self.has_settled()).await;
    }

    async fn fork_once(&self, from: usize, to: usize) -> Result<Value, Failure> {
        self.fork_once_at(from, None, to).await
    }

    async fn fork_once_at(
        &self,
        from: usize,
        point: Option<Point>,
        to: usize,
    ) -> Result<Value, Failure> {
        let fork = async move |node: Node| {
            node.fork_at((&account(from), point), &account(to), Caller::ANY_WRITER, Some("k")).await
        };
        self.ask(fork).await.map(|()| Value::Null)
    }
}

#[test]
fn no_copy_of_a_batch_that_failed_before_its_write_applies() {
    play(3, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let request = batch(Some("k"), NEW, &["SELECT * FROM settings", INSERT]);
        let first = stage.send(&request).await;
        assert_eq!(told(&first), "SQLITE_ERROR");
        stage.must(&["CREATE TABLE settings(x)"]).await;
        stage.replace_the_owner(0).await;
        assert_eq!(stage.send(&request).await, first);
        assert_eq!(stage.rows().await, "0");
    });
}

#[test]
fn no_copy_of_a_write_or_an_import_that_a_quota_refused_applies() {
    play(3, config(), async |stage| {
        stage.allow_bytes(100_000).await;
        stage.must(&[CREATE]).await;
        let mut stock = rusqlite::Connection::open_in_memory().unwrap();
        stock.execute_batch("CREATE TABLE t AS SELECT zeroblob(200000) AS x").unwrap();
        let file = Bytes::from(stock.serialize(rusqlite::MAIN_DB).unwrap().to_vec());
        let write = batch(Some("write"), NEW, &["INSERT INTO t VALUES (zeroblob(200000))"]);
        let both_are_refused = async || {
            let file = stream::iter([Ok::<_, Failure>(file.clone())]);
            let import = async |node: Node| {
                node.import(&account(0), Caller::ANY_WRITER, Some("import"), file).await
            };
            let imported = stage.ask(import).await.map(|()| Value::Null);
            assert_eq!(told(&imported), Failure::STORAGE_QUOTA);
            assert_eq!(told(&stage.send(&write).await), Failure::STORAGE_QUOTA);
        };
        both_are_refused().await;
        stage.allow_bytes(10_000_000).await;
        stage.replace_the_owner(0).await;
        both_are_refused().await;
        assert_eq!(stage.rows().await, "0");
        // An erased reply would say that its request was executed.
        stage
            .ask(async |node| node.delete(&account(0), Caller::ANY_WRITER, None).await)
            .await
            .unwrap();
        both_are_refused().await;
    });
}

#[test]
fn a_transaction_whose_commit_was_refused_can_be_rolled_back() {
    play(1, config(), async |stage| {
        stage.allow_bytes(100_000).await;
        stage.must(&[CREATE]).await;
        let begun = stage.must(&["BEGIN", "INSERT INTO t VALUES (zeroblob(200000))"]).await;
        let end = async |key, sql| stage.send(&batch(Some(key), &begun["baton"], &[sql])).await;
        assert_eq!(told(&end("a", "COMMIT").await), Failure::STORAGE_QUOTA);
        assert_eq!(told(&end("b", "ROLLBACK").await), "ok");
    });
}

#[test]
fn no_copy_of_a_refused_fork_applies() {
    play(3, config(), async |stage| {
        stage.write(0, ROW).await;
        stage.write(1, ROW).await;
        let both_are_refused = async || {
            assert_eq!(told(&stage.fork_once(0, 1).await), Failure::DATABASE_EXISTS);
            assert_eq!(told(&stage.fork_once(2, 3).await), Failure::NO_SUCH_DATABASE);
        };
        both_are_refused().await;
        stage
            .ask(async |node| node.delete(&account(1), Caller::ANY_WRITER, None).await)
            .await
            .unwrap();
        stage.write(2, ROW).await;
        stage.replace_the_owner(3).await;
        both_are_refused().await;
        for target in [1, 3] {
            let found = stage.ask(async move |node| node.describe(&account(target)).await).await;
            assert!(found.unwrap().is_none());
        }
    });
}

#[test]
fn nor_does_one_that_is_still_writing_its_layers_when_the_refusal_expires() {
    copy_a_fork_past_its_refusal(config(), FIRST_COMMIT);
    copy_a_fork_past_its_refusal(of_format_4(config()), FIRST_COMMIT);
}

fn copy_a_fork_past_its_refusal(config: Config, point: Option<Point>) {
    play(1, Config { slice_bytes: 16 << 10, ..config }, move |stage| async move {
        stage.must(&["CREATE TABLE t AS SELECT randomblob(3000000)"]).await;
        if point.is_some() {
            stage.must(&[INSERT]).await;
        }
        stage.export(0).await.unwrap();
        let meanwhile = async {
            let layers = || stage.bucket.keys(layout::LAYERS).len();
            let before = layers();
            stage.until(|| layers() > before).await;
            // Two layers get through in each round.
            for round in 0..42 {
                let stall = stage.bucket.inject(None, BucketFault::StallUnder(layout::LAYERS));
                let pause = stage.sim.sleep(seconds(16));
                if round == 0 {
                    stage.run(1, &[CREATE]).await;
                    assert_eq!(
                        told(&stage.fork_once_at(0, point, 1).await),
                        Failure::DATABASE_EXISTS
                    );
                    // Records expire only once a checkpoint has packed them.
                    stage.export(1).await.unwrap();
                }
                pause.await;
                drop(stall);
                let (wanted, by) = (layers() + 2, stage.sim.now() + seconds(3));
                while layers() < wanted && stage.sim.now() < by {
                    stage.sim.sleep(ROUND_TRIP / 10).await;
                }
            }
            let delete =
                async |node: Node| node.delete(&account(1), Caller::ANY_WRITER, None).await;
            stage.ask(delete).await.unwrap();
        };
        let (slow, ()) = join(stage.fork_once_at(0, point, 1), meanwhile).await;
        assert_eq!(told(&slow), Failure::DATABASE_EXISTS);
    });
}

#[test]
fn nor_does_such_a_copy_of_an_import_erase_a_later_write() {
    play(2, Config { slice_bytes: 16 << 10, ..config() }, async |stage| {
        stage.allow_bytes(100_000).await;
        stage.must(&[CREATE]).await;
        let mut stock = rusqlite::Connection::open_in_memory().unwrap();
        stock.execute_batch("CREATE TABLE t AS SELECT randomblob(3000000) AS x").unwrap();
        let file = Bytes::from(stock.serialize(rusqlite::MAIN_DB).unwrap().to_vec());
        let import_via = |node| {
            let file = stream::iter([Ok::<_, Failure>(file.clone())]);
            stage.call(node, async |node: Node| {
                node.import(&account(0), Caller::ANY_WRITER, Some("k"), file).await
            })
        };
        let owner = stage.owner(0);
        let slow = stage.running().into_iter().find(|&it| it != owner).unwrap();
        let layers = || stage.bucket.keys(layout::LAYERS).len();
        let meanwhile = async {
            for round in 0..42 {
                let stall =
                    stage.bucket.inject(Some(slow), BucketFault::StallUnder(layout::LAYERS));
                let pause = stage.sim.sleep(seconds(16));
                if round == 0 {
                    stage.sim.sleep(seconds(2)).await;
                    let refusal = format!("{:?}", import_via(owner).await);
                    assert!(refusal.contains(Failure::STORAGE_QUOTA), "{refusal}");
                    stage.allow_bytes(100_000_000).await;
                    stage.must(&[INSERT, INSERT]).await;
                    // Records expire only once a checkpoint has packed them.
                    stage
                        .call(owner, async |node| node.export(&account(0)).await.map(drop))
                        .await
                        .unwrap();
                }
                pause.await;
                drop(stall);
                let (wanted, by) = (layers() + 2, stage.sim.now() + seconds(3));
                while layers() < wanted && stage.sim.now() < by {
                    stage.sim.sleep(ROUND_TRIP / 10).await;
                }
            }
        };
        let ending = format!("{:?}", join(import_via(slow), meanwhile).await.0);
        assert_eq!(stage.rows().await, "2", "{ending}");
        assert!(ending.contains(Failure::STORAGE_QUOTA), "{ending}");
    });
}

#[test]
fn a_transaction_that_committed_is_not_called_lost_under_any_key_or_baton() {
    for keys in [[Some("a"), Some("b")], [None, Some("b")], [Some("a"), None]] {
        play(2, config(), move |stage| async move {
            stage.must(&[CREATE]).await;
            let earlier = stage.must(&["BEGIN"]).await["baton"].take();
            let baton =
                stage.send(&batch(None, &earlier, &["BEGIN"])).await.unwrap()["baton"].take();
            let commit = keys.map(|key| batch(key, &baton, &[INSERT, "COMMIT"]));
            let first = stage.send(&commit[0]).await;
            let lost = stage.begin_insert().await;
            stage.replace_the_owner(0).await;
            assert_eq!(stage.send(&commit[1]).await, first);
            for baton in [&earlier, &baton] {
                let other = stage.send(&batch(Some("c"), baton, &["COMMIT"])).await;
                assert_eq!(told(&other), "BATON_REUSED");
            }
            let lost = stage.send(&batch(Some("d"), &lost, &["COMMIT"])).await;
            assert_eq!((told(&lost), stage.rows().await), ("TRANSACTION_LOST", json!("1")));
        });
    }
}

#[test]
fn a_commit_that_outlives_its_record_is_not_called_lost() {
    play(1, Config { sleep_after: seconds(3600), ..config() }, async |stage| {
        stage.must(&[CREATE]).await;
        let commit = batch(Some("k"), &stage.begin_insert().await, &["COMMIT"]);
        let first = stage.send(&commit).await;
        // Only records that have been checkpointed expire.
        stage.ask(async |node| node.export(&account(0)).await.map(drop)).await.unwrap();
        stage.sim.sleep(seconds(600)).await;
        assert_eq!(stage.send(&commit).await, first);
        let lost = batch(None, &stage.begin_insert().await, &["COMMIT"]);
        stage.sim.sleep(seconds(60)).await;
        assert_eq!(told(&stage.send(&commit).await), "BATON_EXPIRED");
        assert_eq!(told(&stage.send(&lost).await), "TRANSACTION_LOST");
    });
}

#[test]
fn a_node_that_cannot_look_for_an_earlier_copy_speaks_only_of_this_one() {
    play(1, config(), async |stage| {
        let write = batch(Some("k"), NEW, &[CREATE, INSERT]);
        stage.send(&write).await.unwrap();
        let _stall = stage.bucket.inject(None, BucketFault::Stall);
        stage.sim.sleep(seconds(5)).await;
        let refusal = stage.send(&write).await.unwrap_err().to_string();
        assert!(refusal.contains("This copy of the request was not executed"), "{refusal}");
    });
}

#[test]
fn a_keyed_write_runs_on_when_its_client_hangs_up_on_the_owner() {
    play(1, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let baton = stage.begin_insert().await;
        for key in [Some("k"), None] {
            let waits_for_the_turn = batch(key, NEW, &[INSERT]);
            assert!(stage.sim.within(ROUND_TRIP, stage.send(&waits_for_the_turn)).await.is_none());
        }
        stage.send(&batch(None, &baton, &["ROLLBACK"])).await.unwrap();
        stage.sim.sleep(seconds(1)).await;
        assert_eq!(stage.rows().await, "1");
    });
}

#[test]
fn a_repeated_begin_passes_the_writers_that_wait_for_it_and_has_its_idle_time_anew() {
    play(1, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let begin = batch(Some("k"), NEW, &["BEGIN IMMEDIATE"]);
        let lost_reply = stage.send(&begin).await;
        let write = batch(None, NEW, &[INSERT]);
        let crowd = join_all((0..2 * RUNNING_PER_DATABASE).map(|_| stage.send(&write)));
        let transaction = async {
            stage.sim.sleep(seconds(4)).await;
            let begun = stage.sim.within(seconds(1) / 2, stage.send(&begin)).await;
            assert_eq!(begun.as_ref(), Some(&lost_reply));
            let step = batch(Some("i"), &lost_reply.as_ref().unwrap()["baton"], &["SAVEPOINT s"]);
            let mut stepped = Value::Null;
            for _copy in 0..2 {
                stage.sim.sleep(seconds(3)).await;
                stepped = stage.send(&step).await.unwrap();
            }
            stage.sim.sleep(seconds(3)).await;
            let commit = batch(None, &stepped["baton"], &[INSERT, "COMMIT"]);
            assert_eq!(told(&stage.send(&commit).await), "ok");
        };
        join(crowd, transaction).await;
    });
}

#[test]
fn a_repeat_keeps_its_place_in_the_queue_for_the_writers_turn() {
    const WRITERS: usize = 20;
    for key in [Some("k"), None] {
        play(2, config(), move |stage| async move {
            stage.must(&[CREATE]).await;
            // Together they keep the queue 6 s long, for 30 s.
            let patient = async |_| {
                for _ in 0..5 {
                    let baton = stage.begin_insert().await;
                    stage.sim.sleep(Duration::from_millis(300)).await;
                    stage.send(&batch(None, &baton, &["ROLLBACK"])).await.unwrap();
                }
            };
            let impatient = async {
                stage.sim.sleep(seconds(1)).await;
                let begin = batch(key, NEW, &["BEGIN IMMEDIATE"]);
                for _attempt in 0..5 {
                    if let Some(begun) = stage.sim.within(seconds(2), stage.send(&begin)).await {
                        let commit = batch(None, &begun.unwrap()["baton"], &[INSERT, "COMMIT"]);
                        return assert_eq!(told(&stage.send(&commit).await), "ok");
                    }
                }
                panic!("it went to the back each time");
            };
            join(join_all((0..WRITERS).map(&patient)), impatient).await;
        });
    }
}

#[test]
fn a_late_copy_of_the_begin_of_a_committed_transaction_holds_up_no_writer() {
    play(1, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let begin = batch(Some("k"), NEW, &["BEGIN IMMEDIATE"]);
        // One that did not commit may be begun again under the same key.
        for end in ["ROLLBACK", "COMMIT"] {
            let baton = stage.send(&begin).await.unwrap()["baton"].take();
            assert_eq!(told(&stage.send(&batch(None, &baton, &[INSERT, end])).await), "ok");
        }
        let _unheard = stage.send(&begin).await;
        let (_, time) = stage.timed(stage.must(&[INSERT])).await;
        assert!(time < seconds(1), "{time:?}");
    });
}

#[test]
fn the_record_of_a_refusal_overtakes_no_open_transaction() {
    play(3, config(), async |stage| {
        stage.must(&[CREATE]).await;
        stage.write(1, ROW).await;
        for begin in ["SELECT * FROM t", INSERT] {
            let baton = stage.must(&["BEGIN", begin]).await["baton"].take();
            let fork = async move |node: Node| {
                node.fork(&account(1), &account(0), Caller::ANY_WRITER, Some(begin)).await
            };
            assert!(stage.ask(fork).await.is_err());
            assert_eq!(told(&stage.send(&batch(None, &baton, &[INSERT, "COMMIT"])).await), "ok");
        }
        stage.replace_the_owner(0).await;
        assert_eq!(stage.rows().await, "3");
    });
}

#[test]
fn a_crowd_of_repeats_is_charged_before_their_reply_is_unpacked_off_the_request_threads() {
    play(1, Config { memory_bytes: 256 << 20, cache_bytes: 8 << 20, ..config() }, async |stage| {
        stage.must(&[CREATE]).await;
        let (node, write) = (Machine(0), batch(Some("k"), NEW, &[INSERT, "SELECT zeroblob(2e6)"]));
        let repeat = || async { stage.request(node, write.clone()).await.map(|reply| reply.len()) };
        let slow_bucket = async {
            let _stall = stage.bucket.inject(None, BucketFault::Stall);
            stage.sim.sleep(Duration::from_millis(900)).await;
            let node = stage.node(node).unwrap();
            let (held, all) =
                (node.memory().held_bytes(Use::Requests), node.memory().capacity_bytes());
            assert!(held < all, "{held} of {all}");
        };
        let (lengths, ()) = join(join_all((0..100).map(|_| repeat())), slow_bucket).await;
        assert!(
            lengths.iter().all(|length| *length == lengths[0] && length.is_ok()),
            "{lengths:?}"
        );
        assert_eq!(stage.rows().await, "1");
    });
}

fn with_history_and_without(config: Config, retain: Retention) -> [Config; 2] {
    [Config { retain, ..config.clone() }, forgetful(config)]
}

#[test]
fn large_replies_do_not_stay_in_the_bucket_under_a_quota() {
    for config in with_history_and_without(sleepy(), Retention::DEFAULT) {
        play(1, config, async |stage| {
            stage.allow_bytes(100_000).await;
            let stash =
                batch(Some("k"), NEW, &["SELECT randomblob(500000)", "DELETE FROM missing"]);
            let first = stage.send(&stash).await;
            stage.sim.sleep(seconds(590)).await;
            assert!(stage.send(&stash).await == first);
            stage.until_asleep(0).await;
            stage.until(|| stage.bucket.keys(layout::LAYERS).is_empty()).await;
            assert!(layout::unpadded_length(&stage.bucket.bytes(&keys::database(&name(0)))) < 1000);
        });
    }
}

#[test]
fn expired_replies_do_not_stay_beside_pages_or_in_the_record_of_no_database() {
    for config in with_history_and_without(sleepy(), Retention(seconds(60))) {
        for (bytes, write) in
            [(100_000, "DELETE FROM missing"), (2_000_000, "DELETE FROM t WHERE 0")]
        {
            play(1, config.clone(), move |stage| async move {
                stage.allow_bytes(1_000_000).await;
                let rows_bytes = if write.contains("missing") { 0 } else { 120_000 };
                if rows_bytes > 0 {
                    stage.must(&[CREATE, "INSERT INTO t VALUES (randomblob(120000))"]).await;
                }
                let stash = batch(Some("k"), NEW, &[&format!("SELECT randomblob({bytes})"), write]);
                stage.send(&stash).await.unwrap();
                // It makes a checkpoint, if there is a database.
                let _ = stage.ask(async |node| node.export(&account(0)).await.map(drop)).await;
                stage.sim.sleep(seconds(590)).await;
                stage.until_asleep(0).await;
                let stored_bytes = || -> usize {
                    let layers = stage.bucket.keys(layout::LAYERS).into_iter();
                    layers.map(|key| stage.bucket.bytes(&key).len()).sum::<usize>()
                        + layout::unpadded_length(&stage.bucket.bytes(&keys::database(&name(0))))
                };
                stage.until(|| stored_bytes() < 2 * rows_bytes + 1000).await;
            });
        }
    }
}

#[test]
fn large_replies_do_not_stay_under_a_quota_when_their_owner_dies() {
    for config in with_history_and_without(sleepy(), Retention::DEFAULT) {
        play(3, config, async |stage| {
            stage.allow_bytes(100_000).await;
            let stash =
                batch(Some("k"), NEW, &["SELECT randomblob(500000)", "DELETE FROM missing"]);
            stage.send(&stash).await.unwrap();
            stage.replace_the_owner(0).await;
            stage.sim.sleep(seconds(900)).await;
            let keys = stage.bucket.keys("").into_iter();
            let stored_bytes: usize = keys.map(|key| stage.bucket.bytes(&key).len()).sum();
            assert!(stored_bytes < 400_000, "expired replies are still in the bucket");
        });
    }
}

#[test]
fn checkpointed_replies_do_not_stay_under_a_quota_when_one_owner_after_another_dies() {
    for config in with_history_and_without(sleepy(), Retention(seconds(60))) {
        play(3, config, async |stage| {
            stage.allow_bytes(100_000).await;
            stage.must(&[CREATE]).await;
            let stash =
                batch(Some("k"), NEW, &["SELECT randomblob(500000)", "DELETE FROM missing"]);
            stage.send(&stash).await.unwrap();
            stage.export(0).await.unwrap();
            for _owner in 0..2 {
                stage.sim.sleep(seconds(200)).await;
                stage.replace_the_owner(0).await;
            }
            stage.sim.sleep(seconds(900)).await;
            assert_eq!(stage.bucket.keys(layout::LAYERS), [""; 0]);
        });
    }
}

#[test]
fn expired_replies_do_not_stay_beside_more_pages_than_a_release_may_merge() {
    for config in with_history_and_without(
        Config { memory_bytes: 4 << 30, ..sleepy() },
        Retention(seconds(60)),
    ) {
        play_seeds(1, 1, config, async |stage| {
            stage.allow_bytes(20_000_000).await;
            let fill = "INSERT INTO t VALUES (randomblob(9e6))";
            let stash = [CREATE, fill, "SELECT randomblob(9e6), randomblob(9e6)"];
            stage.send(&batch(Some("k"), NEW, &stash)).await.unwrap();
            stage.sim.sleep(seconds(630)).await;
            stage.until_asleep(0).await;
            stage.sim.sleep(seconds(30)).await;
            let layers = stage.bucket.keys(layout::LAYERS).into_iter();
            let stored_bytes: usize = layers.map(|key| stage.bucket.bytes(&key).len()).sum();
            assert!(stored_bytes < 10_000_000, "{stored_bytes}");
        });
    }
}

#[test]
fn expired_replies_do_not_stay_in_a_layer_that_is_mostly_live_pages() {
    let_a_reply_expire_beside_pages(1_000_000);
}

/// See journal/bugs/replies_escape_quota.md.
#[test]
#[should_panic(expected = "the expired reply stays")]
fn nor_beside_pages_of_ten_times_their_size() {
    let_a_reply_expire_beside_pages(400_000);
}

fn let_a_reply_expire_beside_pages(reply_bytes: usize) {
    for config in with_history_and_without(sleepy(), Retention(seconds(60))) {
        play(1, config, move |stage| async move {
            stage.allow_bytes(20_000_000).await;
            let stash = [
                CREATE,
                "INSERT INTO t VALUES (randomblob(4e6))",
                &format!("SELECT randomblob({reply_bytes})"),
            ];
            stage.send(&batch(Some("k"), NEW, &stash)).await.unwrap();
            stage.export(0).await.unwrap();
            stage.sim.sleep(seconds(700)).await;
            let layers = stage.bucket.keys(layout::LAYERS).into_iter();
            let stored_bytes: usize = layers.map(|key| stage.bucket.bytes(&key).len()).sum();
            assert!(
                stored_bytes < 4_000_000 + reply_bytes / 2,
                "the expired reply stays: {stored_bytes}"
            );
        });
    }
}

#[test]
fn expired_replies_do_not_stay_beside_more_pages_than_a_checkpoint_may_merge() {
    for config in with_history_and_without(
        Config { memory_bytes: 8 << 30, ..sleepy() },
        Retention(seconds(60)),
    ) {
        play_seeds(1, 1, config, async |stage| {
            stage.allow_bytes(200_000_000).await;
            let fill = "INSERT INTO t VALUES (randomblob(9e6))";
            let stash = [CREATE, fill, fill, fill, fill, "SELECT randomblob(9e6)"];
            for keys in [&["k", "l"][..], &["m"], &["n"]] {
                for key in keys {
                    stage.send(&batch(Some(key), NEW, &stash)).await.unwrap();
                }
                stage.sim.sleep(seconds(20)).await;
            }
            let layers = stage.audit.record(&name(0)).unwrap().layers;
            assert!(layers.iter().any(|layer| layer.parts().count() > 20), "{layers:?}");
            stage.sim.sleep(seconds(700)).await;
            assert!(stage.stored_bytes() < 150_000_000, "{}", stage.stored_bytes());
        });
    }
}

/// Memory is short from before a database's replies expire, for so many seconds.
async fn expire_replies_while_memory_is_short(stage: &Stage, short_s: u32) {
    stage.allow_bytes(20_000_000).await;
    let fill = "INSERT INTO t VALUES (randomblob(9e6))";
    let stash = [CREATE, fill, "SELECT randomblob(9e6), randomblob(9e6)"];
    stage.send(&batch(Some("k"), NEW, &stash)).await.unwrap();
    stage.sim.sleep(seconds(500)).await;
    let memory = stage.node(stage.running()[0]).unwrap().memory().clone();
    let holder = memory.holder(&Account::own(&name(0)));
    let take = || holder.try_charge(Use::Checkpoints, 1 << 20).ok();
    let mut in_use = Vec::new();
    for _ in 0..short_s * 10 {
        in_use.extend(std::iter::from_fn(take));
        // Enough for a checkpoint, and not for the merge.
        in_use.truncate(in_use.len() - 6);
        stage.sim.sleep(seconds(1) / 10).await;
    }
}

#[test]
fn expired_replies_do_not_stay_although_memory_was_short_when_they_expired() {
    for config in with_history_and_without(
        Config { memory_bytes: 4 << 30, ..sleepy() },
        Retention(seconds(60)),
    ) {
        play_seeds(1, 1, config, async |stage| {
            expire_replies_while_memory_is_short(&stage, 200).await;
            stage.sim.sleep(seconds(900)).await;
            assert!(stage.stored_bytes() < 15_000_000, "expired replies are still in the bucket");
        });
    }
}

#[test]
fn a_database_that_cannot_shed_its_replies_is_woken_ever_less_often() {
    play_seeds(1, 1, Config { memory_bytes: 4 << 30, ..sleepy() }, async |stage| {
        expire_replies_while_memory_is_short(&stage, 2400).await;
        assert!(stage.stored_bytes() > 15_000_000);
        let (record, searches) =
            (stage.audit.record(&name(0)), stage.bucket.keys(layout::SEARCHES));
        let epoch = record.unwrap().epoch;
        assert!(epoch.0 <= 4 && searches.len() <= 2, "{epoch:?}, {searches:?}");
    });
}

#[test]
fn large_replies_do_not_stay_under_a_name_outside_every_quota_when_their_owner_dies() {
    for config in with_history_and_without(sleepy(), Retention::DEFAULT) {
        play(2, config, async |stage| {
            stage.allow_bytes(100_000).await;
            let (name, tenant) =
                ("outside".parse::<DatabaseName>().unwrap(), "acme".parse().unwrap());
            let stash =
                batch(Some("k"), NEW, &["SELECT randomblob(500000)", "DELETE FROM missing"]);
            stage.send(&Request { name: name.clone(), tenant, ..stash }).await.unwrap();
            stage.sim.sleep(seconds(2)).await;
            stage.crash(stage.audit.owner(&name).unwrap());
            stage.sim.sleep(seconds(1200)).await;
            assert!(stage.stored_bytes() < 400_000, "expired replies are still in the bucket");
        });
    }
}

#[test]
fn large_replies_do_not_stay_although_the_sweep_could_not_wake_their_database() {
    for config in with_history_and_without(sleepy(), Retention::DEFAULT) {
        play(2, config, async |stage| {
            stage.allow_bytes(100_000).await;
            let stash =
                batch(Some("k"), NEW, &["SELECT randomblob(500000)", "DELETE FROM missing"]);
            stage.send(&stash).await.unwrap();
            let swept = keys::database(&name(0));
            stage.crash(stage.owner(0));
            stage.audit.next(Moment::Settled).await;
            stage.sim.expect_damage();
            let denied = stage.bucket.inject(None, BucketFault::DeniesKeys(swept.leak()));
            stage.sim.sleep(seconds(10)).await;
            drop(denied);
            stage.sim.sleep(seconds(1200)).await;
            assert!(stage.stored_bytes() < 400_000, "expired replies are still in the bucket");
        });
    }
}

#[test]
fn no_copy_of_a_batch_that_failed_before_its_rollback_applies_the_write_behind_that() {
    play(1, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let request =
            batch(Some("k"), NEW, &["BEGIN", "SELECT * FROM settings", "ROLLBACK", INSERT]);
        let first = stage.send(&request).await;
        assert_eq!(told(&first), "SQLITE_ERROR");
        let roll_back = batch(None, &first.unwrap()["baton"], &["ROLLBACK"]);
        assert_eq!(told(&stage.send(&roll_back).await), "ok");
        stage.must(&["CREATE TABLE settings(x)"]).await;
        let _unheard = stage.send(&request).await;
        assert_eq!(stage.rows().await, "0", "the failed batch applied");
    });
}

#[test]
fn no_copy_of_a_request_that_was_refused_for_its_key_applies_in_the_next_ten_minutes() {
    play(2, Config { sleep_after: seconds(3600), ..config() }, async |stage| {
        stage.send(&batch(Some("k"), NEW, &[CREATE])).await.unwrap();
        // Only records that have been checkpointed expire.
        let checkpoint = async || stage.export(0).await.unwrap();
        checkpoint().await;
        stage.sim.sleep(seconds(595)).await;
        let both_are_refused = async || {
            let delete =
                async |node: Node| node.delete(&account(0), Caller::ANY_WRITER, Some("k")).await;
            let written = stage.send(&batch(Some("k"), NEW, &[INSERT])).await;
            assert_eq!(told(&written), KEY_REUSED);
            assert_eq!(told(&stage.ask(delete).await.map(|()| Value::Null)), KEY_REUSED);
        };
        both_are_refused().await;
        // A successor goes on from the age of the last commit.
        stage.must(&[CREATE]).await;
        checkpoint().await;
        stage.replace_the_owner(0).await;
        assert_eq!(stage.rows().await, "0");
        stage.sim.sleep(seconds(560)).await;
        both_are_refused().await;
        // Those refusals did not keep the key itself from expiring.
        let other = batch(Some("k"), NEW, &["INSERT INTO t VALUES (2)"]);
        assert_eq!(told(&stage.send(&other).await), "ok");
        both_are_refused().await;
        assert_eq!(stage.rows().await, "1");
    });
}

#[test]
#[should_panic(expected = "it applied again")]
fn an_undated_copy_that_is_held_back_for_over_ten_minutes_applies_nothing() {
    play(1, Config { sleep_after: seconds(3600), ..config() }, async |stage| {
        let write = batch(Some("k"), NEW, &[CREATE, INSERT]);
        stage.send(&write).await.unwrap();
        // Only records that have been checkpointed expire.
        stage.export(0).await.unwrap();
        stage.sim.sleep(seconds(640)).await;
        _ = stage.send(&write).await;
        assert_eq!(stage.rows().await, "1", "it applied again");
    });
}

#[test]
fn a_reused_key_costs_one_write_for_each_request_that_could_write() {
    play(1, config(), async |stage| {
        stage.send(&batch(Some("k"), NEW, &[CREATE])).await.unwrap();
        for (sql, read_only, writes) in
            [("SELECT 2", true, 0), ("SELECT 1", false, 1), (INSERT, false, 1), (INSERT, false, 0)]
        {
            let caller = Caller { read_only, ..Caller::ANY_WRITER };
            let request = Request { caller, ..batch(Some("k"), NEW, &[sql]) };
            let before = stage.txid().await;
            assert_eq!(told(&stage.send(&request).await), KEY_REUSED);
            assert_eq!(stage.txid().await, before + writes);
        }
    });
}

/// Makes a keyed write, and damages the database's record, which alone has its key. Returns the write
/// and a backup that has its row.
async fn write_and_lose_the_key(stage: &Stage) -> (Request, Bytes) {
    let write = batch(Some("k"), NEW, &[CREATE, INSERT]);
    assert_eq!(told(&stage.send(&write).await), "ok");
    let backup = stage.export(0).await.unwrap();
    replace_the_node(stage, || stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST)).await;
    (write, backup)
}

#[test]
fn a_repeat_does_not_apply_again_once_its_damaged_database_is_restored() {
    play(1, config(), async |stage| {
        let (write, backup) = write_and_lose_the_key(&stage).await;
        stage.import(account(0), "restore", &backup).await.unwrap();
        assert_eq!(stage.rows().await, "1");
        let _unheard = stage.send(&write).await;
        assert_eq!(stage.rows().await, "1", "the write applied twice");
    });
}

#[test]
#[should_panic(expected = "the first reply is gone")]
fn a_repeat_gets_its_first_reply_once_its_damaged_database_is_restored() {
    play(1, config(), async |stage| {
        let (write, backup) = write_and_lose_the_key(&stage).await;
        stage.import(account(0), "restore", &backup).await.unwrap();
        assert_eq!(told(&stage.send(&write).await), "ok", "the first reply is gone");
    });
}

#[test]
fn a_repeat_does_not_apply_again_once_its_damaged_database_is_deleted() {
    play(1, config(), async |stage| {
        let (write, _) = write_and_lose_the_key(&stage).await;
        stage.delete(0).await.unwrap();
        let _unheard = stage.send(&write).await;
        stage.must(&[CREATE]).await;
        assert_eq!(stage.rows().await, "0", "the deleted row is back");
    });
}

#[test]
fn once_keys_are_lost_a_new_write_applies_once_under_a_stamped_key_and_later_under_any() {
    for stays_awake in [false, true] {
        let sleep_after = seconds(if stays_awake { 900 } else { 5 });
        play(1, Config { sleep_after, ..config() }, move |stage| async move {
            let (_, backup) = write_and_lose_the_key(&stage).await;
            stage.import(account(0), "restore", &backup).await.unwrap();
            let refused = stage.send(&batch(Some("new"), NEW, &[INSERT])).await;
            assert_eq!(told(&refused), Failure::KEYS_LOST);
            let stamp = KeyStamp::named_in(&refused.unwrap_err().to_string()).unwrap();
            let stamped = batch(Some(&format!("{stamp}new")), NEW, &[INSERT]);
            let baton = stage.send(&batch(Some("begin"), NEW, &["BEGIN", INSERT])).await.unwrap();
            let commit = batch(Some("commit"), &baton["baton"], &["COMMIT"]);
            for request in [&commit, &stamped, &stamped, &batch(Some("read"), NEW, &["SELECT 1"])] {
                assert_eq!(told(&stage.send(request).await), "ok");
            }
            assert_eq!(stage.rows().await, "3");
            stage.sim.sleep(seconds(590)).await;
            let too_soon = stage.send(&batch(Some("soon"), NEW, &[INSERT])).await;
            assert_eq!(told(&too_soon), Failure::KEYS_LOST);
            stage.sim.sleep(seconds(if stays_awake { 110 } else { 620 })).await;
            assert_eq!(told(&stage.send(&batch(Some("later"), NEW, &[INSERT])).await), "ok");
        });
    }
}

/// The owner's write under `prefix` lands, and it dies unaware. The node that sent it the request is frozen
/// while the database's record is damaged and `replace` runs, and then tries again.
async fn retry_across_damage<T: Send + 'static, F>(
    stage: &Stage,
    prefix: &str,
    request: impl FnOnce(Node) -> F,
    replace: impl AsyncFnOnce(Machine),
) -> Result<T, Unanswered>
where
    F: Future<Output = Result<T, Failure>> + Send + 'static,
{
    let owner = stage.owner(0);
    let [router, third] = stage.all_but(owner)[..] else { panic!("three nodes are needed") };
    let objects =
        || Vec::from_iter(stage.bucket.keys(prefix).iter().map(|key| stage.bucket.bytes(key)));
    let trouble = async {
        let before = objects();
        while objects() == before {
            stage.sim.sleep(ROUND_TRIP / 20).await;
        }
        let _frozen = stage.host(router).unwrap().freeze(None);
        stage.crash(owner);
        stage.bucket.tamper(&keys::database(&name(0)), FLIP_FIRST);
        replace(third).await;
    };
    join(stage.call(router, request), trouble).await.0
}

async fn delete_and_begin_again(stage: &Stage, via: Machine) {
    let delete = async |node: Node| node.delete(&account(0), Caller::ANY_WRITER, None).await;
    stage.call(via, delete).await.unwrap();
    stage.request(via, batch(None, NEW, &[CREATE])).await.unwrap();
}

#[test]
fn a_nodes_own_retry_of_a_keyless_write_does_not_apply_once_damage_has_taken_its_key() {
    play(3, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let log = keys::log(stage.audit.record(&name(0)).unwrap().owner.unwrap());
        let write = async |node: Node| node.request(batch(None, NEW, &[INSERT])).await;
        let replace = async |via| delete_and_begin_again(&stage, via).await;
        let ended = retry_across_damage(&stage, &log, write, replace).await;
        assert_eq!(stage.rows().await, "0", "the deleted row is back");
        assert!(matches!(ended, Err(Unanswered::Failed(Failure::OutcomeUnknown(_)))), "{ended:?}");
    });
}

/// `KEYS_LOST` would tell a client that has sent one copy to send another under a new key.
#[test]
fn a_nodes_own_retry_of_a_deletion_whose_key_was_lost_ends_in_doubt() {
    for (key, is_replaced) in [(Some("k"), true), (None, true), (Some("k"), false), (None, false)] {
        play(3, config(), move |stage| async move {
            stage.must(&[CREATE]).await;
            let delete =
                async move |node: Node| node.delete(&account(0), Caller::ANY_WRITER, key).await;
            let replace = async |via| match is_replaced {
                true => delete_and_begin_again(&stage, via).await,
                false => stage.sim.sleep(seconds(1)).await,
            };
            let ended = retry_across_damage(&stage, layout::RECORDS, delete, replace).await;
            let is_unknown = matches!(ended, Err(Unanswered::Failed(Failure::OutcomeUnknown(_))));
            assert!(is_unknown, "{key:?}, {is_replaced}: {ended:?}");
        });
    }
}

#[test]
fn a_stream_whose_write_is_refused_for_lost_keys_does_not_lose_its_temp_table_unawares() {
    play(1, config(), async |stage| {
        let (_, backup) = write_and_lose_the_key(&stage).await;
        stage.import(account(0), "restore", &backup).await.unwrap();
        let run = async |key: Option<String>, baton: &Value, sql: &str| {
            let requests = [json!({"type": "execute", "stmt": {"sql": sql}})];
            let body = json!({"baton": baton, "requests": requests}).to_string();
            stage.send(&Request { idempotency_key: key, ..pipeline(0, body) }).await
        };
        let baton = run(None, NEW, "CREATE TEMP TABLE t(x)").await.unwrap()["baton"].take();
        let refused = run(Some("b".into()), &baton, "DELETE FROM t").await;
        let stamp = KeyStamp::named_in(&refused.unwrap_err().to_string()).unwrap();
        _ = run(Some(format!("{stamp}b")), &baton, "DELETE FROM t").await;
        assert_eq!(stage.rows().await, "1", "the permanent table was emptied");
    });
}

#[test]
fn a_commit_whose_record_was_lost_with_damage_is_not_called_lost() {
    play(1, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let commit = batch(None, &stage.begin_insert().await, &["COMMIT"]);
        assert_eq!(told(&stage.send(&commit).await), "ok");
        let (_, backup) = write_and_lose_the_key(&stage).await;
        stage.import(account(0), "restore", &backup).await.unwrap();
        assert_eq!(told(&stage.send(&commit).await), "BATON_EXPIRED");
    });
}

#[test]
fn a_fork_of_an_earlier_state_ends_on_a_narrow_link() {
    fork_on_a_narrow_link(of_format_4(config()), FIRST_COMMIT);
}

#[test]
fn a_fork_ends_on_a_narrow_link() {
    fork_on_a_narrow_link(of_format_4(config()), None);
}

fn fork_on_a_narrow_link(config: Config, point: Option<Point>) {
    play_seeds(1, 1, config, move |stage| async move {
        stage.run(0, &["CREATE TABLE big AS SELECT randomblob(12000000) AS x"]).await;
        if point.is_some() {
            stage.run(0, &[CREATE]).await;
        }
        stage.sim.sleep(seconds(30)).await;
        let narrow = roost_sim::world::BucketFault::Narrow { bytes_per_s: 200_000.0 };
        let _narrow = stage.bucket.inject(None, narrow);
        stage.fork_once_at(0, point, 1).await.unwrap();
    });
}

#[test]
fn a_repeat_that_has_waited_long_for_its_first_copy_is_told_that_copys_refusal() {
    play(3, config(), async |stage| {
        stage.allow_bytes(100_000).await;
        stage.must(&[CREATE]).await;
        let writer = stage.begin_insert().await;
        let write = batch(Some("k"), NEW, &["INSERT INTO t VALUES (zeroblob(200000))"]);
        let after = async |pause, request| {
            stage.sim.sleep(pause).await;
            stage.send(&request).await
        };
        let requests = [
            after(Duration::ZERO, write.clone()),
            after(ROUND_TRIP, write),
            after(ROUND_TRIP, batch(Some("k"), NEW, &[INSERT])),
            after(seconds(3), batch(None, &writer, &["ROLLBACK"])),
        ];
        let (answers, took) = stage.timed(join_all(requests)).await;
        let expected = [Failure::STORAGE_QUOTA, Failure::STORAGE_QUOTA, KEY_REUSED, "ok"];
        assert_eq!(Vec::from_iter(answers.iter().map(told)), expected);
        assert!(took < seconds(6), "{took:?}");
    });
}

/// Its client hangs up while the request, which does not close its stream, waits for another writer.
async fn abandon_behind_a_writer(stage: &Stage, sql: &str) {
    stage.must(&[CREATE]).await;
    let writer = stage.begin_insert().await;
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}]}).to_string();
    let request = Request { idempotency_key: Some("k".into()), ..pipeline(0, body) };
    assert!(stage.sim.within(seconds(1), stage.send(&request)).await.is_none());
    stage.sim.sleep(seconds(1)).await;
    assert_eq!(told(&stage.send(&batch(None, &writer, &["ROLLBACK"])).await), "ok");
}

#[test]
fn a_keyed_write_that_leaves_its_stream_open_runs_on_when_its_client_has_gone() {
    play(1, config(), async |stage| {
        abandon_behind_a_writer(&stage, INSERT).await;
        stage.sim.sleep(seconds(1)).await;
        assert_eq!(stage.rows().await, "1");
    });
}

#[test]
fn a_keyed_begin_whose_client_has_gone_holds_up_no_writer() {
    play(1, config(), async |stage| {
        abandon_behind_a_writer(&stage, "BEGIN IMMEDIATE").await;
        assert!(stage.timed(stage.must(&[INSERT])).await.1 < seconds(1));
    });
}

#[test]
fn in_format_4_no_failover_can_keep_an_overtaken_commit_without_the_txid_of_its_rows() {
    play(1, of_format_4(sleepy()), async |stage| {
        stage.must(&[CREATE]).await;
        stage.must(&["PRAGMA foreign_keys = OFF"]).await;
        let baton = stage.must(&["BEGIN", "SELECT * FROM t"]).await["baton"].take();
        stage.must(&[INSERT]).await;
        let request =
            batch(Some("k"), &baton, &["SELECT * FROM t", "COMMIT", "PRAGMA foreign_keys = ON"]);
        let reply = stage.ask(async move |node| node.respond(request).await).await.unwrap();
        stage.until_asleep(0).await;
        let blocks = stage.audit.record(&name(0)).unwrap().idempotency_records;
        let records = Vec::from_iter(blocks.iter().flat_map(|block| block.unpack().unwrap()));
        let own = records.iter().find(|it| it.reply == reply.body).unwrap();
        let of_its_rows = records.iter().find(|it| it.key == own.key.of_older_rows(&own.reply));
        assert!(of_its_rows.unwrap().txid < own.txid);
    });
}

#[test]
fn an_admin_and_a_databases_token_never_share_a_reply() {
    let admitted = Admitted { signer: Some(Signer([1; 4])), is_suspendable: false, pauses: 0 };
    let [admin, named, database, prefix] =
        [(false, None), (true, None), (true, Some(false)), (true, Some(true))];
    for kinds in
        [[admin, named], [named, admin], [database, admin], [database, prefix], [prefix, database]]
    {
        let [first, second] = kinds.map(|(has_tenant, has_prefix)| Caller {
            has_tenant,
            particulars: Particulars { has_prefix, ..Default::default() },
            admitted: Some(admitted),
            ..Caller::ANY_WRITER
        });
        play(3, sleepy(), move |stage| async move {
            stage.must(&[CREATE]).await;
            let insert = async |caller| {
                stage.send(&Request { caller, ..batch(Some("k"), NEW, &[INSERT]) }).await
            };
            let reply = insert(first).await;
            stage.replace_the_owner(0).await;
            stage.until_asleep(0).await;
            assert_eq!(told(&insert(second).await), KEY_REUSED);
            // As a node of format 4 passes it on.
            assert_eq!(insert(Caller { particulars: Default::default(), ..first }).await, reply);
            assert_eq!(insert(first).await, reply);

            let delete = async |caller| {
                stage.ask(async move |node| node.delete(&account(0), caller, Some("d")).await).await
            };
            assert_eq!(delete(first).await, Ok(()));
            stage.must(&[CREATE, INSERT]).await;
            assert_eq!(told(&delete(second).await.map(|()| Value::Null)), KEY_REUSED);
            assert_eq!(delete(first).await, Ok(()));
            assert_eq!(stage.rows().await, "1");

            let begin = async |caller| {
                stage.send(&Request { caller, ..batch(Some("b"), NEW, &["BEGIN"]) }).await.unwrap()
            };
            let begun = begin(first).await;
            assert_ne!(begin(second).await["baton"], begun["baton"]);
            assert_eq!(begin(first).await, begun);
        });
    }
}

#[test]
fn each_commit_of_a_long_stream_gets_its_reply_under_any_key() {
    play(2, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let (mut baton, mut answered) = (stage.begin_insert().await, Vec::new());
        // The replies fill several blocks.
        let statements = ["SAVEPOINT s", "COMMIT", "BEGIN", INSERT, "SELECT randomblob(1500)"];
        for count in 0..22 {
            let request = batch(Some(&format!("k{count}")), &baton, &statements);
            let answer = stage.send(&request).await;
            assert_eq!(told(&answer), "ok");
            let used = std::mem::replace(&mut baton, answer.clone().unwrap()["baton"].take());
            answered.push((used, answer));
        }
        for _ in 0..2 {
            for (baton, answer) in &answered {
                for key in [None, Some("new")] {
                    assert_eq!(&stage.send(&batch(key, baton, &statements)).await, answer);
                }
                let other = stage.send(&batch(None, baton, &["COMMIT"])).await;
                assert_eq!(told(&other), "BATON_REUSED");
            }
            stage.grow(1).await;
            // A handover to the new node leaves it with no owner until its next write.
            stage.sim.sleep(seconds(5)).await;
            stage.must(&["CREATE TABLE IF NOT EXISTS woken (x)"]).await;
            stage.replace_the_owner(0).await;
        }
    });
}

#[test]
fn the_commit_of_a_reader_gets_its_reply_after_a_failover() {
    play_seeds(1, 2, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let baton = stage.must(&["BEGIN", "SELECT * FROM t"]).await["baton"].take();
        let commit = batch(Some("k"), &baton, &["COMMIT"]);
        let first = stage.send(&commit).await;
        stage.replace_the_owner(0).await;
        assert_eq!(told(&stage.send(&commit).await), told(&first));
    });
}

#[test]
fn a_commit_that_changes_no_page_and_its_repeats_name_the_txid_of_their_rows() {
    play(2, config(), async |stage| {
        stage.must(&[CREATE]).await;
        let baton = stage.must(&["BEGIN", "SELECT * FROM t"]).await["baton"].take();
        stage.must(&[INSERT]).await;
        let request = batch(Some("k"), &baton, &[CREATE, "SELECT * FROM t", "COMMIT"]);
        let txid = async || {
            let request = request.clone();
            stage.ask(async move |node| node.respond(request).await).await.unwrap().txid
        };
        assert_eq!([txid().await, txid().await], [Some(TxId(1)); 2]);
        stage.replace_the_owner(0).await;
        assert_eq!(txid().await, Some(TxId(1)));
    });
}

#[test]
fn a_key_outlasts_leaps_of_its_owners_clocks() {
    // With a lease this long, the owner keeps its term.
    let config = Config { lease: seconds(1000), sleep_after: seconds(10_000), ..config() };
    play(1, config, async |stage| {
        let insert = batch(Some("once"), NEW, &[CREATE, INSERT]);
        for _ in 0..4 {
            assert_eq!(told(&stage.send(&insert).await), "ok");
            stage.host(Machine(0)).unwrap().leap(seconds(400));
            stage.sim.sleep(seconds(10)).await;
            stage.must(&["UPDATE t SET x = x + 1"]).await;
        }
        assert_eq!(stage.rows().await, "1");
    });
}

#[test]
fn a_repeat_gets_its_first_reply_from_a_node_that_has_only_the_checkpoint() {
    play(1, sleepy(), async |stage| {
        let write = batch(Some("k"), NEW, &[CREATE, INSERT]);
        let first = stage.send(&write).await.unwrap();
        stage.until_asleep(0).await;
        stage.crash(Machine(0));
        stage.grow(1).await;
        assert_eq!(stage.send(&write).await.unwrap(), first);
        assert_eq!(stage.rows().await, "1");
    });
}
