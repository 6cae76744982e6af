//! The prefix that a backup fills: whose it is, and the objects that make it a fleet.

use std::time::Duration;

use bytes::Bytes;
use roost_format::v1::Unfinished;
use roost_format::{Damage, FleetRecord, SettingsRecord, Stored, is_intact, keys};

use super::{Backup, Stopped, WHY, source};
use crate::cluster::policy::FirstRead;
use crate::cluster::{secret, settings};
use crate::inspector::Inspector;
use crate::storage::store::Written;
use crate::world::{Condition, Object};

const LOOKS_FOR_NODES_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Target<'a> {
    backup: &'a Backup,
    original: &'a Inspector,
    inspector: &'a Inspector,
}

impl<'a> Target<'a> {
    /// Takes an empty prefix, or one that has only earlier backups of this fleet.
    pub async fn begin(backup: &'a Backup) -> Result<Self, Stopped> {
        let target = Self { backup, original: &backup.original, inspector: &backup.target };
        target.write_fleet(false).await?;
        source::record(backup).await?;
        target.copy_rules().await?;
        Ok(target)
    }

    /// Lets nodes start. The original may have been upgraded, or given new rules, since the run began.
    pub async fn finish(&self) -> Result<(), Stopped> {
        self.copy_rules().await?;
        self.write_fleet(true).await
    }

    pub async fn until_served(&self) {
        while !self.is_served().await {
            self.inspector.tasks.sleep(LOOKS_FOR_NODES_EVERY).await;
        }
    }

    async fn is_served(&self) -> bool {
        !self.inspector.terms(None).await.is_empty()
    }

    /// The original's record with the backup's secret, and the original's settings.
    async fn read_original(&self) -> Result<(FleetRecord, SettingsRecord), Stopped> {
        let store = &self.original.store;
        let fleet = store.read_fleet().await?.ok_or(Stopped::NoFleet)?.record;
        let stored = settings::read_unless_lost(store, &self.original.tasks).await?;
        let settings = match stored {
            Some((stored, _)) => stored,
            None => self.stand_in(secret::first_settings(&fleet.secret)).await,
        };
        Ok((FleetRecord { secret: secret::of_backup(&fleet.secret), ..fleet }, settings))
    }

    /// For an original that shows no sign of ever having had settings. If an earlier run found some,
    /// their demands stay.
    async fn stand_in(&self, first: SettingsRecord) -> SettingsRecord {
        match settings::read(&self.inspector.store).await {
            Ok(Some((copied, _))) => SettingsRecord { lineage: first.lineage, ..copied },
            _ => first,
        }
    }

    /// A run knows the target for its own by the original's lineage, which outlasts the original's secret.
    /// The target's `settings` name that. Only if they are lost, or an earlier build made it, does its `fleet`
    /// tell, since two fleets may have one secret.
    async fn write_fleet(&self, is_finished: bool) -> Result<(), Stopped> {
        let (fleet, SettingsRecord { lineage, .. }) = self.read_original().await?;
        let unfinished = Unfinished { original: lineage }.encode();
        let store = &self.inspector.store;
        // Until a first run has finished, the target's `fleet` does not say this.
        store.set_layout(fleet.layout);
        loop {
            // Listed first, so that what another run writes meanwhile is not taken for a stranger's.
            let listed = store.list_page(WHY, "", None).await.into_iter().next();
            let found = self.read(keys::FLEET).await;
            let own = found.as_ref().map(|found| FleetRecord::decode(&found.bytes));
            let its_settings = settings::read(store).await.ok().flatten();
            let is_ours = match its_settings.and_then(|(it, _)| it.backup_of) {
                Some(backup_of) => backup_of == lineage,
                None => {
                    found.as_ref().is_some_and(|found| found.bytes == unfinished)
                        || matches!(&own, Some(Ok(own)) if own.secret == fleet.secret || secret::lineage(&own.secret) == lineage)
                }
            };
            let bytes = match (own, listed) {
                (None, None) if is_finished => return Err(Stopped::TargetGarbles(missing_fleet())),
                (None, None) => unfinished.clone(),
                (None, Some(key)) if !is_ours => return Err(Stopped::TargetInUse(key)),
                (own, _) if !is_ours || matches!(own, Some(Err(Damage::Newer(_)))) => {
                    return Err(Stopped::TargetInUse(keys::FLEET.into()));
                }
                _ if self.is_served().await => return Err(Stopped::TargetServed),
                (Some(Ok(own)), _) if own.format >= fleet.format && own.secret == fleet.secret => {
                    return Ok(());
                }
                (Some(Ok(own)), _) if own.format < fleet.format => {
                    FleetRecord { format: fleet.format, ..own }.encode()
                }
                // A record that is damaged or lost may have said "unfinished", so it is mended only at the end. A new
                // secret waits too, until the target's `settings` say whose it is.
                _ if !is_finished => return Ok(()),
                (Some(Ok(own)), _) => FleetRecord { secret: fleet.secret, ..own }.encode(),
                _ => fleet.encode(),
            };
            source::check(self.backup).await?;
            store.write(WHY, keys::FLEET, bytes, Condition::of(found)).await;
        }
    }

    /// Copies the policy and the settings.
    async fn copy_rules(&self) -> Result<(), Stopped> {
        for key in [keys::POLICY, keys::SETTINGS] {
            loop {
                // In this order, so that neither a node's rules nor a later run's are replaced.
                let when = Condition::of(self.read(key).await);
                if self.is_served().await {
                    return Err(Stopped::TargetServed);
                }
                let bytes = match key {
                    keys::POLICY => self.policy().await?,
                    _ => self.settings().await?,
                };
                if let Written::Won(_) = self.inspector.store.write(WHY, key, bytes, when).await {
                    break;
                }
            }
        }
        Ok(())
    }

    async fn policy(&self) -> Result<Bytes, Stopped> {
        Ok(FirstRead::attempt(&self.original.store, &self.original.tasks).await?.record.encode())
    }

    /// The original's, apart from what makes the target a fleet of its own.
    async fn settings(&self) -> Result<Bytes, Stopped> {
        let (fleet, original) = self.read_original().await?;
        let store = &self.inspector.store;
        // The target may have backups of its own, which know it by the secret that it had first.
        let lineage = match settings::read(store).await {
            Ok(Some((own, _))) => own.lineage,
            _ => {
                let own = store.read::<FleetRecord>(WHY, keys::FLEET).await.ok().flatten();
                secret::first_settings(&own.map_or(fleet, |it| it.0).secret).lineage
            }
        };
        let (backup_of, tokens_from_s) = (Some(original.lineage), SettingsRecord::FROM_THE_RESTORE);
        Ok(SettingsRecord { lineage, backup_of, tokens_from_s, ..original }.encode())
    }

    async fn read(&self, key: &str) -> Option<Object> {
        let check = |bytes: &Bytes| is_intact(bytes).then_some(()).ok_or(Damage::Checksum);
        Some(self.inspector.store.get_checked(WHY, key, None, check).await?.0)
    }
}

fn missing_fleet() -> crate::request::Damaged {
    crate::request::Damaged::at(keys::FLEET)(Damage::Missing)
}
