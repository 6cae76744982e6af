//! Nodes whose CPU has a cost, and is wanted by more than it can serve.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join, join_all, select};
use parking_lot::Mutex;
use roost_memory::Use;
use roost_node::{Account, Caller, Config, Failure, ReadMode, Request};
use roost_sim::check::Moment;
use roost_sim::clients::Manner;
use roost_sim::world::{BucketFault, Dropped, Machine};
use roost_sim::{CpuCost, Process, Unanswered};
use serde_json::json;

use crate::stage::{
    ROUND_TRIP, ROW, Stage, config, name, pipeline, play, play_seeds, play_seeds_with_each_read,
    play_until_missed, play_with_each_read, seconds, with_quick_reads,
};

/// Several times a real machine's, so that a few hundred requests a second are too many.
const COST: CpuCost = CpuCost {
    per_poll: Duration::from_micros(40),
    per_stopwatch_reading: Duration::from_micros(50),
};
const OWNER: Machine = Machine(0);
/// Rows to count. The first takes about 4 ms, and the second is offloaded.
const QUICK: u64 = 1_000;
const SLOW: u64 = 100_000;
const ENDLESS: u64 = 1 << 60;
pub const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

/// Databases stay where they are, however busy.
pub fn fixed() -> Config {
    Config { rebalance: false, ..config() }
}

/// Wakes databases until `count` are the owner's, and gives every node's CPU its cost.
async fn prepare(stage: &Stage, count: usize) -> Vec<usize> {
    let candidates = count * stage.running().len() * 3 / 2 + 20;
    stage.write_all(candidates, Manner::DOGGED).await;
    stage.network.set_dropped_calls(Dropped::Reported);
    stage.running().into_iter().for_each(|node| stage.host(node).unwrap().set_cpu_cost(COST));
    let owned = (0..candidates).filter(|&database| stage.owner(database) == OWNER);
    owned.collect::<Vec<_>>()[..count].to_vec()
}

/// With no `tenant`, the database is its own.
fn count_to(rows: u64, tenant: Option<&str>, database: usize) -> Request {
    let sql = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) \
         SELECT count(*) FROM n"
    );
    let requests = json!([{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]);
    let request = pipeline(database, json!({ "requests": requests }).to_string());
    let tenant = tenant.map_or(request.tenant.clone(), |tenant| tenant.parse().unwrap());
    Request { tenant, ..request }
}

/// Sends the request through one node after another, with no pause, until it is answered.
async fn insist(stage: &Stage, request: &Request) {
    loop {
        let attempt = stage.request(stage.sim.dice().pick(&stage.running()), request.clone());
        if let Some(Ok(_)) = stage.sim.within(ATTEMPT_TIMEOUT, attempt).await {
            return;
        }
    }
}

/// The `load` must outlast the `work`.
pub async fn beside<T>(load: impl Future, work: impl Future<Output = T>) -> T {
    match select(pin!(load), pin!(work)).await {
        Either::Left(_) => panic!("the load ended first"),
        Either::Right((output, _)) => output,
    }
}

/// The longest that a small commit waits, of those made in the next few seconds.
pub async fn neighbours_wait(stage: &Stage, database: usize) -> Duration {
    let (end, mut longest) = (stage.sim.now() + seconds(4), Duration::ZERO);
    while stage.sim.now() < end {
        longest = longest.max(stage.timed(stage.write(database, ROW)).await.1);
    }
    longest
}

/// Sends quick queries at a fixed rate, whatever becomes of them. Returns when each was answered.
async fn flood(stage: &Stage, databases: &[usize], per_s: u32, time: Duration) -> Vec<Duration> {
    let (began, answered) = (stage.sim.now(), Arc::new(Mutex::new(Vec::new())));
    let mut clients = Vec::new();
    while stage.sim.now() < began + time {
        let request = count_to(QUICK, None, stage.sim.dice().pick(databases));
        let (own, answered) = (stage.clone(), answered.clone());
        let client = async move {
            insist(&own, &request).await;
            answered.lock().push(own.sim.now() - began);
        };
        clients.push(stage.sim.call(Process::WORLD, None, client.boxed()));
        stage.sim.sleep(seconds(1) / per_s).await;
    }
    join_all(clients).await;
    answered.lock().clone()
}

