//! Which of a node's open databases to checkpoint, to put to sleep, or to move.
//!
//! The node asks twice a second, with the standing of all its databases, so that none needs a timer of
//! its own. A plan is only good for its round: what is not begun by the next is planned again.

use std::cmp::Reverse;
use std::time::Duration;

use roost_format::TermId;
use rustc_hash::FxHashSet;

/// Some stores refuse to write one key more often.
pub const MIN_SWAP_GAP: Duration = Duration::from_secs(1);
/// A move delays the database's requests by a few round trips, so only some go at a time.
const MOVES_PER_ROUND: usize = 12;
/// A move on a slow route lasts this many rounds. If more are under way they stand in a queue, and others would only join it.
const ROUNDS_UNDER_WAY: usize = 4;
/// A database whose requests are closer than this would miss pages from the moment that it moved.
const BUSY_GAP: Duration = Duration::from_millis(200);
/// One whose requests are closer than this is not worth putting to sleep in order to move it.
const SPARED_GAP: Duration = Duration::from_millis(800);
/// A move that failed is tried again after this long, and then after twice as long each time.
const FIRST_MOVE_BACKOFF: Duration = Duration::from_secs(2);
const LONGEST_MOVE_BACKOFF: Duration = Duration::from_secs(60);
/// A database that never sleeps is checkpointed this often, however little it owes.
const LONGEST_IN_THE_LOG: Duration = Duration::from_secs(3600);
/// One that has been idle for one part in this many of the time before a sleep will probably sleep.
const DROWSY_AFTER_PARTS: u32 = 3;
/// On a full node, smaller checkpoints would free next to nothing, and take the writes of the sleeps that would.
pub const SMALLEST_EARLY_CHECKPOINT_BYTES: u64 = 256 << 10;
/// Expiry has a checkpoint of its own only after this many times the idleness that leads to a sleep.
const EXPIRY_WAITS_SLEEPS: u32 = 5;
/// More than a round can begin.
const MAX_JOBS: usize = 1024;

/// One open database, as a plan sees it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// Since its last request.
    pub idle: Duration,
    /// The time between its requests, of late.
    pub request_gap: Duration,
    /// Since its record was last written.
    pub since_swap: Duration,
    pub uncheckpointed_bytes: u64,
    /// Those bytes and the log's records of them: what a successor would replay, and what it would read.
    pub owed_bytes: u64,
    /// Its history that could go to an [archive](crate::archiving).
    pub unarchived_bytes: usize,
    /// A dead term cannot be swept until it has been checkpointed.
    pub has_borrowed: bool,
    /// Its history has waited too long for a checkpoint that would expire it.
    pub is_expiry_overdue: bool,
    /// An earlier job is still under way.
    pub is_in_maintenance: bool,
    /// No transaction or transfer would be lost if its epoch ended.
    pub may_sleep: bool,
    /// Its home, if that is another node and a move could be tried now.
    pub home_elsewhere: Option<Home>,
}

impl Standing {
    /// Whether it is neither busy nor near enough to its sleep to be given one.
    pub fn is_uneventful(&self, sleep_after: Duration) -> bool {
        self.request_gap >= BUSY_GAP && self.idle < nearly_asleep(sleep_after)
    }

    /// The least is the best to checkpoint.
    ///
    /// A checkpoint is worth the bytes that it frees times how long they would take to gather again, which
    /// gives the fewest writes for a given total. Going by size alone would checkpoint the busiest databases
    /// over and over. One that is about to sleep comes last, since its release will free its bytes for nothing.
    fn checkpoint_rank(&self, limits: &Limits) -> impl Ord + use<> {
        let is_drowsy = self.may_sleep && self.idle > limits.sleep_after / DROWSY_AFTER_PARTS;
        (is_drowsy, Reverse(u128::from(self.owed_bytes) * self.since_swap.as_millis()))
    }

