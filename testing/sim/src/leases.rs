//! Another kind of run: workers compete for one lease through a storm of faults.
//!
//! They write under their fences, renew, stall past their time, release, and send late copies, while
//! an operator restores the database. Each request is sent until it has an answer, and the answers are
//! then held against the promises of a lease.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use roost_format::{DatabaseName, Fence, Format, Point, TxId};
use roost_hrana::Endpoint;
use roost_node::{Account, Caller, Failure, Leasing, Node, ReadMode, Request, Response};
use serde_json::{Value, json};

use crate::check::require;
use crate::plan::Plan;
use crate::run::{heal, storm};
use crate::world::{BucketFault, Cut};
use crate::{Fleet, Logs, Report, Sim, Unanswered};

const WORKERS: usize = 3;
/// An owner's clock may be fast by this part.
const DRIFT: f64 = 0.1;
/// A fleet on fresh nodes has read the store's clock so lately that it knows the time to within this.
const CLOCK_SLACK: Duration = Duration::from_secs(20);
pub(crate) const ROUND_ENDS_WITHIN: Duration = Duration::from_secs(300);
const CREATE: &str = "CREATE TABLE IF NOT EXISTS steps(id INTEGER PRIMARY KEY)";
const STEP: &str = "INSERT INTO steps DEFAULT VALUES RETURNING id";
const LAST_STEP: &str = "SELECT coalesce(max(id), 0) FROM steps";
const NEEDS_THE_TURN: &str = "DELETE FROM steps WHERE id < 0";

const NOTHING_COMMITS: &str = "nothing commits under a fence that has ended";
const LASTS: &str = "a lease lasts as long as its holder was told";
const READS_ALL: &str = "a grant reads all that earlier holders committed";

/// A request and its final answer.
#[derive(Clone, Debug)]
pub(crate) struct Told {
    pub first_sent: Duration,
    pub answered: Duration,
    /// `Err` has the code of a refusal.
    pub answer: Result<Response, String>,
}

impl Told {
    fn reply(&self) -> Value {
        self.answer.as_ref().map_or(Value::Null, |it| serde_json::from_slice(&it.body).unwrap())
    }

    /// The first value that the first statement returned.
    pub fn value(&self) -> Option<String> {
        let reply = self.reply();
        reply["results"][0]["response"]["result"]["rows"][0][0]["value"].as_str().map(Into::into)
    }

    pub fn txid(&self) -> TxId {
        self.answer.as_ref().ok().and_then(|it| it.txid).expect("a commit names its txid")
    }
}

/// All that was done under one grant.
struct Tenure {
    fence: Fence,
    grant: Told,
    /// The last step that the request which took the lease has read.
    saw_step: Option<u64>,
    /// When the grant and each renewal were first sent, with their `ttl`s.
    promised: Vec<(Duration, Duration)>,
    /// When its release was first sent.
    released: Option<Duration>,
    steps: Vec<(TxId, u64)>,
    /// When it was first told `FENCED`, other than for a renewal after its release.
    fenced: Option<Duration>,
}

struct Contest {
    fleet: Arc<Fleet>,
    tenures: Mutex<Vec<Tenure>>,
    restores: Mutex<Vec<Told>>,
}

pub fn run_lease_seed(seed: u64, logs: Logs) -> Report {
    Sim::run(seed, logs, async |sim| {
        let mut plan = Plan::draw_calm(sim.dice());
        plan.config.format = Format::V5;
        plan.config.sleep_after = sim.dice().seconds(0.3..8.0);
        plan.storm = sim.dice().seconds(60.0..240.0);
        sim.log(Logs::Events, format_args!("{plan:?}"));
        let fleet = Fleet::new(&sim, plan.config.clone(), plan.calm_climate);
        fleet.grow(plan.nodes).await;
        let (tenures, restores) = Default::default();
        let contest = Arc::new(Contest { fleet: fleet.clone(), tenures, restores });
        contest.send(None, &Value::Null, &[CREATE]).await;

        let compete = contest.clone().compete(sim.now() + plan.storm);
        let competing = sim.call(sim.new_process("workers"), None, compete);
        storm(&plan, &fleet).await;
        heal(&plan, &fleet);
        let has_ended = sim.within(ROUND_ENDS_WITHIN, competing).await.is_some();
        sim.uphold("a healed fleet answers about leases", require(has_ended, String::new));
        contest.judge();

        fleet.running().into_iter().for_each(|machine| fleet.crash(machine));
        fleet.grow(3).await;
        contest.outlast_a_dead_worker().await;
        contest.see_a_lapse_and_lose_the_owner().await;
        contest.race_for_the_turn().await;
        contest.renew_and_lose_the_owner().await;
        contest.renew_at_a_replaced_owner().await;
    })
}

