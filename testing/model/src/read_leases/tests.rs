use super::*;
use crate::check::{assert_breaks, assert_holds};

const DRIFTING: ReadLeases = ReadLeases {
    slots: SLOTS,
    reads: Reads::Ordinary { clock_percent: 90 },
    is_ever_busy: false,
    flaw: None,
};
const BUSY: ReadLeases = ReadLeases { slots: RING, is_ever_busy: true, ..DRIFTING };
const NO_CLOCKS: ReadLeases = ReadLeases { reads: Reads::Strict, ..DRIFTING };
const PAUSED: ReadLeases =
    ReadLeases { slots: 2, reads: Reads::Confirmed { may_be_cut_off: false }, ..DRIFTING };

#[test]
fn the_wait_outlasts_every_read_lease_on_a_clock_that_is_a_tenth_slower() {
    assert_holds(DRIFTING, &["a busy log's trust shortens the wait"]);
}

#[test]
fn the_shorter_wait_for_a_busy_log_does_too() {
    assert_holds(BUSY, &["a late read waits on a log whose ring has come round"]);
}

#[test]
#[ignore = "slow"]
fn the_shorter_wait_holds_where_the_ring_comes_round() {
    assert_holds(ReadLeases { slots: SLOTS, ..BUSY }, &[]);
}

#[test]
fn a_clock_that_is_any_slower_allows_a_stale_read() {
    for size in [DRIFTING, BUSY] {
        assert_breaks(ReadLeases { reads: Reads::Ordinary { clock_percent: 89 }, ..size }, FRESH);
    }
}

#[test]
fn a_strict_read_needs_no_clock() {
    let needing_clocks = [
        "a sighting shortens the wait",
        "a busy log's trust shortens the wait",
        "a fenced term answers a read",
        "a term seals itself while its read lease is fresh",
        "a peer seals a term on its word while its read lease is fresh",
    ];
    assert_holds(NO_CLOCKS, &needing_clocks);
}

#[test]
fn a_read_that_a_peer_confirms_is_fresh_on_a_clock_that_stands_still() {
    let out_of_reach = [
        "a busy log's trust shortens the wait",
        "a late read waits on a log whose ring has come round",
    ];
    assert_holds(PAUSED, &out_of_reach);
}

#[test]
fn a_clock_that_stands_still_allows_a_stale_read_if_the_peer_is_cut_off_too() {
    assert_breaks(ReadLeases { reads: Reads::Confirmed { may_be_cut_off: true }, ..PAUSED }, FRESH);
}

#[test]
fn every_flaw_is_caught() {
    for (size, flaw) in [
        (DRIFTING, Flaw::NoWait),
        (DRIFTING, Flaw::ReadLeaseDatedFromItsReply),
        (DRIFTING, Flaw::AnySightingCounts),
        (DRIFTING, Flaw::EmptySightingCounts),
        (DRIFTING, Flaw::SealOnlyEmptyCells),
        (DRIFTING, Flaw::LaterSegmentDoesNotRestartTheWait),
        (DRIFTING, Flaw::SealItselfWithTheGateOpen),
        (DRIFTING, Flaw::GiveUpWithTheGateOpen),
        (DRIFTING, Flaw::ShortWaitWithNoSegmentAboveTheWatermark),
        (DRIFTING, Flaw::ClaimOnceFenced),
        (DRIFTING, Flaw::FenceBeforeEverySlotIsTaken),
        (DRIFTING, Flaw::ShortWaitAfterAnothersFence),
        (BUSY, Flaw::TrustRunsOutBeforeAnEarlierOne),
        (NO_CLOCKS, Flaw::StrictReadTakesASegmentInFlight),
        (NO_CLOCKS, Flaw::StrictReadTakesAPeekInFlight),
        (NO_CLOCKS, Flaw::PeekPastTheWindow),
        (NO_CLOCKS, Flaw::PeekPastTheRing),
        (PAUSED, Flaw::ReadSharesAnEarlierQuestion),
        (PAUSED, Flaw::SealIsAnnouncedOnlyOnceFinished),
    ] {
        assert_breaks(ReadLeases { flaw: Some(flaw), ..size }, FRESH);
    }
}