/// How many quick queries the owner can answer each second, with clients that wait for their answers.
async fn capacity_per_s(stage: &Stage, databases: &[usize]) -> u32 {
    let client = async |&database| {
        for _ in 0..25 {
            let query = Request { read: Some(ReadMode::Quick), ..count_to(QUICK, None, database) };
            insist(stage, &query).await;
        }
    };
    let (_, took) = stage.timed(join_all(databases.iter().cycle().take(8).map(&client))).await;
    (200.0 / took.as_secs_f64()) as u32
}

/// Offers the owner three times what it can do, over `count` databases that are each a tenant.
/// Returns whether their neighbour was spared.
async fn overload(stage: &Stage, count: usize) -> bool {
    let (owned, time) = (prepare(stage, count + 1).await, seconds(8));
    let (&neighbour, crowd) = owned.split_first().unwrap();
    let capacity = capacity_per_s(stage, crowd).await;
    let neighbour = async {
        stage.sim.sleep(time / 2).await;
        neighbours_wait(stage, neighbour).await
    };
    let (answered, wait) = join(flood(stage, crowd, 3 * capacity, time), neighbour).await;

    let work = seconds(answered.len() as u64) / capacity;
    let last = *answered.last().unwrap();
    assert_eq!(stage.times(Moment::SealBegun), 0);
    assert!(last < work * 11 / 10, "{work:?} of work took {last:?}");
    println!("the neighbour waited {wait:?}");
    wait < ROUND_TRIP * 2
}

#[test]
fn databases_that_together_overload_their_node_are_spread_and_then_keep_up() {
    play_with_each_read(4, config(), async |stage| {
        let busy = prepare(&stage, 4).await;
        let (capacity, time) = (capacity_per_s(&stage, &busy).await, seconds(20));
        let answered = flood(&stage, &busy, capacity * 3 / 2, time).await;
        let last = *answered.last().unwrap();
        assert!(last < time + seconds(1), "{last:?}");
    });
}

#[test]
fn a_runaway_tenant_causes_no_move_of_its_neighbours() {
    play_with_each_read(3, config(), async |stage| {
        let owned = prepare(&stage, 6).await;
        let (runaways, neighbours) = owned.split_at(3);
        let run_away = async |&database| {
            let request = count_to(QUICK, Some("runaway"), database);
            loop {
                insist(&stage, &request).await;
            }
        };
        let runaways = join_all(runaways.iter().cycle().take(12).map(&run_away));
        let load = join(runaways, flood(&stage, neighbours, 30, seconds(15)));
        stage.sim.within(seconds(15), load).await;
        assert!(stage.times(Moment::Rebalanced) > 0, "its own databases are spread");
        assert!(neighbours.iter().all(|&database| stage.owner(database) == OWNER));
    });
}

#[test]
fn an_overloaded_database_keeps_its_owner_at_useful_work_and_spares_its_neighbour() {
    play(4, with_quick_reads(fixed()), async |stage| assert!(overload(&stage, 1).await));
}

#[test]
fn so_does_one_whose_reads_wait_for_a_witness() {
    play_seeds(20, 4, fixed(), async |stage| assert!(overload(&stage, 1).await));
}

#[test]
fn an_overload_of_many_databases_ends_when_its_work_is_done_and_spares_their_neighbour() {
    play_with_each_read(4, fixed(), async |stage| assert!(overload(&stage, 60).await));
}

/// See journal/bugs/neighbour_waits_in_overload.md.
#[test]
#[should_panic(expected = "misses the bound")]
fn it_spares_their_neighbour_every_time() {
    play_until_missed(4, fixed(), async |stage| overload(&stage, 60).await);
}

/// Sends queries of so many `rows` at twice the rate that the owner can answer, and each is another
/// tenant's. Taking a call costs the owner a good part of running it. It is given twice the time that they need.
async fn crowd(stage: &Stage, rows: u64) {
    crowd_for(stage, rows, seconds(10), ATTEMPT_TIMEOUT, |_| async {}).await;
}