fn database() -> DatabaseName {
    "leased".parse().expect("a valid name")
}

fn take(ttl: Duration) -> Option<Leasing> {
    Some(Leasing::Take("run".parse().expect("a valid name"), ttl))
}

impl Contest {
    async fn compete(self: Arc<Self>, end: Duration) {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        let longest_wait = dice.pick(&[1.0, 10.0, 40.0]);
        let work = async |_| {
            while sim.now() < end {
                self.try_a_tenure(end).await;
                sim.sleep(dice.seconds(0.05..longest_wait)).await;
            }
        };
        let restore = async {
            while sim.now() < end {
                sim.sleep(dice.seconds(5.0..100.0).min(end - sim.now())).await;
                self.restore().await;
            }
        };
        join(join_all((0..WORKERS).map(&work)), restore).await;
    }

    async fn try_a_tenure(&self, end: Duration) {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        let ttl = dice.seconds(0.3..30.0);
        let statements = dice.pick(&[&[][..], &[LAST_STEP, NEEDS_THE_TURN]]);
        let request = self.request(take(ttl), &Value::Null, statements);
        let grant = self.insist(&request).await;
        let fence = match &grant.answer {
            Ok(response) => *response.fence.clone().expect("a grant has a fence"),
            Err(code) => return self.expect(code == Failure::LEASE_HELD, &grant),
        };
        if dice.chance(0.3) {
            let again = self.insist(&request).await;
            let is_same = again.answer.as_ref().is_ok_and(|it| it.fence.as_deref() == Some(&fence));
            sim.uphold("a repeat gets its first fence", require(is_same, || format!("{again:?}")));
        }
        let mut tenure = Tenure {
            saw_step: grant.value().map(|it| it.parse().expect("a number")),
            promised: vec![(grant.first_sent, ttl)],
            fence,
            grant,
            released: None,
            steps: Vec::new(),
            fenced: None,
        };
        while tenure.fenced.is_none() && sim.now() < end && dice.chance(0.9) {
            self.act(&mut tenure, ttl).await;
            sim.sleep(dice.seconds(0.005..1.5 * ttl.as_secs_f64())).await;
        }
        self.tenures.lock().push(tenure);
    }

    async fn act(&self, tenure: &mut Tenure, ttl: Duration) {
        let (sim, dice, new) = (&self.fleet.sim, self.fleet.sim.dice(), &Value::Null);
        let fence = tenure.fence.clone();
        let under = Some(Leasing::Under(fence.clone()));
        let told = match dice.among(0..12) {
            0..4 => {
                let ttl = dice.pick(&[ttl, ttl, ttl, dice.seconds(0.3..30.0)]);
                let told = self.send(Some(Leasing::Renew(fence, ttl)), new, &[]).await;
                if tenure.released.is_some() {
                    let finding = require(told.answer.is_err(), || format!("{told:?}"));
                    return sim.uphold("a release is not undone", finding);
                }
                tenure.promised.extend(told.answer.is_ok().then_some((told.first_sent, ttl)));
                told
            }
            4 => {
                let told = self.send(Some(Leasing::Release(fence)), new, &[]).await;
                tenure.released.get_or_insert(told.first_sent);
                told
            }
            5..7 => {
                // Only the first step bears the fence.
                let mut request = self.request(under, new, &[]);
                request.body = body(new, &["BEGIN", STEP], false);
                let mut told = self.insist(&request).await;
                let begun = told.reply();
                if let Some(id) = step_in(&begun["results"][1]) {
                    sim.sleep(dice.seconds(0.01..3.0)).await;
                    told = self.send(None, &begun["baton"], &["COMMIT"]).await;
                    let has_committed = told.reply()["results"][0]["type"] == "ok";
                    tenure.steps.extend(has_committed.then(|| (told.txid(), id)));
                }
                told
            }
            7 => {
                let told = self.abandon_and_settle(self.request(under, new, &[STEP])).await;
                if told.answer.as_ref().is_err_and(|code| code == Failure::CANCELLED) {
                    return;
                }
                tenure
                    .steps
                    .extend(step_in(&told.reply()["results"][0]).map(|id| (told.txid(), id)));
                told
            }
            _ => {
                let told = self.send(under, new, &[STEP]).await;
                tenure
                    .steps
                    .extend(step_in(&told.reply()["results"][0]).map(|id| (told.txid(), id)));
                told
            }
        };
        if let Err(code) = &told.answer {
            self.expect(code == Failure::FENCED, &told);
            tenure.fenced = Some(told.answered);
        }
    }

