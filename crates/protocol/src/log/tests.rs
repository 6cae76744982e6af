use roost_format::{Age, Commit, Epoch, IdempotencyRecord, RequestKey, TxId};

use super::*;

const GAP: Duration = Duration::from_millis(50);

fn at(ms: u64) -> Instant {
    Instant::from_origin(Duration::from_millis(ms))
}

/// A record of about `bytes` bytes.
pub(crate) fn record(name: &str, txid: u64, bytes: u64) -> LogRecord {
    let noise =
        (0..bytes / 8).flat_map(|n| xxhash_rust::xxh3::xxh3_64(&n.to_le_bytes()).to_le_bytes());
    let idempotency_record = IdempotencyRecord::new(RequestKey([0; 16]), 0, "".into());
    let commit = Commit::new(Age::default(), idempotency_record, noise.collect());
    LogRecord::new(name.parse().unwrap(), Epoch(1), TxId(txid), &commit)
}

/// The record is tagged with its name and txid.
fn append(log: &mut Log<String>, name: &str, txid: u64, bytes: u64) {
    log.append(record(name, txid, bytes), format!("{name}{txid}"));
}

fn new_log() -> Log<String> {
    Log::new(RING, at(0))
}

/// A log that has its first read lease, from slot 0.
fn proven_log() -> Log<String> {
    let mut log = new_log();
    assert_eq!(send(&mut log, 0), (0, "".into()));
    land(&mut log, 0, 0);
    log
}

fn send(log: &mut Log<String>, ms: u64) -> (u64, String) {
    let Step::Send(Segment { slot, records, .. }) = log.poll(at(ms), GAP) else {
        panic!("nothing to send at {ms}")
    };
    let names: Vec<_> = records.iter().map(|r| format!("{}{}", r.name, r.txid)).collect();
    (slot.0, names.join(" "))
}