/// What is done `meanwhile` is given one of the owner's databases.
async fn crowd_for<F: Future>(
    stage: &Stage,
    rows: u64,
    time: Duration,
    timeout: Duration,
    meanwhile: impl FnOnce(usize) -> F,
) {
    let (per_poll, per_stopwatch_reading) =
        (Duration::from_micros(1_500), Duration::from_micros(100));
    let cost = CpuCost { per_poll, per_stopwatch_reading };
    let (databases, others) = (prepare(stage, 4).await, stage.all_but(OWNER));
    stage.host(OWNER).unwrap().set_cpu_cost(cost);
    let ask = |number: usize| {
        let request = count_to(rows, Some(&format!("t{number}")), databases[number % 4]);
        let (own, others) = (stage.clone(), others.clone());
        let client = async move {
            let attempt = || own.request(own.sim.dice().pick(&others), request.clone());
            while !matches!(own.sim.within(timeout, attempt()).await, Some(Ok(_))) {}
        };
        stage.sim.call(Process::WORLD, None, client.boxed())
    };
    let measure = async |client: usize| {
        for number in 0..25 {
            ask(25 * client + number).await;
        }
    };
    let each = stage.timed(join_all((0..8).map(&measure))).await.1 / 200;

    let (began, mut clients) = (stage.sim.now(), Vec::new());
    let load = async {
        while stage.sim.now() < began + time {
            clients.push(ask(200 + clients.len()));
            stage.sim.sleep(each / 2).await;
        }
    };
    join(load, meanwhile(databases[0])).await;
    let answered = stage.sim.within(3 * time, join_all(clients)).await;
    assert_eq!(stage.times(Moment::SealBegun), 0, "the crowd has got its owner sealed");
    assert!(answered.is_some(), "the crowd is not worked off");
}

#[test]
fn a_crowd_of_small_tenants_keeps_its_owner_at_useful_work() {
    play_with_each_read(4, fixed(), async |stage| crowd(&stage, 100).await);
}

/// A few places at each node would together be more calls than the owner can take.
#[test]
fn so_does_a_crowd_that_comes_through_many_nodes() {
    play_seeds_with_each_read(1, 17, fixed(), async |stage| crowd(&stage, 100).await);
}

/// A request that has had its burst waits behind every newcomer, while first turns come at once.
#[test]
fn a_crowd_of_tenants_whose_requests_outlast_a_burst_keeps_its_owner_at_useful_work() {
    play_with_each_read(4, fixed(), async |stage| crowd(&stage, 500).await);
}

/// Most leave before the owner can say that their calls have waited.
#[test]
fn a_crowd_whose_clients_give_up_within_a_second_keeps_its_owner_at_useful_work() {
    play_with_each_read(4, fixed(), async |stage| {
        crowd_for(&stage, 100, seconds(15), Duration::from_millis(600), |_| async {}).await;
    });
}

async fn stall_soon(stage: &Stage, time: Duration) {
    stage.sim.sleep(seconds(6)).await;
    let _stall = stage.bucket.inject(None, BucketFault::Stall);
    stage.sim.sleep(time).await;
}

#[test]
fn a_crowd_is_not_let_loose_on_its_owner_by_a_stall_of_the_bucket() {
    play_with_each_read(4, fixed(), async |stage| {
        crowd_for(&stage, 100, seconds(25), ATTEMPT_TIMEOUT, |_| stall_soon(&stage, seconds(8)))
            .await;
    });
}

#[test]
fn a_client_that_keeps_waiting_is_served_though_a_crowds_newcomers_never_stop_coming() {
    play_with_each_read(4, fixed(), async |stage| {
        let (stage, others) = (&stage, &stage.all_but(OWNER));
        let write = move |database, number: usize| async move {
            stage.sim.sleep(seconds(5 + number as u64)).await;
            let once = Manner::once_via(others[number % others.len()]);
            stage.clients.write(&name(database), ROW, once).await.expect("a calm write is refused");
        };
        let stall = stall_soon(stage, seconds(4));
        let calm = |database| join(stall, join_all((0..12).map(move |n| write(database, n))));
        crowd_for(stage, 100, seconds(30), ATTEMPT_TIMEOUT, calm).await;
    });
}