    /// Sends one copy and hangs up, settles its key, and then has a late copy arrive.
    async fn abandon_and_settle(&self, request: Request) -> Told {
        let (sim, dice) = (&self.fleet.sim, self.fleet.sim.dice());
        let first = self.fleet.request(dice.pick(&self.fleet.machines()), request.clone());
        sim.within(dice.seconds(0.0001..1.0), first).await;
        let settle = |node: Node| {
            let key = request.idempotency_key.clone().expect("every request has one");
            async move { node.settle(&Account::own(&database()), Caller::ANY_WRITER, &key).await }
        };
        let (settled, late) =
            (until_answered(&self.fleet, settle).await, self.insist(&request).await);
        let told = |it: &Told| it.answer.clone().map(|reply| (reply.body, reply.txid));
        let finding =
            require(told(&settled) == told(&late), || format!("{settled:?}, then {late:?}"));
        sim.uphold("a settlement is what every copy is told", finding);
        sim.reach(if settled.answer.is_ok() {
            "leases: settled as done"
        } else {
            "leases: settled as cancelled"
        });
        settled
    }

    /// To the latest state, so that every step stays.
    async fn restore(&self) {
        let txid = self.send(None, &Value::Null, &[LAST_STEP]).await.txid();
        let key = format!("key-{}", self.fleet.sim.new_id());
        let attempt = move |node: Node| {
            let (account, key) = (Account::own(&database()), key.clone());
            async move {
                let txid =
                    node.restore(&account, Point::TxId(txid), Caller::ANY_WRITER, Some(&key));
                Ok(Response { body: "{}".into(), txid: Some(txid.await?), fence: None })
            }
        };
        let told = until_answered(&self.fleet, attempt).await;
        self.restores.lock().extend(told.answer.is_ok().then_some(told));
    }

    fn judge(&self) {
        let (sim, tenures, restores) = (&self.fleet.sim, self.tenures.lock(), self.restores.lock());
        for tenure @ Tenure { fence, grant, .. } in tenures.iter() {
            let grants =
                || tenures.iter().map(|it| &it.grant).filter(|it| it.txid() > grant.txid());
            let restored = || restores.iter().filter(|it| it.txid() > grant.txid());
            let end = grants().chain(restored()).min_by_key(|it| it.txid());

            let late = tenure.steps.iter().find(|it| end.is_some_and(|end| end.txid() < it.0));
            let finding = require(late.is_none(), || format!("{fence}: {late:?} after {end:?}"));
            sim.uphold(NOTHING_COMMITS, finding);

            let is_early = |told| end.is_none_or(|end| told < end.first_sent);
            let finding = require(!tenure.fenced.is_some_and(is_early), || format!("{fence}"));
            sim.uphold("a fence holds until a later grant or a restore", finding);

            let Some(end) = end else { continue };
            let is_a_grant = end.answer.as_ref().is_ok_and(|it| it.fence.is_some());
            let is_in_time = is_a_grant && tenure.released.is_none_or(|it| it > end.answered);
            let is_broken = |&&(sent, ttl): &&(Duration, Duration)| {
                end.answered
                    < sent + if is_in_time { ttl.mul_f64(1.0 - DRIFT) } else { Duration::ZERO }
            };
            let broken = tenure.promised.iter().find(is_broken);
            let finding = require(broken.is_none(), || format!("{fence}: {broken:?}, and {end:?}"));
            sim.uphold(LASTS, finding);
        }
        for Tenure { grant, saw_step, fence, .. } in tenures.iter() {
            let restored = restores.iter().map(Told::txid).filter(|it| *it < grant.txid()).max();
            let steps = tenures.iter().flat_map(|it| &it.steps);
            let before = steps.filter(|it| Some(it.0) > restored && it.0 < grant.txid());
            let missed = before.max().filter(|last| saw_step.is_some_and(|saw| saw < last.1));
            let finding = require(missed.is_none(), || format!("{fence} missed {missed:?}"));
            sim.uphold(READS_ALL, finding);
        }
        tenures.iter().filter_map(|it| it.fenced).for_each(|_| sim.reach("leases: FENCED"));
        restores.iter().for_each(|_| sim.reach("leases: restored"));
    }

