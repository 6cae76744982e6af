//! An honest history passes, and each rule has a doctored one that must fail it.

mod degraded;
mod moves;
mod rebalancing;
mod stalls;
mod story;

use self::story::{Story, nodes};
use super::Rule;
use crate::history::*;
use crate::timeline::FaultKind;

#[test]
fn an_honest_history_with_retries_and_a_failover_passes() {
    use Op::*;
    let mut story = Story::new();
    for op in [Update, Recent, Transfer, Point, Interactive, Scan, Trim, History, Head] {
        story.answer(op);
    }
    let [landed, vanished, retried] = [Append; 3].map(|op| story.begin(op));
    story.request(landed).role = Role::Probe;
    story.request(vanished).role = Role::Probe;
    story.fail(landed, Failure::TimedOut);
    story.fail(vanished, Failure::OutcomeUnknown);
    story.apply(landed);
    story.fault(FaultKind::Freeze, &[0], Some(15.0));
    story.fail(retried, Failure::Retry);
    (story.now, story.epoch) = (story.now + 12.0, 2);
    story.finish(retried);
    story.answer(Recent);
    assert_eq!(story.broken(), []);
    assert!(story.is_moved());
}

#[test]
fn an_acknowledged_write_that_is_gone_fails() {
    let mut story = Story::new();
    story.answer(Op::Transfer);
    story.roll_back(1);
    assert_eq!(story.broken(), [Rule::LostWrite]);
}

#[test]
fn an_acknowledged_write_whose_place_was_taken_fails() {
    let mut story = Story::new();
    story.answer(Op::Append);
    story.roll_back(1);
    story.answer(Op::Append);
    assert_eq!(story.broken(), [Rule::LostWrite, Rule::Stale]);
    let verdict = story.verdict(ReadBack::Found(story.end()));
    assert_eq!(verdict.total(), "violations 2 (P1 LostWrite: 1, P2 Stale: 1)");
}

#[test]
fn a_database_that_is_missing_or_damaged_at_the_end_fails() {
    let story = Story::new();
    for missing in [ReadBack::NotTried, ReadBack::Empty, ReadBack::Failed("500".into())] {
        assert_eq!(story.broken_with(missing), [Rule::Unreadable]);
    }
    let damaged = FinalState { integrity: "page 7 is never used".into(), ..story.end() };
    assert_eq!(story.broken_with(ReadBack::Found(damaged)), [Rule::Corrupt]);
}

#[test]
fn an_invalid_reply_fails() {
    let mut story = Story::new();
    let read = story.begin(Op::Recent);
    story.request(read).outcome = Outcome::Invalid;
    assert_eq!(story.broken(), [Rule::InvalidReply]);
}

#[test]
fn a_read_that_misses_an_acknowledged_write_fails() {
    let mut story = Story::new();
    let old = story.state(Op::Recent, 0);
    story.answer(Op::Append);
    let read = story.answer(Op::Recent);
    *story.seen(read) = old;
    assert_eq!(story.broken(), [Rule::Stale]);
}

#[test]
fn a_read_that_goes_back_on_an_earlier_read_fails() {
    let mut story = Story::new();
    let old = story.state(Op::Recent, 0);
    let write = story.begin(Op::Append);
    story.fail(write, Failure::TimedOut);
    story.apply(write);
    story.answer(Op::Recent);
    let second = story.answer(Op::Recent);
    *story.seen(second) = old;
    assert_eq!(story.broken(), [Rule::Stale]);
}

#[test]
fn an_unanswered_write_that_is_ordered_before_it_was_sent_fails() {
    let mut story = Story::new();
    let write = story.begin(Op::Append);
    story.apply(write);
    story.answer(Op::Append);
    story.fail(write, Failure::TimedOut);
    assert_eq!(story.broken(), [Rule::Stale]);
}

#[test]
fn a_read_of_a_write_that_later_disappears_fails() {
    let mut story = Story::new();
    let write = story.begin(Op::Append);
    story.fail(write, Failure::TimedOut);
    story.apply(write);
    story.answer(Op::Recent);
    story.roll_back(1);
    assert_eq!(story.broken(), [Rule::VanishedState]);
}

#[test]
fn a_read_whose_rows_lag_behind_its_counter_fails() {
    let mut story = Story::new();
    let old_rows = story.state(Op::Recent, 0).digest;
    story.answer(Op::Transfer);
    let read = story.answer(Op::Recent);
    story.seen(read).digest = old_rows;
    assert_eq!(story.broken(), [Rule::WrongRows]);
}

#[test]
fn a_write_inside_another_transaction_fails() {
    let mut story = Story::new();
    let transaction = story.answer(Op::Interactive);
    story.seen(transaction).digest -= 1;
    assert_eq!(story.broken(), [Rule::NotIsolated]);
}

#[test]
fn a_retry_that_is_applied_again_fails() {
    let mut story = Story::new();
    let write = story.begin(Op::Append);
    story.fail(write, Failure::TimedOut);
    story.apply(write);
    story.finish(write);
    assert_eq!(story.broken(), [Rule::AppliedTwice]);
}

#[test]
fn a_write_that_nobody_sent_fails() {
    let mut story = Story::new();
    story.ledger.push(LedgerEntry { request: 99, epoch: 1 });
    assert_eq!(story.broken(), [Rule::UnsentWrite]);
}

#[test]
fn a_refused_write_that_appears_fails() {
    use Failure::*;
    for (op, failures, broken) in [
        (Op::Append, [Retry, Overloaded], &[Rule::RefusedWrite][..]),
        (Op::Append, [TimedOut, Retry], &[]),
        (Op::Interactive, [TimedOut, TransactionLost], &[Rule::RefusedWrite]),
        (Op::Interactive, [TransactionLost, Broken], &[]),
    ] {
        let mut story = Story::new();
        let write = story.begin(op);
        failures.into_iter().for_each(|failure| story.fail(write, failure));
        story.apply(write);
        assert_eq!(story.broken(), broken, "{op:?} {failures:?}");
    }
}