async fn pings_during(stage: &Stage, work: impl Future) -> u64 {
    let before = stage.network.pings();
    work.await;
    stage.network.pings() - before
}

#[test]
fn an_owner_that_says_it_is_busy_is_not_pinged_for_each_call_that_is_overdue() {
    play_with_each_read(2, fixed(), async |stage| {
        let (owned, via) = (prepare(&stage, 2).await, stage.all_but(OWNER)[0]);
        let (locked, time) = (name(owned[0]), seconds(4));
        let usual = pings_during(&stage, stage.sim.sleep(time)).await;
        let capacity = capacity_per_s(&stage, &owned[1..]).await;
        let write = async |number: u32| {
            stage.sim.sleep(ROUND_TRIP * 3 + ROUND_TRIP * number / 4).await;
            stage.clients.write(&locked, ROW, Manner::once_via(via)).await.unwrap();
        };
        let transaction = stage.clients.transact(&locked, ROW, time, Manner::once_via(OWNER));
        let overdue = join(transaction, join_all((0..30).map(&write)));
        let overload = flood(&stage, &owned[1..], 2 * capacity, 2 * time);
        let pings = beside(overload, pings_during(&stage, overdue)).await;
        assert!(pings < usual * 3 / 2, "{pings}, against {usual}");
    });
}

#[test]
fn writes_that_are_sent_back_and_retried_apply_once_although_their_overloaded_owner_dies() {
    play_with_each_read(4, fixed(), async |stage| {
        let owned = prepare(&stage, 3).await;
        let manner = Manner { timeout: ATTEMPT_TIMEOUT, ..Manner::DOGGED };
        let write = async |number: usize| {
            stage.clients.write(&name(owned[number % owned.len()]), ROW, manner).await.unwrap()
        };
        let crash = async {
            stage.sim.sleep(seconds(2)).await;
            assert_eq!(stage.metric(OWNER, "roost_overloaded"), 1.0);
            stage.crash(OWNER);
        };
        join(join_all((0..3_000).map(&write)), crash).await;
        join_all(owned.iter().map(async |&it| stage.clients.read_back(&name(it)).await)).await;
    });
}

#[test]
fn a_tenant_with_200_runaway_queries_gets_one_share_and_no_node_is_sealed() {
    play_with_each_read(2, fixed(), async |stage| {
        let owned = prepare(&stage, 201).await;
        let (&calm, runaways) = owned.split_first().unwrap();
        let slow_query = count_to(SLOW, None, calm);
        let (_, alone) = stage.timed(insist(&stage, &slow_query)).await;

        let run_away = async |&database| {
            loop {
                let _ = stage.request(OWNER, count_to(ENDLESS, Some("runaway"), database)).await;
            }
        };
        let neighbour = async {
            for _ in 0..3 {
                let wait = neighbours_wait(&stage, calm).await;
                let (_, shared) = stage.timed(insist(&stage, &slow_query)).await;
                assert!(wait < ROUND_TRIP * 2, "{wait:?}");
                assert!(shared < alone * 3, "{alone:?} alone, and {shared:?} beside them");
            }
        };
        beside(join_all(runaways.iter().map(&run_away)), neighbour).await;
        assert_eq!(stage.times(Moment::SealBegun), 0);
    });
}

/// The ten seconds of each would together outlast the requests. So none has shown that it is a
/// runaway, and each is refused until it is sent again and has the thread to itself.
#[test]
fn runaway_queries_that_share_their_threads_are_each_stopped_before_their_deadline() {
    play_with_each_read(1, fixed(), async |stage| {
        let run_away = async |&database| {
            stage.timed(stage.request(OWNER, count_to(ENDLESS, None, database))).await
        };
        let databases = prepare(&stage, 8).await;
        for (reply, took) in join_all(databases.iter().map(&run_away)).await {
            assert!(matches!(reply, Err(Unanswered::Failed(Failure::Overloaded(_)))), "{reply:?}");
            assert!(seconds(14) < took && took < seconds(16), "{took:?}");
        }
        let (reply, took) = run_away(&databases[0]).await;
        assert!(format!("{reply:?}").contains("SQLITE_INTERRUPT"), "{reply:?}");
        assert!(seconds(9) < took && took < seconds(11), "{took:?}");
    });
}

