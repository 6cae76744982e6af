//! Making a fleet of one generation, in an empty prefix or beside the generations in the backup's own.
//!
//! These hold however a restore ends, and beside others of the same generation, which share the work:
//!
//! - **No generation is changed.** In the backup's own prefix, none is pruned either once a restore has begun.
//! - **No node starts on a half-made fleet.** The first write puts a placeholder where `fleet` belongs, which
//!   fixes the generation. The last replaces it.
//! - **No record is ever replaced**, so a restore that is slow or frozen cannot undo what the fleet has done since.
//! - **A database that cannot be restored is damaged in the fleet**, and never empty.

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use roost_format::backup::{DatabaseCopy, Entry, Manifest, Placeholder, position};
use roost_format::{Damage, DatabaseName, DatabaseRecord, FleetRecord, Format, Stored, keys};
use roost_node::toolkit::{Creation, Written, catalogue, index, read_creation};
use roost_node::world::Condition;
use roost_node::{Damaged, Inspector};

use super::generation::{Generation, is_a_fleet, is_pruned, read_sound};
use super::layers::{Layers, Transfer};
use super::target::{first_key, read_fleet};
use super::{Event, Stopped, WHY};

const DATABASES_AT_ONCE: usize = 256;

pub struct Restore {
    pub backup: Inspector,
    pub target: Inspector,
    /// `None` for the one that an interrupted restore has begun, or else the latest.
    pub generation: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Restored {
    pub generation: u64,
    pub databases: u64,
    /// Those of them whose copies are from an earlier generation, because this one's run could not read them.
    pub stale: u64,
    pub damaged: u64,
    pub written_bytes: u64,
}

impl Restore {
    /// Each request is tried until its bucket answers.
    pub async fn run(&self, tell: impl FnMut(Event) + Send) -> Result<Restored, Stopped> {
        let generation = self.begin().await?;
        let restored = self.restore_all(&generation, tell).await;
        if let Err(Stopped::Unreadable(_)) = restored {
            generation.expect_unpruned().await?;
        }
        restored
    }

    async fn restore_all(
        &self,
        generation: &Generation,
        mut tell: impl FnMut(Event) + Send,
    ) -> Result<Restored, Stopped> {
        let Generation { manifest, index, .. } = generation;
        let layers = &Layers::new(&self.backup, &self.target);
        let (count, start) = (index.chunks().len(), self.target.tasks.random() as u32 as usize);
        // Restores that run side by side begin at different places.
        let entries =
            index.entries((0..count).map(|it| (it + start) % count)).err_into::<Stopped>();
        let restore = |entry: Entry| async move {
            Ok((Box::pin(self.restore(layers, manifest, &entry)).await, entry))
        };
        let mut ends = entries.map_ok(restore).try_buffer_unordered(DATABASES_AT_ONCE).boxed();
        let (mut totals, mut damaged) =
            (Restored { generation: manifest.number, ..Restored::default() }, Vec::new());
        while let Some((ended, Entry { name, copy, is_stale })) = ends.try_next().await? {
            match ended {
                Ok(bytes) => {
                    totals.databases +=
                        u64::from(copy.is_some_and(|it| it.exists) && !name.is_internal());
                    totals.stale += u64::from(is_stale);
                    totals.written_bytes += bytes;
                }
                Err(Stopped::Unreadable(it)) => damaged.push((name, it)),
                Err(stopped) => return Err(stopped),
            }
            tell(Event::Progress {
                databases: totals.databases,
                written_bytes: totals.written_bytes,
            });
        }
        if !damaged.is_empty() {
            generation.expect_unpruned().await?;
        }
        for (name, damaged) in damaged {
            self.mark(&name).await;
            totals.damaged += 1;
            tell(Event::Unreadable(name, damaged));
        }
        self.finish(generation).await?;
        Ok(totals)
    }

    /// Puts the placeholder in the target, unless it is there.
    async fn begin(&self) -> Result<Generation, Stopped> {
        let store = &self.target.store;
        loop {
            let found = read_fleet(store).await;
            let placeholder = found.as_ref().and_then(|it| Placeholder::decode(&it.bytes).ok());
            let begun = match placeholder {
                Some(Placeholder::Restore { generation, .. }) => Some(generation),
                _ => None,
            };
            let generation = match begun.filter(|&it| self.generation.is_none_or(|own| own == it)) {
                // A later manifest may have ceased to keep it. But it is whole for as long as its own is there.
                Some(number) if is_pruned(&self.backup.store, number).await => {
                    return Err(Stopped::Pruned(number));
                }
                Some(number) => Generation::read(&self.backup.store, number).await?,
                None => match Generation::open(&self.backup, self.generation).await {
                    Err(Stopped::Pruned(_)) => continue,
                    opened => opened?,
                },
            };
            let Manifest { number, layout, .. } = generation.manifest;
            store.set_layout(layout);
            let ours = Placeholder::Restore { generation: number, manifest: generation.digest };
            if placeholder == Some(ours) {
                return Ok(generation);
            }
            let is_own_prefix = Generation::read(store, number)
                .await
                .is_ok_and(|it| it.digest == generation.digest);
            let refusal = if is_a_fleet(&self.target).await {
                Some(Stopped::TargetServed)
            } else if is_own_prefix && begun.is_none() {
                None
            } else {
                first_key(store).await.map(Stopped::TargetInUse)
            };
            let when = Condition::of(found);
            match refusal {
                None => _ = store.write(WHY, keys::FLEET, ours.encode(), when).await,
                // Another restore may have begun since `fleet` was read.
                Some(_) if Condition::of(read_fleet(store).await) != when => {}
                Some(refusal) => return Err(refusal),
            }
        }
    }