fn land(log: &mut Log<String>, slot: u64, ms: u64) -> String {
    let durable = log.handle_landed(Slot(slot), at(ms));
    durable.into_iter().map(|(_, tag)| tag).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_commit_waits_for_the_fastest_segment_that_carries_it() {
    let mut log = proven_log();
    append(&mut log, "a", 1, 100);
    assert_eq!(send(&mut log, 0), (1, "a1".into()));
    append(&mut log, "b", 1, 100);
    assert!(matches!(log.poll(at(49), GAP), Step::Pace(_)));
    assert_eq!(send(&mut log, 50), (2, "a1 b1".into()));
    assert_eq!(land(&mut log, 2, 110), "a1 b1");
    assert_eq!(land(&mut log, 1, 5000), "");
}

#[test]
fn a_commit_that_finds_no_write_in_flight_goes_at_once_within_the_budget() {
    let (mut log, budget_gap) = (proven_log(), Duration::from_millis(2));
    append(&mut log, "a", 1, 100);
    assert!(matches!(log.poll(at(0), budget_gap), Step::Send(_)));
    append(&mut log, "a", 2, 100);
    assert!(matches!(log.poll(at(1), budget_gap), Step::Pace(due) if due == at(20)));
    land(&mut log, 1, 1);
    assert!(matches!(log.poll(at(1), budget_gap), Step::Pace(due) if due == at(2)));
    assert!(matches!(log.poll(at(2), budget_gap), Step::Send(_)));
}

#[test]
fn a_bucket_that_stalls_gets_ever_fewer_writes() {
    let (mut log, mut sent_ms) = (proven_log(), Vec::new());
    for ms in 0..10_000 {
        append(&mut log, "a", ms, 8);
        if let Step::Send(_) = log.poll(at(ms), Duration::from_millis(1)) {
            sent_ms.push(ms);
        }
    }
    assert!(sent_ms.len() < 70 && sent_ms.iter().filter(|&&ms| ms > 7_000).count() <= 6);
}

#[test]
fn a_commit_that_is_too_large_to_be_carried_holds_up_only_its_own_database() {
    let mut log = proven_log();
    append(&mut log, "a", 1, 2 << 20);
    assert_eq!(send(&mut log, 0), (1, "a1".into()));
    append(&mut log, "a", 2, 100);
    append(&mut log, "b", 1, 100);
    assert_eq!(send(&mut log, 50), (2, "a2 b1".into()));
    assert_eq!(land(&mut log, 2, 110), "b1");
    assert_eq!(land(&mut log, 1, 300), "a1 a2");
}

#[test]
fn a_segment_with_no_room_for_all_copies_carries_the_youngest() {
    let mut log = proven_log();
    log.set_link(LinkState { tail_copy_bytes: 64 << 20, ..LinkState::default() });
    for (txid, holds) in [(1, "a1"), (2, "a1 a2"), (3, "a1 a2 a3"), (4, "a2 a3 a4")] {
        append(&mut log, "a", txid, 400_000);
        assert_eq!(send(&mut log, txid * 50).1, holds);
    }
}

#[test]
fn a_large_commit_that_stalls_is_sent_again() {
    let mut log = proven_log();
    append(&mut log, "a", 1, 1 << 20);
    assert_eq!(send(&mut log, 0), (1, "a1".into()));
    assert!(matches!(log.poll(at(100), GAP), Step::Idle(_)));
    assert_eq!(send(&mut log, 500), (2, "a1".into()));
    assert_eq!(land(&mut log, 2, 600), "a1");
}

#[test]
fn on_a_bucket_that_answers_nothing_the_copies_in_flight_are_bounded() {
    copies_stay_within(LinkState::default().window_bytes, proven_log());
}

#[test]
fn a_narrow_link_gets_fewer_copies() {
    let mut log = proven_log();
    log.set_link(LinkState { window_bytes: 1 << 20, ..LinkState::default() });
    copies_stay_within(1 << 20, log);
}

#[test]
fn a_busy_log_thins_its_copies_out_so_that_some_are_left_until_the_next_pack() {
    let mut log = proven_log();
    log.set_link(LinkState { tail_copy_bytes: 150_000, ..LinkState::default() });
    let mut with_copies = Vec::new();
    for slot in 1..=60 {
        append(&mut log, "a", slot, 1_000);
        let (_, records) = send(&mut log, slot * 50);
        with_copies.extend(records.contains(' ').then_some(slot));
        // Some writes are much slower than their neighbours, so that copies are worth sending.
        let latency = |earlier: u64| if earlier.is_multiple_of(8) { 8 } else { 4 };
        for earlier in (1..slot).filter(|&earlier| earlier + latency(earlier) == slot) {
            land(&mut log, earlier, slot * 50);
        }
    }
    assert!(
        with_copies.starts_with(&[2, 3, 4]) && with_copies.last() > Some(&54),
        "{with_copies:?}"
    );
}

fn copies_stay_within(limit: usize, mut log: Log<String>) {
    let (mut appended, mut sent, size) = (0, 0, record("a", 1, 50_000).stored_bytes());
    for ms in (0..2_500).step_by(10) {
        append(&mut log, "a", ms, 50_000);
        appended += size;
        while let Step::Send(Segment { slot, records, .. }) = log.poll(at(ms), GAP) {
            sent += records.iter().map(LogRecord::stored_bytes).sum::<usize>();
            if records.is_empty() {
                land(&mut log, slot.0, ms);
            }
        }
    }
    assert!(sent <= appended + limit + size, "{sent} of {appended}");
    assert!(
        at(2_500) - log.read_lease().unwrap() < READ_LEASE,
        "empty segments keep the read lease"
    );
}

#[test]
fn a_busy_log_states_less_trust_but_never_less_than_an_earlier_segment_has_left() {
    let mut log = proven_log();
    for ms in (50..=1500).step_by(50) {
        append(&mut log, "a", ms, 100);
        let Step::Send(segment) = log.poll(at(ms), GAP) else { panic!("nothing to send") };
        assert_eq!(u64::from(segment.read_lease_ms), (1800 - ms).max(900));
        land(&mut log, segment.slot.0, ms + 10);
    }
    assert_eq!(log.lease_expiry(), at(2400));
    assert!(matches!(log.poll(at(1600), GAP), Step::Idle(due) if due == at(1900)));
    assert!(matches!(log.poll(at(1900), GAP), Step::Send(Segment { read_lease_ms: 1800, .. })));
}

#[test]
fn at_the_end_of_the_window_old_slots_are_sent_again_unchanged() {
    let mut log = new_log();
    let mut first_sent = Vec::new();
    for n in 0..3 * WINDOW {
        append(&mut log, "a", n + 1, 100);
        let (slot, content) = send(&mut log, n * 500);
        log.handle_failed(Slot(slot));
        assert_eq!(slot, n % WINDOW);
        first_sent.push(content.clone());
        assert_eq!(content, first_sent[slot as usize]);
    }
    land(&mut log, 4, 100_000);
    assert_eq!(log.read_lease(), Some(at(2000)), "a read lease dates from the first send");
    assert_eq!(send(&mut log, 100_000).0, WINDOW);
}

/// Appends, sends and lands as fast as the log allows, and returns when each slot was sent.
fn keep_busy(log: &mut Log<String>, time: std::ops::Range<u64>) -> Vec<u64> {
    let mut sent = Vec::new();
    for ms in time.step_by(10) {
        append(log, "a", ms, 100);
        if let Step::Send(segment) = log.poll(at(ms), GAP) {
            land(log, segment.slot.0, ms);
            sent.push(ms);
        }
    }
    sent
}

#[test]
fn a_late_watermark_slows_the_log_and_stops_it_only_at_the_end_of_the_ring() {
    let mut log = new_log();
    let sent = keep_busy(&mut log, 0..200_000);
    assert_eq!(sent.len() as u64, RING.cells());
    assert!(sent[200] <= 10_100 && sent[511] > 60_000, "{sent:?}");
    log.handle_published(Slot(3), at(200_000));
    assert_eq!(keep_busy(&mut log, 200_000..210_000).len(), 3);
}

#[test]
fn a_segment_names_those_that_made_something_durable() {
    let mut log = proven_log();
    append(&mut log, "a", 1, 100);
    let (first, copy) = (send(&mut log, 0).0, send(&mut log, 50).0);
    land(&mut log, copy, 60);
    land(&mut log, first, 70);
    let Step::Send(heartbeat) = log.poll(at(1000), GAP) else { panic!("no heartbeat") };
    assert_eq!(heartbeat.witnessed, [Slot(copy)]);
}

#[test]
fn an_idle_log_keeps_its_read_lease_fresh() {
    let mut log = new_log();
    send(&mut log, 0);
    land(&mut log, 0, 100);
    assert!(matches!(log.poll(at(100), GAP), Step::Idle(due) if due == at(800)));
    assert_eq!(send(&mut log, 800), (1, "".into()));
}

#[test]
fn a_strict_read_is_not_served_by_a_segment_sent_before_it() {
    let mut log = new_log();
    send(&mut log, 0);
    let wanted = log.want_segment();
    land(&mut log, 0, 60);
    assert!(log.landed_to() < wanted);
    send(&mut log, 60);
    land(&mut log, 1, 120);
    assert!(log.landed_to() >= wanted);
}