#[test]
fn a_runaway_that_can_have_its_time_before_its_deadline_is_told_that_it_is_one() {
    play_with_each_read(1, fixed(), async |stage| {
        let owned = prepare(&stage, 2).await;
        let runaway = stage.timed(stage.request(OWNER, count_to(ENDLESS, None, owned[0])));
        let slow = count_to(15 * SLOW, None, owned[1]);
        let ((reply, took), _) = join(runaway, stage.request(OWNER, slow)).await;
        assert!(format!("{reply:?}").contains("SQLITE_INTERRUPT"), "{reply:?}");
        assert!(seconds(15) < took && took < seconds(18), "{took:?}");
    });
}

/// Each of the runaways is another tenant's, so the query has too small a share to end in time.
fn count_beside_runaways(rows: u64, runaways: usize) {
    play_with_each_read(1, fixed(), move |stage| async move {
        let owned = prepare(&stage, runaways + 1).await;
        let (&calm, others) = owned.split_first().unwrap();
        let query = count_to(rows, None, calm);
        let run_away = async |&database| {
            loop {
                let _ = stage.request(OWNER, count_to(ENDLESS, None, database)).await;
            }
        };
        let crowded = stage.timed(stage.request(OWNER, query.clone()));
        let (reply, took) = beside(join_all(others.iter().map(&run_away)), crowded).await;
        assert!(took > seconds(14), "{took:?}");
        let alone = stage.request(OWNER, query).await;
        assert!(format!("{alone:?}").contains(&rows.to_string()), "{alone:?}");
        assert!(reply.is_err() || reply == alone, "it failed for good: {reply:?}");
    });
}

#[test]
fn a_cheap_query_is_not_taken_for_a_runaway_however_long_it_waits() {
    count_beside_runaways(SLOW, 100);
}

#[test]
fn a_query_of_several_seconds_is_not_taken_for_a_runaway() {
    count_beside_runaways(15 * SLOW, 7);
}

/// Twelve queries of two seconds. Each has a twelfth of the thread, so none can end by its deadline.
#[test]
fn slow_queries_that_are_too_many_to_end_together_end_in_turn() {
    play_with_each_read(1, fixed(), async |stage| {
        let ask_until_answered = async |&database| {
            let query = count_to(5 * SLOW, None, database);
            while stage.request(OWNER, query.clone()).await.is_err() {}
        };
        let databases = prepare(&stage, 12).await;
        let (_, alone) = stage.timed(ask_until_answered(&databases[0])).await;
        assert!(alone < seconds(3), "one took {alone:?}");
        let all = join_all(databases.iter().map(&ask_until_answered));
        let answered = stage.sim.within(seconds(60), all).await;
        assert!(answered.is_some(), "24 s of slow queries were not worked off in a minute");
    });
}

/// Even two at a time are too many.
#[test]
fn queries_that_each_need_a_whole_thread_end_in_turn() {
    play_with_each_read(1, fixed(), async |stage| {
        let ask_until_answered = async |&database| {
            let query = count_to(21 * SLOW, None, database);
            while stage.request(OWNER, query.clone()).await.is_err() {}
        };
        let databases = prepare(&stage, 3).await;
        let all = join_all(databases.iter().map(&ask_until_answered));
        assert!(stage.sim.within(seconds(75), all).await.is_some(), "they never end");
    });
}

#[test]
fn slow_queries_whose_clients_give_up_early_end_in_turn_and_hold_up_no_small_commit() {
    play_with_each_read(1, fixed(), async |stage| {
        let databases = prepare(&stage, 16).await;
        let ask = async |&database| insist(&stage, &count_to(SLOW, None, database)).await;
        let all = stage.sim.within(seconds(20), join_all(databases.iter().map(&ask)));
        let commits = async {
            stage.sim.sleep(ATTEMPT_TIMEOUT).await;
            neighbours_wait(&stage, databases[15]).await
        };
        let (answered, wait) = join(all, commits).await;
        assert!(answered.is_some(), "they never end");
        assert!(wait < ROUND_TRIP * 4, "it may wait for its account's CPU, and no more: {wait:?}");
    });
}