    /// Most databases soon sleep, and their releases expire their history for nothing.
    fn must_expire(&self, limits: &Limits) -> bool {
        self.is_expiry_overdue
            && self.since_swap
                >= limits.sleep_after.saturating_mul(EXPIRY_WAITS_SLEEPS).min(LONGEST_IN_THE_LOG)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Home {
    pub term: TermId,
    /// It was chosen by load. Otherwise it has just joined, and every node has databases for it.
    pub is_assigned: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A database that has been idle for this long is put to sleep.
    pub sleep_after: Duration,
    /// One database is checkpointed when it alone has more than this.
    pub checkpoint_at_bytes: u64,
    /// Checkpoints keep what all databases owe below this.
    pub owed_target_bytes: u64,
    /// What the databases must give back, so that the node does not become short of memory.
    pub surplus_memory_bytes: u64,
    /// How many databases may be sent to a node that has just joined, in this round.
    pub moves_per_home: usize,
    /// How many the budget lets it send to homes that were chosen by load. A few go whatever it is.
    pub moves_by_load: usize,
    /// Handovers are too few to relieve such a node. What is away from home then sleeps, and wakes there.
    pub is_short_of_memory: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Checkpoint,
    Sleep,
    MoveTo(TermId),
}

/// Keeps each database's first job. A second one's swap would lose to the first's, and end the term.
pub fn one_job_each(
    jobs: impl Iterator<Item = (usize, Job)>,
) -> impl Iterator<Item = (usize, Job)> {
    let mut has_a_job = FxHashSet::default();
    jobs.filter(move |&(index, _)| has_a_job.insert(index))
}

/// The jobs that are due, most pressing first, each with its index in `databases`.
///
/// A round may get no further than its first job, so the kinds take turns, and `round` decides which begins.
pub fn plan(databases: &[Standing], limits: &Limits, round: u64) -> Vec<(usize, Job)> {
    let (mut sleeps, mut awake) = (Vec::new(), Vec::new());
    let (mut unattended_bytes, mut promised_bytes) = (0, 0);
    let spared = busiest_away(databases, limits);
    for (index, database) in databases.iter().enumerate() {
        if database.is_in_maintenance {
            promised_bytes += database.owed_bytes;
            continue;
        }
        unattended_bytes += database.owed_bytes;
        if database.since_swap < MIN_SWAP_GAP {
            continue;
        }
        let must_leave = limits.is_short_of_memory
            && database.home_elsewhere.is_some()
            && !is_worth_warming(database.request_gap)
            && !spared.contains(&index);
        if (database.idle >= limits.sleep_after || must_leave) && database.may_sleep {
            sleeps.push((index, Job::Sleep));
            promised_bytes += database.owed_bytes;
        } else {
            awake.push((index, database));
        }
    }
    let relief = relief(&awake, limits.surplus_memory_bytes.saturating_sub(promised_bytes), limits);
    let is_moving = |it: &&Standing| it.is_in_maintenance && it.home_elsewhere.is_some();
    let moves = moves(&awake, databases.iter().filter(is_moving).count(), limits);
    let staying =
        awake.into_iter().filter(|(index, _)| moves.iter().all(|(moved, _)| moved != index));
    let staying = staying
        .filter(|(_, it)| it.owed_bytes > 0 || it.has_borrowed || it.must_expire(limits))
        .collect();
    let mut kinds = [checkpoints(staying, unattended_bytes, limits), sleeps, moves];
    kinds.rotate_left((round % 3) as usize);
    let mut jobs: Vec<_> =
        kinds.into_iter().flat_map(|kind| kind.into_iter().enumerate()).collect();
    jobs.sort_by_key(|&(turn, _)| turn);
    one_job_each(jobs.into_iter().map(|(_, job)| job).chain(relief)).take(MAX_JOBS).collect()
}

/// Those that wait for a handover even on a node that is short of memory. Put to sleep, they would be
/// wanted again at once, and would queue for the bucket behind all the others that it puts to sleep.
fn busiest_away(databases: &[Standing], limits: &Limits) -> Vec<usize> {
    let all = databases.iter().enumerate().take_while(|_| limits.is_short_of_memory);
    let away = all.filter(|(_, it)| it.home_elsewhere.is_some() && it.request_gap < SPARED_GAP);
    let mut away = Vec::from_iter(away.map(|(index, it)| (it.request_gap, index)));
    away.sort_unstable();
    away.into_iter().take(MOVES_PER_ROUND).map(|(_, index)| index).collect()
}

/// Whether a database's next owner should fetch all its pages before it takes over.
pub fn is_worth_warming(request_gap: Duration) -> bool {
    request_gap < BUSY_GAP
}

/// How long to leave a database alone after this many moves in a row were called off.
pub fn move_backoff(failures: u32) -> Duration {
    (FIRST_MOVE_BACKOFF * 2u32.pow(failures.clamp(1, 16) - 1)).min(LONGEST_MOVE_BACKOFF)
}

/// The busiest first. They gain the most, and the idlest may fall asleep before their turn.
fn moves(awake: &[(usize, &Standing)], under_way: usize, limits: &Limits) -> Vec<(usize, Job)> {
    let away =
        awake.iter().filter_map(|(index, it)| Some((it.request_gap, *index, it.home_elsewhere?)));
    let mut away: Vec<_> = away.collect();
    away.sort_by_key(|&(request_gap, ..)| request_gap);
    let mut moves = Vec::new();
    let room = (limits.moves_by_load * ROUNDS_UNDER_WAY).saturating_sub(under_way);
    let most_by_load = MOVES_PER_ROUND.max(room.min(limits.moves_by_load));
    for (_, index, home) in away {
        let to_home = || moves.iter().filter(|(_, job)| *job == Job::MoveTo(home.term)).count();
        let may_go = match home.is_assigned {
            true => moves.len() < most_by_load,
            false => moves.len() < MOVES_PER_ROUND && to_home() < limits.moves_per_home,
        };
        if may_go {
            moves.push((index, Job::MoveTo(home.term)));
        }
    }
    moves
}

/// From this much idleness on, a database may be put to sleep for its memory.
pub(crate) fn nearly_asleep(sleep_after: Duration) -> Duration {
    sleep_after - sleep_after / DROWSY_AFTER_PARTS
}

/// The jobs that give back `bytes` of memory for the fewest writes.
///
/// A database that is near the end of its wait for sleep goes first, since that write is all but certain to
/// be made anyway. Sleeps any earlier would be followed by too many wakes: see journal/checkpoints.md.
fn relief(awake: &[(usize, &Standing)], mut bytes: u64, limits: &Limits) -> Vec<(usize, Job)> {
    let nearly_asleep = nearly_asleep(limits.sleep_after);
    let offers = awake.iter().take_while(|_| bytes > 0).filter_map(|&(index, it)| {
        let sleeps = it.may_sleep && it.idle >= nearly_asleep;
        let job = if sleeps { Job::Sleep } else { Job::Checkpoint };
        (sleeps || it.uncheckpointed_bytes >= SMALLEST_EARLY_CHECKPOINT_BYTES)
            .then_some((index, job, it))
    });
    let mut offers = Vec::from_iter(offers);
    offers.sort_by_cached_key(|(_, job, it)| (*job != Job::Sleep, it.checkpoint_rank(limits)));
    let taken = offers.into_iter().take_while(|(_, _, it)| {
        let is_needed = bytes > 0;
        bytes = bytes.saturating_sub(it.owed_bytes);
        is_needed
    });
    taken.map(|(index, job, _)| (index, job)).collect()
}

/// Those that are due on their own account, largest first, and then as many as bring the total down.
fn checkpoints(
    candidates: Vec<(usize, &Standing)>,
    mut unattended_bytes: u64,
    limits: &Limits,
) -> Vec<(usize, Job)> {
    let (mut due, mut rest): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|(_, it)| {
        it.has_borrowed
            || it.must_expire(limits)
            || it.uncheckpointed_bytes > limits.checkpoint_at_bytes
            || it.since_swap >= LONGEST_IN_THE_LOG
    });
    due.sort_by_key(|(_, it)| Reverse(it.uncheckpointed_bytes));
    unattended_bytes -= due.iter().map(|(_, it)| it.owed_bytes).sum::<u64>();
    if unattended_bytes > limits.owed_target_bytes {
        rest.sort_by_cached_key(|(_, it)| it.checkpoint_rank(limits));
        due.extend(rest.into_iter().take_while(|(_, it)| {
            let is_over = unattended_bytes > limits.owed_target_bytes;
            unattended_bytes -= it.owed_bytes;
            is_over
        }));
    }
    due.into_iter().map(|(index, _)| (index, Job::Checkpoint)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits {
        sleep_after: Duration::from_secs(60),
        checkpoint_at_bytes: 100,
        owed_target_bytes: 150,
        surplus_memory_bytes: 0,
        moves_per_home: 2,
        moves_by_load: 0,
        is_short_of_memory: false,
    };

    fn with_bytes(uncheckpointed_bytes: u64) -> Standing {
        let since_swap = MIN_SWAP_GAP;
        let owed_bytes = uncheckpointed_bytes;
        Standing {
            since_swap,
            uncheckpointed_bytes,
            owed_bytes,
            may_sleep: true,
            ..Standing::default()
        }
    }

    fn idle() -> Standing {
        Standing { idle: LIMITS.sleep_after, ..with_bytes(0) }
    }

    fn at_home_on(home: u64) -> Standing {
        Standing {
            home_elsewhere: Some(Home { term: TermId(home), is_assigned: false }),
            ..with_bytes(0)
        }
    }

    #[test]
    fn the_largest_are_checkpointed_until_the_rest_fit_the_target() {
        let jobs = plan(&[50, 90, 20, 80, 60].map(with_bytes), &LIMITS, 0);
        assert_eq!(jobs, [(1, Job::Checkpoint), (3, Job::Checkpoint)]);
        assert_eq!(plan(&[30, 101].map(with_bytes), &LIMITS, 0), [(1, Job::Checkpoint)]);
    }

    #[test]
    fn commits_that_gathered_slowly_go_first_and_those_of_a_drowsy_database_last() {
        let slow = Standing { since_swap: MIN_SWAP_GAP * 100, ..with_bytes(40) };
        let drowsy = Standing { idle: LIMITS.sleep_after / 2, ..slow };
        let jobs = plan(&[drowsy, with_bytes(90), slow], &LIMITS, 0);
        assert_eq!(jobs, [(2, Job::Checkpoint)]);
        let jobs = plan(&[drowsy; 4], &LIMITS, 0);
        assert_eq!(jobs, [(0, Job::Checkpoint)]);
    }

    #[test]
    fn surplus_memory_comes_first_from_early_sleeps_and_never_from_small_checkpoints() {
        const LARGE: u64 = SMALLEST_EARLY_CHECKPOINT_BYTES;
        let idle_for = |s| Standing { idle: Duration::from_secs(s), ..with_bytes(LARGE) };
        let promised = Standing { is_in_maintenance: true, ..idle_for(0) };
        let databases = [idle_for(30), idle_for(0), idle_for(50), with_bytes(LARGE - 1), promised];
        let jobs = |surplus_memory_bytes| {
            let roomy =
                Limits { checkpoint_at_bytes: u64::MAX, owed_target_bytes: u64::MAX, ..LIMITS };
            plan(&databases, &Limits { surplus_memory_bytes, ..roomy }, 0)
        };
        assert_eq!(jobs(LARGE), []);
        assert_eq!(jobs(2 * LARGE), [(2, Job::Sleep)]);
        assert_eq!(jobs(9 * LARGE), [(2, Job::Sleep), (1, Job::Checkpoint), (0, Job::Checkpoint)]);
    }

    #[test]
    fn moves_by_load_go_busiest_first_as_fast_as_the_budget_allows_unless_they_queue() {
        let leaving = |ms: u64| Standing {
            home_elsewhere: Some(Home { term: TermId(1), is_assigned: true }),
            request_gap: Duration::from_millis(1000 - ms),
            ..with_bytes(0)
        };
        let mut databases = Vec::from_iter((0..300).map(leaving));
        let moved = |databases: &[Standing]| {
            let jobs = plan(databases, &Limits { moves_by_load: 50, ..LIMITS }, 0);
            Vec::from_iter(jobs.into_iter().map(|(index, _)| index))
        };
        assert_eq!(moved(&databases), Vec::from_iter((250..300).rev()));
        databases[130..].iter_mut().for_each(|it| it.is_in_maintenance = true);
        assert_eq!(moved(&databases), Vec::from_iter((100..130).rev()));
        databases[100..].iter_mut().for_each(|it| it.is_in_maintenance = true);
        assert_eq!(moved(&databases).len(), MOVES_PER_ROUND);
    }

    #[test]
    fn no_commit_stays_in_the_log_for_ever() {
        let after = |since_swap| plan(&[Standing { since_swap, ..with_bytes(1) }], &LIMITS, 0);
        assert_eq!(after(LONGEST_IN_THE_LOG / 2), []);
        assert_eq!(after(LONGEST_IN_THE_LOG), [(0, Job::Checkpoint)]);
    }

    #[test]
    fn a_database_that_is_wanted_for_its_memory_is_not_checkpointed_too() {
        let jobs = [(0, Job::Sleep), (1, Job::Checkpoint), (0, Job::Checkpoint)];
        assert_eq!(one_job_each(jobs.into_iter()).collect::<Vec<_>>(), jobs[..2]);
    }

    #[test]
    fn a_database_in_maintenance_or_just_written_is_left_alone() {
        let busy = Standing { is_in_maintenance: true, ..with_bytes(999) };
        let just_written = Standing { since_swap: Duration::ZERO, ..idle() };
        assert_eq!(plan(&[busy, just_written, with_bytes(90)], &LIMITS, 0), []);
    }

    #[test]
    fn a_database_that_may_not_sleep_is_still_checkpointed() {
        let held = Standing { may_sleep: false, idle: LIMITS.sleep_after, ..with_bytes(101) };
        assert_eq!(plan(&[held], &LIMITS, 0), [(0, Job::Checkpoint)]);
    }

    #[test]
    fn no_home_is_sent_more_than_it_can_claim() {
        let jobs = plan(&[7, 7, 7, 8].map(at_home_on), &LIMITS, 0);
        let [to_7, to_8] = [7, 8].map(|home| Job::MoveTo(TermId(home)));
        assert_eq!(jobs, [(0, to_7), (1, to_7), (3, to_8)]);
    }

    #[test]
    fn a_node_that_is_short_of_memory_puts_to_sleep_all_but_the_busy_of_what_is_away_from_home() {
        let with_gap = |ms| Standing { request_gap: Duration::from_millis(ms), ..at_home_on(7) };
        let limits = Limits { is_short_of_memory: true, ..LIMITS };
        let jobs = plan(&[900, 1, 5_000].map(with_gap), &limits, 0);
        assert_eq!(jobs, [(0, Job::Sleep), (1, Job::MoveTo(TermId(7))), (2, Job::Sleep)]);

        let jobs = plan(&Vec::from_iter((500..530).map(with_gap)), &limits, 0);
        let sleeps = jobs.iter().filter(|(_, job)| *job == Job::Sleep).map(|&(index, _)| index);
        assert!(sleeps.eq(MOVES_PER_ROUND..30), "{jobs:?}");
    }

    #[test]
    fn the_busiest_databases_move_first() {
        let with_gap = |ms| Standing { request_gap: Duration::from_millis(ms), ..at_home_on(7) };
        let jobs = plan(&[900, 1, 5_000, 30].map(with_gap), &LIMITS, 0);
        assert_eq!(jobs, [1, 3].map(|index| (index, Job::MoveTo(TermId(7)))));
    }

    #[test]
    fn every_kind_of_job_comes_first_in_some_round() {
        let databases = [with_bytes(200), with_bytes(200), idle(), idle(), at_home_on(7)];
        let firsts = [0, 1, 2].map(|round| plan(&databases, &LIMITS, round)[0].1);
        assert_eq!(firsts, [Job::Checkpoint, Job::Sleep, Job::MoveTo(TermId(7))]);
    }
}