    /// Returns how many bytes it has written. The marker comes last, and shows that the database is done.
    async fn restore(
        &self,
        layers: &Layers<'_>,
        manifest: &Manifest,
        entry: &Entry,
    ) -> Result<u64, Stopped> {
        let (name, store) = (&entry.name, &self.target.store);
        let key = keys::database(name);
        let copy = entry.copy.as_ref().ok_or_else(|| Damaged::at(&key)(Damage::Missing))?;
        if read_creation(store, WHY, name).await != Creation::Undecided {
            return Ok(0);
        }
        let position = position(manifest.layout, name);
        let (bytes, record) = self.read_record(copy, &position).await?;
        let transfers = record.layers.iter().filter_map(|&layer| {
            let from = copy.layers.iter().find(|it| it.id == layer.id)?.key(&position);
            Some(Transfer { layer, from, to: keys::layer(name, layer.id), history_of: None })
        });
        let transfers = Vec::from_iter(transfers);
        let copies = join_all(transfers.iter().map(|it| layers.copy(it))).await;
        let copied = copies.into_iter().sum::<Result<u64, _>>();
        // With a damaged layer the record is still written, since the other pages may be worth saving.
        if matches!(copied, Ok(_) | Err(Stopped::Unreadable(_)))
            && let Written::Won(_) = store.write(WHY, &key, bytes, Condition::Absent).await
        {
            let read_back = store.read::<DatabaseRecord>(WHY, &key).await.transpose();
            let read_back = read_back.unwrap_or_else(|| Err(Damaged::at(&key)(Damage::Missing)));
            read_back.map_err(Stopped::TargetGarbles)?;
        }
        let written_bytes = copied? + copy.record_bytes;
        self.mark(name).await;
        Ok(written_bytes)
    }

    async fn read_record(
        &self,
        copy: &DatabaseCopy,
        position: &str,
    ) -> Result<(Bytes, DatabaseRecord), Damaged> {
        let key = copy.record.record_key(position);
        let bytes = read_sound(&self.backup.store, &key, copy.record.digest).await?;
        let record = DatabaseRecord::decode(&bytes).map_err(Damaged::at(&key))?;
        Ok((bytes, record))
    }

    async fn mark(&self, name: &DatabaseName) {
        self.target
            .store
            .write(WHY, &keys::creation_marker(name), Bytes::new(), Condition::Absent)
            .await;
    }

    /// Lets nodes start.
    async fn finish(&self, generation: &Generation) -> Result<(), Stopped> {
        let store = &self.target.store;
        for (key, bytes) in generation.objects_of_the_fleet() {
            // In this order, so that nothing that a node has written is replaced.
            let found = store.get(WHY, &key, None).await;
            let fleet = read_fleet(store).await;
            let fleet = fleet
                .ok_or_else(|| Stopped::TargetGarbles(Damaged::at(keys::FLEET)(Damage::Missing)))?;
            if Placeholder::decode(&fleet.bytes).is_err() {
                break;
            }
            if key == keys::FLEET
                && FleetRecord::decode(&bytes).is_ok_and(|it| it.format >= Format::V5)
            {
                catalogue::found(store, WHY, false).await;
                catalogue::fill(store, WHY).await.map_err(Stopped::TargetGarbles)?;
                index::found(store, WHY, index::Past::Restored(generation.manifest.first_epoch))
                    .await;
                self.target.fill_index().await.map_err(Stopped::TargetGarbles)?;
            }
            store.write(WHY, &key, bytes, Condition::of(found)).await;
        }
        Ok(())
    }
}

impl Generation {
    /// What a fleet that is restored from it has beside its databases. `fleet` is the last.
    pub(super) fn objects_of_the_fleet(&self) -> Vec<(String, Bytes)> {
        let Manifest { fleet, settings, policy, source, incarnation, first_epoch, .. } =
            self.manifest.clone();
        let inherited = incarnation.map(|it| (keys::INCARNATION.into(), it.encode()));
        let others = [
            (keys::POLICY.into(), policy),
            (keys::SETTINGS.into(), settings),
            (keys::BACKUP_SOURCE.into(), source),
            (keys::fleet_jump(first_epoch), Bytes::new()),
            (keys::FLEET.into(), fleet),
        ];
        inherited.into_iter().chain(others).collect()
    }
}