#[test]
fn slow_queries_whose_retries_have_other_bodies_end_in_turn() {
    play_with_each_read(1, fixed(), async |stage| {
        let databases = prepare(&stage, 16).await;
        let ask = async |&database| {
            for rows in SLOW.. {
                let attempt = stage.request(OWNER, count_to(rows, None, database));
                if let Some(Ok(_)) = stage.sim.within(ATTEMPT_TIMEOUT, attempt).await {
                    return;
                }
            }
        };
        let all = join_all(databases.iter().map(&ask));
        assert!(stage.sim.within(seconds(20), all).await.is_some(), "they never end");
    });
}

/// Each attempt of `count` clients on `databases` has another body, and ends with the node's answer.
fn ask_in_other_words(count: usize, databases: usize, rows: u64, time: Duration) {
    play_seeds_with_each_read(1, 1, fixed(), move |stage| async move {
        let (stage, databases) = (&stage, &prepare(&stage, databases).await);
        let ask = async |client: usize| {
            let database = databases[client % databases.len()];
            for rows in (rows + client as u64..).step_by(count) {
                if stage.request(OWNER, count_to(rows, None, database)).await.is_ok() {
                    return;
                }
            }
        };
        let all = join_all((0..count).map(&ask));
        assert!(stage.sim.within(time, all).await.is_some(), "they never end");
    });
}

#[test]
fn so_do_those_of_one_database() {
    ask_in_other_words(12, 1, 5 * SLOW, seconds(150));
}

#[test]
fn so_do_those_that_each_need_a_whole_thread() {
    ask_in_other_words(3, 3, 21 * SLOW, seconds(100));
}

#[test]
fn so_do_hundreds() {
    ask_in_other_words(300, 300, SLOW / 4, seconds(120));
}

#[test]
fn the_reruns_of_two_tenants_runaways_get_no_other_tenants_rerun_refused() {
    play_with_each_read(1, fixed(), async |stage| {
        let databases = prepare(&stage, 3).await;
        let give_up_and_ask_again = async |request: Request, pause| {
            let first = stage.request(OWNER, request.clone());
            assert!(stage.sim.within(ATTEMPT_TIMEOUT, first).await.is_none(), "it is too quick");
            stage.sim.sleep(pause).await;
            stage.request(OWNER, request).await
        };
        let runaways = (0..4).map(|n| count_to(ENDLESS + n as u64, None, databases[n % 2]));
        let runaways = join_all(runaways.map(|it| give_up_and_ask_again(it, seconds(1))));
        let calm = give_up_and_ask_again(count_to(5 * SLOW, None, databases[2]), seconds(2));
        beside(runaways, calm).await.unwrap();
    });
}

#[test]
fn a_readers_runaway_queries_do_not_stop_their_databases_writers() {
    play_with_each_read(1, fixed(), async |stage| {
        let database = prepare(&stage, 1).await[0];
        let caller = Caller { read_only: true, ..Caller::ANY_WRITER };
        let endless = Request { caller, ..count_to(ENDLESS, Some("guest"), database) };
        let runaways = join_all((0..200).map(|_| stage.request(OWNER, endless.clone())));
        let wait = beside(runaways, neighbours_wait(&stage, database)).await;
        assert!(wait < ROUND_TRIP * 2, "{wait:?}");
    });
}

#[test]
fn a_guests_runaway_queries_do_not_stop_another_tenant_of_their_database() {
    play_with_each_read(1, fixed(), async |stage| {
        let database = prepare(&stage, 1).await[0];
        let endless = count_to(ENDLESS, Some("guest"), database);
        let runaways = join_all((0..200).map(|_| stage.request(OWNER, endless.clone())));
        let wait = beside(runaways, neighbours_wait(&stage, database)).await;
        assert!(wait < ROUND_TRIP * 2, "{wait:?}");
    });
}

