//! Taking back the losses of a sealed term.
//!
//! A loss says only that a sealer could not read a slot. Its route may have garbled the reply, or
//! somebody may have restored the object since. So the lost slots are read again, and each one that
//! now says what it holds is a loss no longer.
//!
//! This changes nothing that anybody has relied on, because a loss stops every database whose commits
//! the slot might hold. Nor does it need any other slot: the sealer counted a slot that it could not
//! read as a used one, and so sealed all those that a segment there would have let its owner use.

use std::collections::BTreeSet;

use bytes::Bytes;
use roost_format::{LogRecord, Loss, Slot, TermRecord};

use crate::seal::Tail;

pub struct Mending<'a> {
    sealed: &'a TermRecord,
    /// Of the lost slots alone.
    tail: Tail,
    read: BTreeSet<Slot>,
}

impl<'a> Mending<'a> {
    pub fn new(sealed: &'a TermRecord) -> Self {
        let tail = Tail::new(sealed.member.term, sealed.ring, sealed.watermark, None);
        Self { sealed, tail, read: BTreeSet::new() }
    }

    pub fn lost_slots(&self) -> BTreeSet<Slot> {
        self.sealed.losses.iter().map(|loss| loss.slot).collect()
    }

    /// Whether a slot that looks free, and has this version, is as the sealer met it. Then it was free
    /// all along, and needs its seal. Otherwise its segment has been replaced by an older one.
    pub fn was_free(&self, slot: Slot, version: &str) -> bool {
        self.losses_in(slot).any(|loss| loss.version.as_deref() == Some(version))
    }

    /// Takes note of what a lost slot holds for good.
    pub fn handle_content(&mut self, slot: Slot, content: &Bytes) {
        self.read.insert(slot);
        self.tail.handle_content(slot, content);
    }

    /// The term's next record, and the commits that it needs in a pack. `None` if nothing is mended.
    pub fn finish(self) -> Option<(TermRecord, Vec<LogRecord>)> {
        let (found_seals, found_losses) = (self.tail.seals(), self.tail.losses());
        let is_mended = |&slot: &Slot| {
            let may_have_been_free = self.losses_in(slot).all(|loss| loss.version.is_some());
            found_losses.iter().all(|loss| loss.slot != slot)
                && (may_have_been_free || !found_seals.contains(&slot))
        };
        let mended: BTreeSet<_> = self.read.iter().copied().filter(is_mended).collect();
        if mended.is_empty() {
            return None;
        }
        let mut next = self.sealed.revised();
        next.losses.retain(|loss| !mended.contains(&loss.slot));
        next.seals.retain(|slot| !mended.contains(slot));
        // A segment that can be read at last may show that an earlier slot was not free.
        for loss in next.losses.iter_mut().filter(|loss| self.tail.has_witnessed(loss.slot)) {
            loss.version = None;
        }
        for &slot in &next.seals {
            let removed = Loss { slot, database: None, version: None };
            if self.tail.has_witnessed(slot) && !next.losses.contains(&removed) {
                next.losses.push(removed);
            }
        }
        next.seals.extend(found_seals.iter().filter(|slot| mended.contains(slot)));
        next.seals.sort();
        Some((next, self.tail.records().cloned().collect()))
    }

    fn losses_in(&self, slot: Slot) -> impl Iterator<Item = &Loss> {
        self.sealed.losses.iter().filter(move |loss| loss.slot == slot)
    }
}

#[cfg(test)]
mod tests {
    use roost_format::bundle::{self, Segment};
    use roost_format::{Member, TermId};

    use super::*;
    use crate::log::RING;

    const TERM: TermId = TermId(1);

    fn sealed(seals: &[u64], losses: &[Loss]) -> TermRecord {
        let member = Member { term: TERM, name: "a".into(), address: "a".into(), started_ms: 0 };
        let seals = seals.iter().copied().map(Slot).collect();
        TermRecord { seals, losses: losses.to_vec(), ..TermRecord::open(member, RING) }
    }

    fn unreadable(slot: u64) -> Loss {
        Loss { slot: Slot(slot), database: None, version: Some("seen".into()) }
    }

    fn removed(slot: u64) -> Loss {
        Loss { slot: Slot(slot), database: None, version: None }
    }

    fn segment(slot: u64, witnessed: &[u64]) -> Bytes {
        let witnessed = witnessed.iter().copied().map(Slot).collect();
        Segment { slot: Slot(slot), witnessed, read_lease_ms: 0, records: Vec::new() }.encode(TERM)
    }

    fn mend(sealed: &TermRecord, contents: &[(u64, Bytes)]) -> Option<(Vec<u64>, Vec<Loss>)> {
        let mut mending = Mending::new(sealed);
        contents.iter().for_each(|(slot, content)| mending.handle_content(Slot(*slot), content));
        let (next, _) = mending.finish()?;
        Some((next.seals.iter().map(|slot| slot.0).collect(), next.losses))
    }

    #[test]
    fn only_its_own_segment_or_a_seal_mends_an_unreadable_slot() {
        let sealed = sealed(&[9], &[1, 2, 3, 4, 5].map(unreadable));
        let contents =
            [(1, segment(1, &[])), (2, bundle::seal()), (3, segment(7, &[])), (4, "noise".into())];
        assert_eq!(mend(&sealed, &contents), Some((vec![2, 9], [3, 4, 5].map(unreadable).into())));
    }

    #[test]
    fn a_removed_segment_is_lost_until_it_is_put_back_over_its_seal() {
        let sealed = sealed(&[1], &[removed(1)]);
        assert_eq!(mend(&sealed, &[(1, bundle::seal())]), None);
        assert_eq!(mend(&sealed, &[(1, segment(1, &[]))]), Some((vec![], vec![])));
    }

    #[test]
    fn a_mended_segment_can_reveal_that_another_was_removed() {
        let sealed = sealed(&[1], &[unreadable(2)]);
        assert_eq!(mend(&sealed, &[(2, segment(2, &[1]))]), Some((vec![1], vec![removed(1)])));
    }

    #[test]
    fn a_slot_that_a_mended_segment_witnesses_can_no_longer_turn_out_free() {
        let sealed = sealed(&[], &[1, 2].map(unreadable));
        let contents = [(1, "noise".into()), (2, segment(2, &[1]))];
        assert_eq!(mend(&sealed, &contents), Some((vec![], vec![removed(1)])));
    }

    #[test]
    fn a_slot_that_has_changed_since_the_seal_is_not_taken_for_a_free_one() {
        let sealed = sealed(&[], &[unreadable(1)]);
        assert!(Mending::new(&sealed).was_free(Slot(1), "seen"));
        assert!(!Mending::new(&sealed).was_free(Slot(1), "restored"));
    }
}
