use super::*;
use crate::check::{assert_breaks, assert_holds};

const TWO_TERMS: Ownership = Ownership {
    terms: 2,
    commits: 3,
    epochs: 3,
    checkpoints: 2,
    sweeps: true,
    deletes: false,
    borrows: false,
    flaw: None,
};
const THREE_TERMS: Ownership = Ownership {
    terms: 3,
    commits: 2,
    epochs: 3,
    checkpoints: 1,
    sweeps: false,
    deletes: false,
    borrows: false,
    flaw: None,
};
const DELETING: Ownership = Ownership { deletes: true, checkpoints: 1, ..TWO_TERMS };
const BORROWING: Ownership = Ownership { borrows: true, commits: 2, ..DELETING };

const NEEDS_THREE_TERMS: &str = "a third term serves the commits of two that never checkpointed";
const NEED_DELETIONS: [&str; 2] = [
    "a deleted database is written again by another term",
    "a sealed term's deletion loses to a claim",
];

#[test]
fn a_database_keeps_one_history_through_checkpoints_and_releases() {
    assert_holds(TWO_TERMS, &[&[NEEDS_THREE_TERMS][..], &NEED_DELETIONS].concat());
}

#[test]
fn a_database_keeps_one_history_when_its_successors_die_too() {
    assert_holds(
        THREE_TERMS,
        &[
            "a swept term's claim lands, over another's commits",
            "a successor's claim beats the sweep's",
            NEED_DELETIONS[0],
            NEED_DELETIONS[1],
        ],
    );
}

#[test]
#[ignore = "slow"]
fn a_database_keeps_one_history_while_three_terms_are_swept() {
    assert_holds(Ownership { sweeps: true, ..THREE_TERMS }, &NEED_DELETIONS);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, promise) in [
        (Flaw::ClaimWithoutASeal, DURABLE),
        (Flaw::ClaimKeepsTheReplayInMemory, DURABLE),
        (Flaw::ReplayPastAGap, SERIAL),
        (Flaw::LostClaimIsServed, CURRENT),
        (Flaw::ResumeAfterAnUnknownRelease, DURABLE),
        (Flaw::PackBeforeTheCheckpointWins, DURABLE),
        (Flaw::RefusalIsTakenForALoss, UNDISTURBED),
        (Flaw::LostReleaseIsAContradiction, UNDISTURBED),
        (Flaw::SweepWithoutSettling, DURABLE),
        (Flaw::SweepGivesUpOnALostSwap, DURABLE),
    ] {
        assert_breaks(Ownership { flaw: Some(flaw), ..TWO_TERMS }, promise);
    }
}

#[test]
fn a_database_keeps_one_history_through_deletion_and_re_creation() {
    assert_holds(DELETING, &[NEEDS_THREE_TERMS]);
}

#[test]
fn a_database_keeps_one_history_when_claims_borrow_commits() {
    assert_holds(BORROWING, &[NEEDS_THREE_TERMS, NEED_DELETIONS[0]]);
}

#[test]
fn every_flaw_of_borrowing_is_caught() {
    for flaw in [Flaw::SweepIgnoresBorrowers, Flaw::LenderTakesItsReleaseForOvertaken] {
        assert_breaks(Ownership { flaw: Some(flaw), ..BORROWING }, DURABLE);
    }
}

#[test]
fn every_flaw_of_a_deletion_is_caught() {
    for (flaw, promise) in [
        (Flaw::DeletionBeforeTheGate, GATED),
        (Flaw::DeletionStartsAfresh, DURABLE),
        (Flaw::DeletionKeepsTheEpochOpen, DURABLE),
        (Flaw::LostDeletionIsAcknowledged, DURABLE),
    ] {
        assert_breaks(Ownership { flaw: Some(flaw), ..DELETING }, promise);
    }
}