#[test]
fn an_unanswered_write_that_is_half_there_fails() {
    for op in [Op::Append, Op::Update, Op::Transfer, Op::Trim] {
        let mut story = Story::new();
        let before = story.end();
        let write = story.begin(op);
        story.fail(write, Failure::Broken);
        story.apply(write);

        let mut only_in_the_ledger = story.end();
        only_in_the_ledger.recent.digest = before.recent.digest;
        only_in_the_ledger.scan.digest = before.scan.digest;
        assert_eq!(story.broken_with(ReadBack::Found(only_in_the_ledger)), [Rule::Torn], "{op:?}");
    }
}

#[test]
fn a_write_under_an_epoch_that_was_already_superseded_fails() {
    for first in [Op::Append, Op::Recent] {
        let mut story = Story::new();
        story.epoch = 2;
        story.answer(first);
        story.epoch = 1;
        story.answer(Op::Append);
        assert_eq!(story.broken(), [Rule::EpochWentBack]);
    }
}

#[test]
fn a_write_sent_to_a_cut_off_owner_may_appear_only_if_that_owner_was_never_replaced() {
    for (cut_for_s, broken) in [(15.0, &[Rule::FencedWrite][..]), (4.0, &[])] {
        let mut story = Story::new();
        story.fault(FaultKind::Cut, &[0], Some(cut_for_s));
        let probe = story.begin(Op::Append);
        story.request(probe).role = Role::Probe;
        story.fail(probe, Failure::OutcomeUnknown);
        story.apply(probe);
        (story.now, story.epoch) = (story.now + 12.0, 2);
        story.answer(Op::Append);
        assert_eq!(story.broken(), broken);
    }
}

#[test]
fn a_cut_off_owner_that_still_acknowledges_after_a_lease_fails() {
    for (node, broken) in [(0, &[Rule::FencedWrite][..]), (1, &[])] {
        let mut story = Story::new();
        story.fault(FaultKind::CutBucket, &[node], Some(25.0));
        story.now += 11.0;
        story.answer(Op::Append);
        assert_eq!(story.broken(), broken);
        assert_eq!(story.is_moved(), node == 0);
    }
}

/// The owner is killed, and a write that is due 10 s later is refused until `back_s` after the kill.
fn failover(back_s: f64, meanwhile: impl FnOnce(&mut Story)) -> Vec<Rule> {
    let mut story = Story::new();
    let killed = story.now;
    story.fault(FaultKind::Kill, &[0], None);
    story.now += 8.0;
    meanwhile(&mut story);
    story.now += 2.0;
    let write = story.begin(Op::Append);
    story.now = killed + back_s;
    story.fail(write, Failure::Retry);
    story.epoch = 2;
    story.finish(write);
    story.broken()
}

#[test]
fn a_failover_of_more_than_20_seconds_fails() {
    assert_eq!(failover(19.0, |_| {}), []);
    assert_eq!(failover(21.0, |_| {}), [Rule::SlowFailover]);
}

#[test]
fn a_request_held_for_20_seconds_fails_although_it_was_never_refused() {
    let mut story = Story::new();
    story.fault(FaultKind::Kill, &[0], None);
    let read = story.begin(Op::Recent);
    (story.now, story.epoch) = (story.now + 21.0, 2);
    story.finish(read);
    assert_eq!(story.broken(), [Rule::SlowFailover]);
}

#[test]
fn a_stalled_bucket_stops_the_clock_of_a_failover() {
    let stall = |story: &mut Story| story.fault(FaultKind::BucketStall, &[], Some(15.0));
    assert_eq!(failover(34.0, stall), []);
    assert_eq!(failover(36.0, stall), [Rule::SlowFailover]);
}

#[test]
fn a_stall_excuses_only_an_attempt_that_it_left_under_a_second_and_never_a_long_wait() {
    let slow = &[Rule::SlowFailover][..];
    // All from the kill. A write is due at 19.9 s, and its first attempt times out at 22.9 s.
    for (stall_s, answered_s, broken) in [
        (20.8..26.0, 26.5, &[][..]),
        (21.0..26.0, 26.5, slow),
        (20.2..22.1, 26.5, slow),
        (23.0..26.0, 26.5, slow),
        (20.8..26.0, 45.5, slow),
    ] {
        let mut story = Story::new();
        let killed = story.now;
        story.fault(FaultKind::Kill, &[0], None);
        story.now = killed + stall_s.start;
        story.fault(FaultKind::BucketStall, &[], Some(stall_s.end - stall_s.start));
        story.now = killed + 19.9;
        let write = story.begin(Op::Append);
        story.fail(write, Failure::TimedOut);
        story.database.failed_attempts[0].ended = Time::from_secs(killed + 22.9);
        (story.now, story.epoch) = (killed + answered_s, 2);
        story.finish(write);
        assert_eq!(story.broken(), broken, "{stall_s:?}, {answered_s}");
    }
}

#[test]
fn only_a_fault_on_the_successor_starts_the_20_seconds_again() {
    let name = Story::new().database.name;
    let successor =
        roost_protocol::placement::Placement::new(&nodes()).successor(&name, 0).unwrap();
    let other = (1..12).find(|&node| node != successor && node != 5).unwrap();
    let kill = |node| move |story: &mut Story| story.fault(FaultKind::Kill, &[node], None);
    assert_eq!(failover(27.0, kill(successor)), []);
    assert_eq!(failover(27.0, kill(other)), [Rule::SlowFailover]);
}
