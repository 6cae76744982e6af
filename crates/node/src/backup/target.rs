//! The prefix that a backup fills: whose it is, and the objects that make it a fleet.

use std::time::Duration;

use bytes::Bytes;
use roost_format::v1::Unfinished;
use roost_format::{Damage, FleetRecord, Stored, is_intact, keys};

use super::{Stopped, WHY};
use crate::cluster::policy::FirstRead;
use crate::inspector::Inspector;
use crate::storage::store::Written;
use crate::world::{Condition, Object};

const LOOKS_FOR_NODES_EVERY: Duration = Duration::from_secs(5);

pub(super) struct Target<'a> {
    original: &'a Inspector,
    inspector: &'a Inspector,
}

impl<'a> Target<'a> {
    /// Takes an empty prefix, or one that has only earlier backups of this fleet.
    pub async fn begin(original: &'a Inspector, inspector: &'a Inspector) -> Result<Self, Stopped> {
        let target = Self { original, inspector };
        target.write_fleet(false).await?;
        target.copy_policy().await?;
        Ok(target)
    }

    /// Lets nodes start. The original may have been upgraded, or given new rules, since the run began.
    pub async fn finish(&self) -> Result<(), Stopped> {
        self.copy_policy().await?;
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

    /// The target's secret follows from the original's. So a later run knows the target for its own,
    /// and the two fleets accept neither each other's nodes nor each other's batons.
    async fn write_fleet(&self, is_finished: bool) -> Result<(), Stopped> {
        let found = self.original.store.read::<FleetRecord>(WHY, keys::FLEET).await?;
        let (mut fleet, _) = found.ok_or(Stopped::NoFleet)?;
        fleet.secret = blake3::keyed_hash(&fleet.secret, b"backup").into();
        let unfinished = Unfinished { original: blake3::hash(&fleet.secret).into() }.encode();
        let store = &self.inspector.store;
        // Until a first run has finished, the target's `fleet` does not say this.
        store.set_layout(fleet.layout);
        loop {
            // Listed first, so that what another run writes meanwhile is not taken for a stranger's.
            let listed = store.list_page(WHY, "", None).await;
            let found = self.read(keys::FLEET).await;
            let bytes = match (&found, listed.into_iter().next()) {
                (None, Some(key)) => return Err(Stopped::TargetInUse(key)),
                (None, None) if is_finished => return Err(Stopped::TargetGarbles(missing_fleet())),
                (None, None) => unfinished.clone(),
                (Some(found), _) if found.bytes == unfinished && !is_finished => return Ok(()),
                (Some(found), _) if found.bytes == unfinished => fleet.encode(),
                (Some(found), _) => {
                    let own = FleetRecord::decode(&found.bytes).ok();
                    match own.filter(|own| own.secret == fleet.secret) {
                        None => return Err(Stopped::TargetInUse(keys::FLEET.into())),
                        Some(_) if self.is_served().await => return Err(Stopped::TargetServed),
                        Some(own) if own.format >= fleet.format => return Ok(()),
                        Some(_) => fleet.encode(),
                    }
                }
            };
            store.write(WHY, keys::FLEET, bytes, Condition::of(found)).await;
        }
    }

    async fn copy_policy(&self) -> Result<(), Stopped> {
        loop {
            // In this order, so that neither a node's rules nor a later run's are replaced.
            let when = Condition::of(self.read(keys::POLICY).await);
            if self.is_served().await {
                return Err(Stopped::TargetServed);
            }
            let policy = FirstRead::attempt(&self.original.store, &self.original.tasks).await?;
            let write = self.inspector.store.write(WHY, keys::POLICY, policy.record.encode(), when);
            if let Written::Won(_) = write.await {
                return Ok(());
            }
        }
    }

    async fn read(&self, key: &str) -> Option<Object> {
        let check = |bytes: &Bytes| is_intact(bytes).then_some(()).ok_or(Damage::Checksum);
        Some(self.inspector.store.get_checked(WHY, key, None, check).await?.0)
    }
}

fn missing_fleet() -> crate::request::Damaged {
    crate::request::Damaged::at(keys::FLEET)(Damage::Missing)
}