    /// In a calm fleet, a worker takes the lease and dies. However often the database then sleeps and
    /// wakes, the lease lapses in time and stays so.
    async fn outlast_a_dead_worker(&self) {
        let (sim, dice, new) = (&self.fleet.sim, self.fleet.sim.dice(), &Value::Null);
        let ttl = dice.seconds(0.3..60.0);
        self.take_when_free(ttl).await;
        let due = sim.now() + ttl.mul_f64(1.0 + DRIFT) + CLOCK_SLACK;
        let mut has_lapsed = false;
        while sim.now() < due + CLOCK_SLACK {
            let is_asleep = || self.fleet.audit.owner(&database()).is_none();
            sim.eventually(ROUND_ENDS_WITHIN, is_asleep).await;
            let asked = sim.now();
            // The second statement needs an owner, so this is a wake.
            let told =
                self.send(None, new, &["SELECT roost_lease('run')", "SELECT roost_epoch()"]).await;
            let (state, must_have_lapsed) = (told.value(), has_lapsed || asked > due);
            has_lapsed = state.as_deref() == Some("lapsed");
            let is_right = has_lapsed || state.as_deref() == Some("held") && !must_have_lapsed;
            sim.uphold(
                "a dead worker's lease lapses for good",
                require(is_right, || format!("{told:?}")),
            );
        }
    }

    async fn see_a_lapse_and_lose_the_owner(&self) {
        let sim = &self.fleet.sim;
        let state = async || self.send(None, &Value::Null, &["SELECT roost_lease('run')"]).await;
        self.take_when_free(Duration::from_secs(20)).await;
        while state().await.value().as_deref() != Some("lapsed") {
            sim.sleep(Duration::from_millis(100)).await;
        }
        if let Some(owner) = self.fleet.audit.owner(&database()) {
            self.fleet.crash(owner);
            self.fleet.grow(1).await;
        }
        let told = state().await;
        let finding = require(told.value().as_deref() == Some("lapsed"), || format!("{told:?}"));
        sim.uphold("a lapse that has been told outlasts its owner", finding);
    }

    /// Waits for the last holder's time to run out.
    async fn take_when_free(&self, ttl: Duration) -> Fence {
        loop {
            match self.send(take(ttl), &Value::Null, &[]).await.answer {
                Ok(response) => return *response.fence.expect("a grant has a fence"),
                Err(_) => self.fleet.sim.sleep(Duration::from_secs(1)).await,
            }
        }
    }

    /// A lapsed holder has the writer's turn. Requests that wait for that turn must see what it commits,
    /// and any grant that comes meanwhile. A storm seldom has all three at once.
    async fn race_for_the_turn(&self) {
        let (sim, new, moment) = (&self.fleet.sim, &Value::Null, Duration::from_millis(500));
        for is_a_taker in [false, true] {
            let under = Some(Leasing::Under(self.take_when_free(Duration::from_nanos(1)).await));
            let mut begin = self.request(under.clone(), new, &[]);
            begin.body = body(new, &["BEGIN", STEP], false);
            let begun = self.insist(&begin).await.reply();
            let waiter = match is_a_taker {
                true => self.send(take(Duration::ZERO), new, &[LAST_STEP, NEEDS_THE_TURN]),
                false => self.send(under, new, &[STEP]),
            };
            let holder = async {
                sim.sleep(moment).await;
                if !is_a_taker {
                    self.take_when_free(Duration::ZERO).await;
                }
                self.send(None, &begun["baton"], &["COMMIT"]).await
            };
            let (waiter, holder) = join(waiter, holder).await;
            let has_committed = holder.reply()["results"][0]["type"] == "ok";
            let (rule, is_kept) = if is_a_taker {
                let saw = waiter.value().and_then(|it| it.parse().ok());
                (READS_ALL, !has_committed || saw == step_in(&begun["results"][1]))
            } else {
                (NOTHING_COMMITS, waiter.answer.is_err())
            };
            sim.uphold(rule, require(is_kept, || format!("{waiter:?} behind {holder:?}")));
        }
    }

    /// The record says when the lease ends, as of a sleep. A renewal then leaves no trace, and its owner dies.
    async fn renew_and_lose_the_owner(&self) {
        let (sim, ttl, new) = (&self.fleet.sim, Duration::from_secs(120), &Value::Null);
        let (fence, granted) = (self.take_when_free(ttl).await, sim.now());
        sim.sleep(ttl - CLOCK_SLACK).await;
        let renewal = self.send(Some(Leasing::Renew(fence.clone(), ttl)), new, &[]).await;
        self.fleet.audit.owner(&database()).into_iter().for_each(|owner| self.fleet.crash(owner));
        self.fleet.grow(1).await;
        sim.sleep((granted + ttl + CLOCK_SLACK).saturating_sub(sim.now())).await;
        let rival = self.send(take(Duration::ZERO), new, &[]).await;
        let is_kept = renewal.answer.is_ok() && rival.answer.is_err();
        sim.uphold(LASTS, require(is_kept, || format!("{renewal:?}, and {rival:?}")));
        self.send(Some(Leasing::Release(fence)), new, &[]).await;
    }

