use super::*;
use crate::check::{assert_breaks, assert_holds};

const SMALL: Wills = Wills {
    transactions: 2,
    epochs: 2,
    testators: 1,
    sealed_terms_wake: true,
    has_backup: false,
    flaw: None,
};
const TWO_WILLS: Wills =
    Wills { transactions: 1, epochs: 3, testators: 2, sealed_terms_wake: false, ..SMALL };
const BACKED: Wills =
    Wills { transactions: 1, sealed_terms_wake: false, has_backup: true, ..SMALL };

const RACE: &str = "a dead heir's swap races a claim, with a commit in each log";
const SECOND_HEIR: &str = "an heir's heir serves";

#[test]
fn an_heir_loses_nothing_to_claims_sweeps_and_late_swaps() {
    assert_holds(SMALL, &[SECOND_HEIR]);
}

#[test]
fn heirs_may_die_in_turn() {
    assert_holds(TWO_WILLS, &[RACE]);
}

#[test]
fn a_backup_follows_a_will() {
    assert_holds(BACKED, &[RACE, SECOND_HEIR]);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn larger() {
    assert_holds(Wills { sealed_terms_wake: true, ..TWO_WILLS }, &[RACE]);
    assert_holds(Wills { sealed_terms_wake: true, ..BACKED }, &[RACE, SECOND_HEIR]);
}

#[test]
fn every_flaw_is_caught() {
    for (size, flaw, promise) in [
        (SMALL, Flaw::SwapWhileListed(Kind::Checkpoint), KEPT),
        (SMALL, Flaw::SwapWhileListed(Kind::Checkpoint), UNDISTURBED),
        (SMALL, Flaw::SwapWhileListed(Kind::Release), GLANCED),
        (SMALL, Flaw::SwapWhileListed(Kind::Replacement), FRESH),
        (SMALL, Flaw::ForgetARenewalInFlight, KEPT),
        (SMALL, Flaw::ListDuringASwap, KEPT),
        (TWO_WILLS, Flaw::BequeathAnInheritance, KEPT),
        (SMALL, Flaw::NameAnHeirBeforeTheSeal, ONE_OWNER),
        (SMALL, Flaw::NameAnHeirTwice, ONE_OWNER),
        (SMALL, Flaw::InheritByName, KEPT),
        (SMALL, Flaw::InheritTwice, FRESH),
        (SMALL, Flaw::ClaimBeforeAnHeirIsNamed, ONE_OWNER),
        (SMALL, Flaw::ClaimFromALivingHeir, ONE_OWNER),
        (SMALL, Flaw::SweepFromALivingHeir, GLANCED),
        (SMALL, Flaw::SkipADeadHeirsLog, KEPT),
        (SMALL, Flaw::SweepTheTestatorEarly, KEPT),
        (SMALL, Flaw::SweepTheHeirEarly, KEPT),
        (BACKED, Flaw::BackUpWithoutTheHeir, BACKED_UP),
    ] {
        assert_breaks(Wills { flaw: Some(flaw), ..size }, promise);
    }
}
