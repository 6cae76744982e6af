//! Reading every byte that a record names, and holding it against its checksum. What fails is
//! read again before it is reported, since a reply may be garbled where the object is sound.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use roost_format::keys::Shard;
use roost_format::{
    AtHome, CreationMarker, Damage, DatabaseName, DatabaseRecord, FleetRecord, IdempotencyBlock,
    LayerRef, PackRef, PolicyRecord, TermId, keys,
};
use roost_protocol::custody::{Custody, Logged, Newest};

use super::{Inspector, StoredState, WHY};
use crate::policy::FirstRead;
use crate::request::Damaged;
use crate::storage::record::read_record;
use crate::storage::{catalogue, index};
use crate::wal::recovery::{index_of, read_term};
use crate::world::Condition;

const PAGES_PER_READ: usize = 512;
const RUNS_PER_READ: usize = 256;
const READS_AT_ONCE: usize = 4;
const RECORDS_AT_ONCE: usize = 16;

pub struct Verdict {
    /// `None` if it cannot be worked out, or the name has never been used.
    pub state: Option<StoredState>,
    pub damaged: Vec<Damaged>,
}

pub struct TermVerdict {
    /// The claims that it has won, each of which a database's record must have counted too.
    pub wakes: u64,
    pub damaged: Vec<Damaged>,
}

impl Inspector {
    /// False if the prefix holds no fleet.
    pub async fn check_fleet(&self) -> Result<bool, Damaged> {
        if !self.check_fleet_record().await? {
            return Ok(false);
        }
        crate::settings::read_unless_lost(&self.store, &self.tasks).await?;
        FirstRead::attempt(&self.store, &self.tasks).await.map(|_| true)
    }

    /// The same, for the `fleet` object alone.
    pub async fn check_fleet_record(&self) -> Result<bool, Damaged> {
        if self.store.read_fleet().await?.is_some() {
            return Ok(true);
        }
        // In this order, because the first node writes them in the other.
        let has_records = self.store.layout_of_records().await?.is_some();
        match self.store.read::<FleetRecord>(WHY, keys::FLEET).await? {
            None if has_records => Err(Damaged::at(keys::FLEET)(Damage::Missing)),
            found => Ok(found.is_some()),
        }
    }

    /// Checks the latest copy of the rules, which a node reads only once `policy` has been set back.
    pub async fn check_copy_of_rules(&self) -> Result<(), Damaged> {
        let listed = self.store.list(WHY, keys::RULES, None).await;
        match listed.iter().filter_map(|key| keys::revision_of(key)).max() {
            // If it has gone since, a later one has replaced it.
            Some(last) => self.store.read::<PolicyRecord>(WHY, &keys::rules(last)).await.map(drop),
            None => Ok(()),
        }
    }

    /// Checks one part of the catalogue. Returns the names that it vouches for and that [`Self::names`] may lack,
    /// since their records are not listed.
    pub async fn check_catalogue(&self, part: Shard) -> Result<Vec<DatabaseName>, Damaged> {
        self.store.layout().await;
        match self.store.catalogue.exists() {
            true => catalogue::unlisted_names(&self.store, WHY, part).await,
            false => Ok(Vec::new()),
        }
    }

    /// Checks the index's head and its timers. A reader of the feed checks each batch for itself.
    pub async fn check_index(&self) -> Result<(), Damaged> {
        self.store.layout().await;
        match self.store.catalogue.exists() {
            true => index::making::check(&self.store, WHY).await,
            false => Ok(()),
        }
    }

    /// The term's record, its packs, its segments from the watermark on, and that each database with
    /// commits in those has a record which is no older than they are.
    pub async fn check_term(&self, term: TermId) -> TermVerdict {
        let unreadable = |its_record| TermVerdict { wakes: 0, damaged: vec![its_record] };
        self.try_to_check_term(term).await.unwrap_or_else(unreadable)
    }

    async fn try_to_check_term(&self, term: TermId) -> Result<TermVerdict, Damaged> {
        let log = self.log(term).await?;
        let in_cell = |(slot, damage)| Damaged { key: log.record.key_of(slot), damage };
        let mut found: Vec<_> = log.damage().into_iter().map(in_cell).collect();
        let mut newest = Newest::default();
        for commit in log.tail.iter().flat_map(|tail| tail.records()) {
            newest.note(&commit.name, commit.epoch, commit.txid);
        }
        for pack in &log.record.packs {
            if let Err(damaged) = self.check_pack(pack, &mut newest).await
                && !self.is_stale(&log, &damaged).await?
            {
                found.push(damaged);
            }
        }
        let checks: Vec<_> =
            newest.iter().map(|(name, logged)| self.check_custody(name, logged, term)).collect();
        let checked: Vec<_> = stream::iter(checks).buffered(RECORDS_AT_ONCE).collect().await;
        found.extend(checked.into_iter().flatten());
        Ok(TermVerdict { wakes: log.record.wakes, damaged: found })
    }

    async fn check_custody(
        &self,
        name: &DatabaseName,
        logged: Logged,
        term: TermId,
    ) -> Option<Damaged> {
        // A record that cannot be read is reported with its database.
        let (record, when) = read_record(&self.store, WHY, name).await.ok()?;
        let custody = Custody::of(logged, term, (when != Condition::Absent).then_some(&record));
        let damage = custody.err()?;
        // An heir logs commits of an epoch that the record does not bear yet.
        if let Some(owner) = record.owner.filter(|_| logged.epoch == record.epoch.next())
            && read_term(&self.store, WHY, owner)
                .await
                .is_ok_and(|it| it.heir_of(&record) == Some(term))
        {
            return None;
        }
        Some(Damaged::at(&keys::database(name))(damage))
    }

