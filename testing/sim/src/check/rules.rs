//! The rules that each change to the bucket must keep, given what the bucket held before it.

use roost_format::{
    Cell, DatabaseRecord, LayerRef, Reason, Slot, TermRecord, TermState, TxId, keys,
};
use roost_protocol::log::WINDOW;

use super::ledger::{Change, Ledger};
use super::{Finding, require};

pub type Checker = fn(&Ledger, &Change<'_>) -> Finding;

pub const RULES: [(&str, Checker); 16] = [
    (
        "a will lists only what is in the bucket, and its heirs are named once",
        super::wills::are_kept,
    ),
    ("an archive is there for as long as its spans, and the cutoff only rises", archives),
    ("a fork has a loan only while its parent has the pin", pins),
    ("an epoch is taken only from a released, sealed or own term", claims),
    ("a record holds only what is durable, and a claim all of it", checkpoints),
    ("no two versions of a record have the same bytes", revisions),
    ("a record names only what is there", references),
    ("a term never says that the record in the bucket is superseded", supersession),
    ("a wake is counted by its database before its term", wakes),
    ("a term changes layers only of a database for which it has a GC intent", tidiness),
    ("a creation marker comes after its record, and before its database sleeps", births),
    ("nothing that a record names is deleted, nor a seal", deletions),
    ("a segment or seal takes the place only of a segment below the watermark", reuse),
    ("a log uses only cells whose placeholders its record has vouched for", full_rings),
    ("a seal takes every slot that its owner may use", complete_seals),
    ("a sealed term's content is fixed", fixed_content),
];

fn brief(record: &DatabaseRecord) -> String {
    let DatabaseRecord { name, epoch, owner, revision, txid, .. } = record;
    format!("{name} (epoch {epoch}.{revision}, txid {txid}, owner {owner:?})")
}

fn claims(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Database(new) = change else { return Ok(()) };
    let Some(old) = ledger.databases.get(&new.name) else { return Ok(()) };
    let is_allowed = if new.epoch == old.epoch {
        old.owner.is_some() && (new.owner == old.owner || new.owner.is_none())
    } else {
        let is_free =
            old.owner.is_none_or(|term| ledger.is_sealed(term) || Some(term) == new.owner);
        is_free && new.epoch > old.epoch
    };
    require(is_allowed, || format!("{} became {}", brief(old), brief(new)))
}

fn checkpoints(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Database(new) = change else { return Ok(()) };
    let durable = ledger.recoverable(&new.name);
    let old = ledger.databases.get(&new.name);
    let is_claim = old.is_none_or(|old| old.epoch != new.epoch);
    let is_replacement = new.replaced != old.map_or(TxId(0), |old| old.replaced);
    // The announcement of a deletion changes only the revision, so it keeps what a claim borrowed.
    let announces_deletion = |old: &DatabaseRecord| {
        let mut announced = old.clone();
        announced.announce_deletion();
        announced == *new
    };
    let holds = match (is_claim, is_replacement) {
        (true, false) => new.last_txid() == durable,
        (false, false) => {
            new.txid <= durable && (new.borrowed.is_empty() || old.is_some_and(announces_deletion))
        }
        // It is a transaction of its own, which follows all others of its epoch and ends it.
        (false, true) => [new.txid, new.replaced] == [durable.next(); 2] && new.owner.is_none(),
        (true, true) => false,
    };
    let has_all_history = new.history().open.as_ref().is_none_or(|open| open.last == new.txid);
    require(holds && has_all_history, || {
        format!("{} was written with {durable} durable", brief(new))
    })
}

/// Versions that only ever count up cannot repeat.
fn revisions(ledger: &Ledger, change: &Change<'_>) -> Finding {
    match change {
        Change::Database(new) => {
            let old = ledger.databases.get(&new.name).map(|old| (old.epoch, old.revision));
            require(old < Some((new.epoch, new.revision)), || format!("{old:?}, {}", brief(new)))
        }
        Change::Term(new) => {
            let old = ledger.terms.get(&new.member.term).map(|old| old.revision);
            require(old < Some(new.revision), || format!("{old:?}, {new:?}"))
        }
        _ => Ok(()),
    }
}

fn references(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let missing = match change {
        Change::Database(new) => (new.layers.iter())
            .flat_map(LayerRef::parts)
            .map(|part| keys::part(&new.name, part))
            .chain(ledger.history_of(new)?.all())
            .find(|key| !ledger.layers.contains_key(key)),
        Change::Term(new) => (new.packs.iter())
            .map(|pack| keys::pack(pack.id))
            .find(|key| !ledger.packs.contains_key(key)),
        _ => None,
    };
    missing.map_or(Ok(()), Err)
}

fn archives(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let history = match change {
        Change::Cutoff(last) => return require(!ledger.has_expired(last), || format!("{last:?}")),
        Change::Database(new) => new.history(),
        _ => return Ok(()),
    };
    let inline = history.closed.iter().filter(|closed| closed.piece().is_none());
    let ends = inline.map(|closed| closed.first_ended).chain([history.written_at]);
    history.inline_spans().zip(ends).try_for_each(|(span, end)| {
        span.archives().try_for_each(|id| {
            let is_accounted_for = ledger.archives.contains(&id) || ledger.has_expired(&id);
            require(is_accounted_for && end <= id.until, || format!("{id:?} for a span to {end:?}"))
        })
    })
}

fn pins(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Database(new) = change else { return Ok(()) };
    let others = ledger.databases.values().filter(|it| it.name != new.name);
    others.chain([new]).try_for_each(|child| {
        let in_history = child.history().open.iter().flat_map(|span| span.objects());
        let objects = child.layers.iter().map(LayerRef::object).chain(in_history);
        let mut used = objects.map(|it| it.id).chain(child.forks().pinned());
        let has_loans =
            used.all(|id| !id.is_on_loan() || child.loans().any(|it| it.epoch == id.epoch));
        let has_pins = child.loans().all(|fork| {
            let parent = (fork.parent == new.name).then_some(new);
            parent
                .or(ledger.databases.get(&fork.parent))
                .is_some_and(|it| it.forks().has_pin(&fork))
        });
        require(has_loans && has_pins, || format!("{} after {}", brief(child), brief(new)))
    })
}

/// Otherwise its successor would take a sound database for a damaged one.
fn supersession(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let spares = |term: &TermRecord, record: &DatabaseRecord| {
        let is_superseded =
            record.owner == Some(term.member.term) && term.superseded.includes(record);
        require(!is_superseded, || brief(record))
    };
    match change {
        Change::Term(new) => (ledger.databases.values().chain(ledger.bequeathed.values()))
            .try_for_each(|record| spares(new, record)),
        Change::Database(new) => {
            new.owner.and_then(|term| ledger.terms.get(&term)).map_or(Ok(()), |it| spares(it, new))
        }
        _ => Ok(()),
    }
}

/// Otherwise `verify` would take a sound bucket for a torn copy.
fn wakes(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Term(new) = change else { return Ok(()) };
    let others = ledger.terms.values().filter(|term| term.member.term != new.member.term);
    let by_terms = new.wakes + others.map(|term| term.wakes).sum::<u64>();
    let by_databases: u64 = ledger.databases.values().map(|record| record.wakes).sum();
    require(by_terms <= by_databases, || format!("{by_terms} against {by_databases}"))
}

/// Otherwise a death at the wrong moment leaves an orphan, which few runs would come upon.
fn tidiness(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Database(new) = change else { return Ok(()) };
    let Some(old) = ledger.databases.get(&new.name) else { return Ok(()) };
    let lists_it = |term: &TermRecord| term.gc_intents.contains(&new.name);
    let named_by = |record: &DatabaseRecord| {
        let parts = record.layers.iter().flat_map(LayerRef::parts);
        let mut named = ledger.history_of(record)?.own;
        named.extend(parts.map(|part| keys::part(&record.name, part)));
        Ok::<_, String>(named)
    };
    // A visitor's swap does not say whose it is.
    require(ledger.terms.values().any(lists_it) || named_by(old)? == named_by(new)?, || {
        brief(new)
    })?;
    let own = |it: &DatabaseRecord| {
        Vec::from_iter(it.layers.iter().copied().filter(|it| !it.id.is_on_loan()))
    };
    let Some(owner) = old.owner.filter(|_| own(new) != own(old)) else { return Ok(()) };
    let is_listed = if new.epoch == old.epoch {
        lists_it(&ledger.terms[&owner])
    } else {
        // A claim only adds one layer, of the epoch that it ends.
        // One that releases may add several, and does not say whose it is.
        let mut others = ledger.terms.values().filter(|term| term.member.term != owner);
        let added = new.layers.strip_suffix(&old.layers[..]);
        let added = added.filter(|added| added.len() == 1 || new.owner.is_none());
        added.is_some_and(|added| added.iter().all(|layer| layer.id.epoch == old.epoch))
            && others.any(|it| {
                lists_it(it) && new.owner.is_none_or(|successor| successor == it.member.term)
            })
    };
    require(is_listed, || brief(new))
}

fn births(ledger: &Ledger, change: &Change<'_>) -> Finding {
    match change {
        Change::Birth(name) => {
            require(ledger.databases.contains_key(name), || keys::creation_marker(name))
        }
        Change::Database(new) if new.has_marker || new.owner.is_none() => {
            let only_reserves_a_name = (new.epoch.0, new.txid.0) == (0, 0) && !new.has_marker;
            require(only_reserves_a_name || ledger.births.contains(&new.name), || brief(new))
        }
        _ => Ok(()),
    }
}

fn deletions(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Deletion(key) = change else { return Ok(()) };
    require(!ledger.refers_to(key), || key.to_string())
}

fn reuse(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let (&Change::Segment(term, cell, ..) | &Change::Seal(term, cell)) = change else {
        return Ok(());
    };
    let Some(record) = ledger.terms.get(&term) else { return Ok(()) };
    let held = ledger.cells.get(&(term, cell));
    let is_in_place = match *change {
        Change::Segment(_, _, slot, _) => {
            record.ring.cell(slot) == cell
                && held < Some(&slot)
                && slot < record.ring.end(record.watermark)
        }
        _ => u64::from(cell.0) < record.ring.cells(),
    };
    let is_free = !ledger.seals.contains(&(term, cell)) && held < Some(&record.watermark);
    require(is_in_place && is_free, || {
        format!("{} held {held:?}, in {record:?}", keys::cell(term, cell))
    })
}

/// Otherwise the removal of a log's last segments could go unnoticed.
fn full_rings(ledger: &Ledger, change: &Change<'_>) -> Finding {
    match *change {
        Change::Term(ref new) if new.state == TermState::Open => {
            let (term, unvouched) = (new.member.term, ledger.unvouched.get(&new.member.term));
            let is_new = |cell: &Cell| {
                unvouched.is_none_or(|it| it.contains(cell)) && !new.unwritten.contains(cell)
            };
            let mut vouched =
                (0..new.ring.cells()).map(|it| new.ring.cell(Slot(it))).filter(is_new);
            let empty = vouched.find(|&cell| !ledger.placeholders.contains(&(term, cell)));
            empty.map_or(Ok(()), |cell| Err(keys::cell(term, cell)))
        }
        Change::Segment(term, cell, ..) => {
            let is_vouched = ledger.unvouched.get(&term).is_none_or(|it| !it.contains(&cell));
            require(is_vouched, || keys::cell(term, cell))
        }
        Change::Placeholder(term, cell) => {
            let is_used =
                ledger.cells.contains_key(&(term, cell)) || ledger.seals.contains(&(term, cell));
            require(!is_used, || keys::cell(term, cell))
        }
        _ => Ok(()),
    }
}

fn complete_seals(ledger: &Ledger, change: &Change<'_>) -> Finding {
    let Change::Term(new) = change else { return Ok(()) };
    let term = new.member.term;
    // A slot that is lost may be free, and is then sealed before its loss is taken back.
    let had_losses = ledger.terms.get(&term).is_some_and(|old| !old.losses.is_empty());
    if new.state < TermState::Fenced || ledger.is_fenced(term) && !had_losses {
        return Ok(());
    }
    let used_to =
        ledger.segments_from(term, new.watermark).last().map_or(new.watermark, |(n, _)| n.next());
    let end = (used_to.0 + WINDOW).min(new.ring.end(new.watermark).0);
    (new.watermark.0..end).map(Slot).try_for_each(|slot| {
        let has_seal =
            ledger.seals.contains(&(term, new.ring.cell(slot))) && new.seals.contains(&slot);
        let has_segment = ledger.segments.contains_key(&(term, slot));
        require(has_seal || has_segment || stops_every_database(new, slot), || new.key_of(slot))
    })
}

fn stops_every_database(record: &TermRecord, slot: Slot) -> bool {
    record.losses.iter().any(|loss| loss.slot == slot && loss.database.is_none())
}

fn is_by_its_holder(sealed: &TermRecord) -> bool {
    let note = sealed.seal_note.as_ref();
    note.is_some_and(|note| note.reason == Reason::Draining && note.by == sealed.member.name)
}

fn fixed_content(ledger: &Ledger, change: &Change<'_>) -> Finding {
    match change {
        Change::Term(new) => {
            let Some(old) = ledger.terms.get(&new.member.term) else { return Ok(()) };
            let same_watermark = new.watermark == old.watermark;
            let same_findings = new.seals == old.seals && new.losses == old.losses;
            let is_of_its_will = new.will != old.will && new.packs == old.packs;
            let is_allowed = match (old.state, new.state) {
                (TermState::Open, TermState::Open) => new.watermark >= old.watermark,
                (TermState::Open, TermState::Sealing) => same_watermark && new.packs == old.packs,
                (TermState::Open, TermState::Sealed) if !is_by_its_holder(new) => false,
                (TermState::Open, TermState::Sealed)
                | (TermState::Sealing, TermState::Fenced | TermState::Sealed) => {
                    same_watermark && new.packs.ends_with(&old.packs)
                }
                (TermState::Fenced, TermState::Sealed) => {
                    same_watermark && same_findings && new.packs == old.packs
                }
                (TermState::Sealed, TermState::Sealed) if !old.losses.is_empty() => {
                    let is_of_its_losses = new.will == old.will
                        && new.losses != old.losses
                        && new.packs.ends_with(&old.packs);
                    same_watermark && (is_of_its_losses || same_findings && is_of_its_will)
                }
                (TermState::Sealed, TermState::Sealed) => {
                    same_watermark && same_findings && (new.packs.is_empty() || is_of_its_will)
                }
                _ => false,
            };
            require(is_allowed && new.ring == old.ring, || format!("{old:?} became {new:?}"))
        }
        // A late copy may bring back a segment that was swept, but none from the watermark on may be new.
        Change::Segment(term, _, slot, _) if ledger.is_fenced(*term) => {
            let is_old = *slot < ledger.terms[term].watermark
                || ledger.ever_landed.contains(&(*term, *slot));
            let is_lost = stops_every_database(&ledger.terms[term], *slot);
            require(is_old || is_lost, || format!("slot {slot} of {term}"))
        }
        _ => Ok(()),
    }
}