    /// The owner is frozen with its clocks while a successor grants the lease again.
    async fn renew_at_a_replaced_owner(&self) {
        let (sim, ttl) = (&self.fleet.sim, Duration::from_secs(5));
        sim.eventually(ROUND_ENDS_WITHIN, || self.fleet.has_settled()).await;
        let fence = self.take_when_free(ttl).await;
        let Some(owner) = self.fleet.audit.owner(&database()) else { return };
        let host = self.fleet.host(owner).expect("no node has died since");
        let others = Vec::from_iter(self.fleet.running().into_iter().filter(|&it| it != owner));
        let _cuts = self.fleet.network.split(&[owner], &others, Cut::Unroutable);
        let frozen = (host.freeze(None), host.stop_clock());
        let grant = self.request(take(ttl), &Value::Null, &[]);
        let grant = Request { idempotency_key: None, ..grant };
        while self.fleet.request(others[0], grant.clone()).await.is_err() {
            sim.sleep(ttl).await;
        }
        let _stall = self.fleet.bucket.inject(Some(owner), BucketFault::Stall);
        drop(frozen);
        let renewal = self.request(Some(Leasing::Renew(fence, ttl)), &Value::Null, &[]);
        let told = self.fleet.request(owner, renewal).await;
        sim.uphold(LASTS, require(told.is_err(), || format!("{told:?}")));
    }

    fn expect(&self, is_expected: bool, told: &Told) {
        let finding = require(is_expected, || format!("{told:?}"));
        self.fleet.sim.uphold("a request about a lease is refused only for the lease", finding);
    }

    fn request(&self, leasing: Option<Leasing>, baton: &Value, statements: &[&str]) -> Request {
        Request {
            name: database(),
            tenant: database().into(),
            caller: Caller::ANY_WRITER,
            endpoint: Endpoint::PipelineV3,
            body: body(baton, statements, true),
            idempotency_key: Some(format!("key-{}", self.fleet.sim.new_id())),
            // No answer about a lease may rest on a clock, even then.
            read: Some(if leasing.is_some() { ReadMode::Quick } else { ReadMode::Strict }),
            leasing: leasing.map(Box::new),
        }
    }

    async fn send(&self, leasing: Option<Leasing>, baton: &Value, statements: &[&str]) -> Told {
        self.insist(&self.request(leasing, baton, statements)).await
    }

    async fn insist(&self, request: &Request) -> Told {
        let attempt = |node: Node| {
            let request = request.clone();
            async move { node.respond(request).await }
        };
        let told = until_answered(&self.fleet, attempt).await;
        let Request { leasing, body, .. } = request;
        self.fleet.sim.log(Logs::Requests, format_args!("{leasing:?} {body:?}: {told:?}"));
        told
    }
}

pub(crate) async fn until_answered<F>(fleet: &Fleet, attempt: impl Fn(Node) -> F) -> Told
where
    F: Future<Output = Result<Response, Failure>> + Send + 'static,
{
    let (sim, dice, first_sent) = (&fleet.sim, fleet.sim.dice(), fleet.sim.now());
    loop {
        let patience = if dice.chance(0.15) { dice.seconds(0.001..5.0) } else { ROUND_ENDS_WITHIN };
        let call = fleet.call(dice.pick(&fleet.machines()), &attempt);
        let answer = match sim.within(patience, call).await {
            Some(Ok(response)) => Ok(response),
            Some(Err(Unanswered::Failed(Failure::BadRequest { code, .. }))) => Err(code),
            _ => {
                sim.sleep(dice.seconds(0.02..0.5)).await;
                continue;
            }
        };
        return Told { first_sent, answered: sim.now(), answer };
    }
}

pub(crate) fn body(baton: &Value, statements: &[&str], closes: bool) -> bytes::Bytes {
    let execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let requests = statements.iter().map(execute).chain(closes.then(|| json!({"type": "close"})));
    json!({"baton": baton, "requests": Vec::from_iter(requests)}).to_string().into()
}

fn step_in(result: &Value) -> Option<u64> {
    result["response"]["result"]["rows"][0][0]["value"].as_str()?.parse().ok()
}