    async fn check_pack(&self, pack: &PackRef, newest: &mut Newest) -> Result<(), Damaged> {
        let (index, key) = (index_of(&self.store, WHY, pack).await?, keys::pack(pack.id));
        for runs in index.runs.chunks(RUNS_PER_READ) {
            let span = runs[0].1.start..runs[runs.len() - 1].1.end;
            let check = |bytes: &Bytes| {
                runs.iter().try_for_each(|(run, place)| {
                    let records = run.records(part(bytes, &span, place)?)?;
                    // What is encrypted or pointed to is read with its database, if that still needs it.
                    let mut commits = (records.iter()).filter(|it| {
                        it.overflow().is_none() && !it.is_blank() && !it.is_encrypted()
                    });
                    commits.try_for_each(|record| record.commit().map(drop))
                })
            };
            self.store.read_range(WHY, &key, span.clone(), check).await?;
            runs.iter().for_each(|(run, _)| newest.note(&run.name, run.epoch, run.last));
        }
        Ok(())
    }

    /// The database's record, its creation marker, its layers, its history, and its commits in its owner's log.
    pub async fn check_database(&self, name: &DatabaseName) -> Verdict {
        let (state, mut damaged) = match self.state(name).await {
            Ok(None) => return Verdict { state: None, damaged: Vec::new() },
            Ok(state) => (state, Vec::new()),
            Err(damaged) => (None, vec![damaged]),
        };
        // The layers can be checked even if the log cannot be read.
        let record = match &state {
            Some(state) => Some(state.record.clone()),
            None => read_record(&self.store, WHY, name).await.ok().map(|(record, _)| record),
        };
        if let Some(record) = record {
            damaged.extend(self.check_parts(&record).await);
        }
        Verdict { state, damaged }
    }

    async fn check_parts(&self, record: &DatabaseRecord) -> Vec<Damaged> {
        let name = &record.name;
        let mut found = Vec::new();
        found.extend(
            check_idempotency_records(&record.idempotency_records)
                .map_err(Damaged::at(&keys::database(name)))
                .err(),
        );
        if record.has_marker {
            let key = keys::creation_marker(name);
            let marker = self.store.get_checked(WHY, &key, None, |it| CreationMarker::of(it)).await;
            let damage = marker.map_or(Some(Damage::Missing), |(_, checked)| checked.err());
            found.extend(damage.map(Damaged::at(&key)));
        }
        for layer in &record.layers {
            if let Err(damaged) = self.check_layer(name, layer).await
                && !self.has_dropped(name, layer.id).await
            {
                found.push(damaged);
            }
        }
        found.extend(
            Box::pin(self.check_history(record)).await.err().filter(|it| !found.contains(it)),
        );
        found
    }

    pub(crate) async fn check_layer(
        &self,
        name: &DatabaseName,
        layer: &LayerRef,
    ) -> Result<(), Damaged> {
        let (home, object) = layer.at_home(name);
        self.check_layer_at(&keys::layer(&home, object.id), layer).await
    }

    /// Reads all of a layer whose first part has this `key`.
    pub async fn check_layer_at(&self, key: &str, layer: &LayerRef) -> Result<(), Damaged> {
        let damage_at = |offset: u64, damage| {
            let (part, _) =
                layer.locate(offset..offset + 1).next().expect("the last part has no end");
            Damaged { key: keys::numbered_part(key, part.number), damage }
        };
        let check_head = |head: &Bytes| {
            let index = layer.index(head)?;
            check_idempotency_records(&layer.idempotency_records(head)?)?;
            if layer.has_key_table() {
                check_idempotency_records(&layer.kept_blocks(head)?)?;
            }
            Ok(index)
        };
        let check_head = |head: &Bytes| check_head(head).map_err(|it| damage_at(0, it));
        let head = 0..layer.head_bytes();
        let index = self.store.read_object(WHY, key, layer.object(), head, check_head).await?;
        let check = async |first: usize| {
            let positions = first..index.page_count().min(first + PAGES_PER_READ);
            let span = index.place(positions.clone());
            let check_pages = |bytes: &Bytes| {
                positions.clone().try_for_each(|position| {
                    let place = index.place(position..position + 1);
                    let page = part(bytes, &span, &place).and_then(|it| index.verify(position, it));
                    page.map(drop).map_err(|damage| damage_at(place.start, damage))
                })
            };
            self.store.read_object(WHY, key, layer.object(), span.clone(), check_pages).await
        };
        let firsts = (0..index.page_count()).step_by(PAGES_PER_READ);
        stream::iter(firsts).map(&check).buffered(READS_AT_ONCE).try_collect().await
    }
}

/// What lies at `place` in an object, given the `bytes` that a read of `span` gave.
fn part(bytes: &Bytes, span: &Range<u64>, place: &Range<u64>) -> Result<Bytes, Damage> {
    let within = (place.start - span.start) as usize..(place.end - span.start) as usize;
    (within.end <= bytes.len()).then(|| bytes.slice(within)).ok_or(Damage::Malformed)
}

fn check_idempotency_records(blocks: &[IdempotencyBlock]) -> Result<(), Damage> {
    blocks.iter().try_for_each(|block| block.unpack().map(drop))
}
