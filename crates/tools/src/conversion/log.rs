//! The logs of format 1, read as a sealer and a successor would read them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use roost_format::bundle::{self, Label, Run};
use roost_format::{Damage, DatabaseName, DatabaseRecord, LogRecord, PackId, TermId};
use roost_format::{TermRecord, TermState, keys, v1};
use roost_protocol::custody::{Custody, Newest};
use roost_protocol::seal::Tail;

use super::original::{Original, Terms};
use super::{AT_ONCE, WHY};
use roost_node::Damaged;
use roost_node::toolkit::Store;

const SLOTS_AT_ONCE: usize = 32;

/// An unreadable part of a term's log, which may have held acknowledged commits.
pub(super) struct Loss {
    pub term: TermId,
    /// `None` if it may have been of any database that the term owned.
    pub database: Option<DatabaseName>,
    pub damaged: Damaged,
}

/// Fails if one of `losses` may have held commits that follow `record`.
pub(super) fn check_losses(losses: &[Loss], record: &DatabaseRecord) -> Result<(), Damaged> {
    let touches = |loss: &&Loss| {
        record.owner == Some(loss.term)
            && loss.database.as_ref().is_none_or(|name| *name == record.name)
    };
    losses.iter().find(touches).map_or(Ok(()), |loss| Err(loss.damaged.clone()))
}

/// The indexes of a term's packs, and the segments that no pack holds yet.
pub(super) struct Log {
    runs: BTreeMap<DatabaseName, Vec<(PackId, Run, Range<u64>)>>,
    tail: Tail,
    losses: Vec<Loss>,
}

impl Log {
    pub async fn read(original: &Original, record: &TermRecord) -> Self {
        let (store, term) = (&original.inspector.store, record.member.term);
        let mut tail = Tail::new(term, record.ring, record.watermark, None);
        if record.state < TermState::Fenced {
            read_tail(store, record, &mut tail).await;
        }
        let damage = BTreeMap::from_iter(tail.damage());
        let loss = |roost_format::Loss { slot, database, .. }| {
            let damage = damage.get(&slot).copied().unwrap_or(Damage::Missing);
            Loss { term, database, damaged: Damaged { key: record.key_of(slot), damage } }
        };
        let mut losses =
            Vec::from_iter(record.losses.iter().cloned().chain(tail.losses()).map(loss));

        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for pack in &record.packs {
            let decode = |head: &Bytes| {
                let index = v1::index(head)?;
                if index.label == Label::Pack(pack.id) { Ok(index) } else { Err(Damage::Misplaced) }
            };
            match store.read_range(WHY, &keys::pack(pack.id), 0..pack.head_bytes, decode).await {
                Ok(index) => index.runs.into_iter().for_each(|(run, place)| {
                    runs.entry(run.name.clone()).or_default().push((pack.id, run, place));
                }),
                Err(damaged) => losses.push(Loss { term, database: None, damaged }),
            }
        }
        Self { runs, tail, losses }
    }

    /// All that may follow `database`, as they are stored, in any order and with repeats.
    pub async fn records(
        &self,
        store: &Store,
        database: &DatabaseRecord,
    ) -> Result<Vec<LogRecord>, Damaged> {
        check_losses(&self.losses, database)?;
        let DatabaseRecord { name, epoch, txid, .. } = database;
        let mut records = Vec::from_iter(self.tail.records_of(name, *epoch).cloned());
        for (pack, run, place) in self.runs.get(name).into_iter().flatten() {
            if run.epoch == *epoch && run.last > *txid {
                let (key, decode) = (keys::pack(*pack), |bytes: &Bytes| run.records(bytes.clone()));
                records.extend(store.read_range(WHY, &key, place.clone(), decode).await?);
            }
        }
        Ok(records)
    }

    fn newest(&self) -> Newest {
        let mut newest = Newest::default();
        for (_, run, _) in self.runs.values().flatten() {
            newest.note(&run.name, run.epoch, run.last);
        }
        self.tail.records().for_each(|record| newest.note(&record.name, record.epoch, record.txid));
        newest
    }
}

/// Takes a free slot for a seal. No cell is deleted before its term is sealed, so one that is listed
/// and cannot be read is damage.
async fn read_tail(store: &Store, record: &TermRecord, tail: &mut Tail) {
    let term = record.member.term;
    let listed = store.list(WHY, &keys::log(term), None).await;
    let read = async |slot| {
        let key = record.key_of(slot);
        let check = |bytes: &Bytes| bundle::check(&v1::segment(bytes)?);
        let content = match store.get_checked(WHY, &key, None, check).await {
            // The tail takes no bytes for damage, and salvages the sound runs of a segment that has others.
            Some((found, _)) => v1::segment(&found.bytes).unwrap_or_default(),
            None if listed.contains(&key) => Bytes::new(),
            None => bundle::seal(),
        };
        let is_free = Label::of(&content).is_ok_and(|label| label.gives_way_to(term, slot));
        (slot, if is_free { bundle::seal() } else { content })
    };
    while let open @ [_, ..] = &tail.open_slots()[..] {
        let mut reads = stream::iter(open.to_vec()).map(&read).buffer_unordered(SLOTS_AT_ONCE);
        while let Some((slot, content)) = reads.next().await {
            tail.handle_content(slot, &content);
        }
    }
}

/// What all the logs say of the databases. It is known before any database is written, because one
/// term's log can show that a record which names another term is an older copy.
#[derive(Default)]
pub(super) struct Survey {
    /// The databases that need commits from each log.
    pub in_logs: BTreeMap<TermId, Vec<DatabaseName>>,
    /// Those that have commits in a log, and a record that is unreadable or older than those.
    pub contradicted: BTreeMap<DatabaseName, Damaged>,
    pub losses: Vec<Loss>,
}

impl Survey {
    pub async fn of(original: &Original, terms: &Terms) -> Self {
        let mut survey = Self::default();
        for record in terms.readable() {
            let (log, term) = (Log::read(original, record).await, record.member.term);
            let newest = log.newest();
            let mut custodies = stream::iter(newest.iter())
                .map(async |(name, logged)| {
                    let custody = original.database(name).await.and_then(|(record, _)| {
                        let custody = Custody::of(logged, term, Some(&record));
                        custody.map_err(Damaged::at(&keys::database(name)))
                    });
                    (name.clone(), custody)
                })
                .buffer_unordered(AT_ONCE);
            while let Some((name, custody)) = custodies.next().await {
                match custody {
                    Ok(Custody::Record) => {}
                    Ok(_) => survey.in_logs.entry(term).or_default().push(name),
                    Err(damaged) => drop(survey.contradicted.insert(name, damaged)),
                }
            }
            survey.losses.extend(log.losses);
        }
        survey
    }
}