#[test]
fn copies_of_a_waiting_write_join_it_and_take_no_turns_from_their_database() {
    play_with_each_read(2, fixed(), async |stage| {
        let database = prepare(&stage, 1).await[0];
        let sql = "CREATE TABLE once AS WITH RECURSIVE n(i) AS \
            (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT count(*) FROM n";
        let requests = json!([{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]);
        let write = pipeline(database, json!({ "requests": requests }).to_string());
        let write = Request { idempotency_key: Some("once".into()), ..write };
        let copies = join_all((0..200).map(|_| stage.request(OWNER, write.clone())));
        let read = async {
            stage.sim.sleep(ROUND_TRIP).await;
            stage.timed(insist(&stage, &count_to(QUICK, None, database))).await.1
        };
        let (replies, read_took) = join(copies, read).await;
        assert!(replies.iter().all(|reply| reply.is_ok() && *reply == replies[0]));
        assert!(read_took < stage.witness_wait() + ROUND_TRIP / 2, "{read_took:?}");
    });
}

#[test]
fn a_client_that_retries_each_refusal_at_once_makes_few_attempts() {
    play_with_each_read(1, Config { memory_bytes: 1 << 30, ..fixed() }, async |stage| {
        let database = prepare(&stage, 1).await[0];
        let too_large = pipeline(database, vec![0; 50 << 20]);
        let holder = stage.node(OWNER).unwrap().memory().holder(&Account::own(&name(database)));
        let _held = holder.charge(Use::Requests, 200 << 20);
        let (end, mut attempts) = (stage.sim.now() + seconds(6), 0);
        while stage.sim.now() < end {
            let answer = stage.request(OWNER, too_large.clone()).await;
            assert!(
                matches!(answer, Err(Unanswered::Failed(Failure::Overloaded(_)))),
                "{answer:?}"
            );
            attempts += 1;
            assert!(attempts <= 6);
        }
    });
}

#[test]
fn a_begin_that_was_slow_and_dropped_gets_no_other_clients_refused() {
    play_with_each_read(1, fixed(), async |stage| {
        let database = prepare(&stage, 1).await[0];
        let query = format!(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) \
             SELECT count(*) FROM n",
            SLOW / 2
        );
        let requests = [&query, "BEGIN IMMEDIATE", "ROLLBACK"]
            .map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
        let body = json!({ "requests": requests }).to_string();
        let send = || stage.request(OWNER, pipeline(database, body.clone()));
        let crowd = async {
            stage.sim.sleep(seconds(1) / 2).await;
            assert!(stage.sim.within(seconds(3) / 2, send()).await.is_none(), "it did not wait");
            stage.sim.sleep(ROUND_TRIP).await;
            join_all((0..4).map(|_| send())).await.into_iter().for_each(|it| drop(it.unwrap()));
        };
        let busy = name(database);
        let transaction = stage.clients.transact(&busy, ROW, seconds(4), Manner::once_via(OWNER));
        assert!(join(transaction, crowd).await.0.is_some());
    });
}

#[test]
fn writers_that_gave_up_waiting_for_their_turn_wait_again_and_are_not_refused() {
    play_with_each_read(1, fixed(), async |stage| {
        let database = prepare(&stage, 1).await[0];
        let give_up_and_ask_again = async |writer| {
            let query = format!(
                "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {QUICK}) \
                 SELECT count(*), {writer} FROM n"
            );
            let requests = [&query, "BEGIN IMMEDIATE", "ROLLBACK"]
                .map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
            let request = pipeline(database, json!({ "requests": requests }).to_string());
            stage.sim.sleep(seconds(1) / 2).await;
            let first = stage.request(OWNER, request.clone());
            assert!(stage.sim.within(seconds(3) / 2, first).await.is_none(), "it did not wait");
            stage.sim.sleep(ROUND_TRIP).await;
            stage.request(OWNER, request).await.unwrap();
        };
        let busy = name(database);
        let transaction = stage.clients.transact(&busy, ROW, seconds(4), Manner::once_via(OWNER));
        assert!(join(transaction, join_all((0..3).map(give_up_and_ask_again))).await.0.is_some());
    });
}
