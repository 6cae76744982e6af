use super::*;
use crate::check::{assert_breaks, assert_holds};

const SIZE: Packs = Packs { commits: 3, flaw: None };

#[test]
fn packs_keep_what_the_record_lacks_for_as_long_as_anyone_needs_it() {
    assert_holds(SIZE, &[]);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, promise) in [
        (Flaw::LeaveOutBeforeTheCheckpointWins, DURABLE),
        (Flaw::PublishBeforeThePackIsWritten, DURABLE),
        (Flaw::DeleteBeforeTheRenewalWins, DURABLE),
        (Flaw::DeleteAfterALostRenewal, PRESENT),
        (Flaw::FencedBeforeTheLastPackIsWritten, DURABLE),
        (Flaw::SweepDeletesBeforeItsSwap, NO_ALARM),
        (Flaw::SuccessorReadsBeforeTheFence, DURABLE),
        (Flaw::SuccessorClaimsWithoutACondition, DURABLE),
        (Flaw::MissingPackIsDamage, NO_ALARM),
    ] {
        assert_breaks(Packs { flaw: Some(flaw), ..SIZE }, promise);
    }
}
