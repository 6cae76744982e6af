//! The prefix that a conversion fills.

use bytes::Bytes;
use roost_format::v1::Unfinished;
use roost_format::{
    Damage, DatabaseName, FleetRecord, Format, PlacementRecord, PolicyRecord, Stored, is_intact,
    keys,
};

use super::original::Terms;
use super::{Conversion, Stopped, WHY};
use roost_node::Inspector;
use roost_node::toolkit::Written;
use roost_node::world::{Condition, Version};

pub(super) struct Target {
    pub inspector: Inspector,
    /// What `fleet` holds during the conversion, and after it.
    unfinished: Bytes,
    finished: Bytes,
    /// No object in the target reveals it, since a key that could be derived again would erase nothing.
    seed_of_keys: [u8; 32],
}

#[derive(PartialEq, Eq)]
pub(super) enum Stage {
    Unused,
    Unfinished(Version),
    Finished,
}

impl Target {
    /// The new fleet's secret follows from the original's and from the state of its terms. So a later
    /// run knows a finished target for its own only if no node has run in the original since, and
    /// the two fleets accept neither each other's nodes nor each other's batons.
    pub fn new(conversion: &Conversion, secret: &[u8; 32], terms: &Terms) -> Self {
        let mut hash = blake3::Hasher::new_keyed(secret);
        terms.ids().for_each(|term| _ = hash.update(&term.0.to_le_bytes()));
        let unfinished = Unfinished { original: hash.finalize().into() }.encode();
        let seed_of_keys = hash.clone().update(b"keys").finalize().into();
        hash.update(b"finished");
        terms.readable().for_each(|term| _ = hash.update(&term.revision.to_le_bytes()));
        let finished = FleetRecord {
            secret: hash.finalize().into(),
            format: Format::V4,
            layout: keys::Layout::KindFirst,
        }
        .encode();
        let Conversion { host, target, requests_per_s, .. } = conversion;
        let inspector = Inspector::new(host.clone(), target.clone(), *requests_per_s);
        inspector.store.set_layout(keys::Layout::KindFirst);
        Self { inspector, unfinished, finished, seed_of_keys }
    }

    /// Stands in for randomness in a database's keys, so that a resumed run writes the same bytes.
    pub fn dice_for(&self, name: &DatabaseName) -> impl FnMut() -> u64 + use<> {
        let mut hash = blake3::Hasher::new_keyed(&self.seed_of_keys);
        let mut output = hash.update(name.as_str().as_bytes()).finalize_xof();
        move || {
            let mut bytes = [0; 8];
            output.fill(&mut bytes);
            u64::from_le_bytes(bytes)
        }
    }

    /// Takes an empty prefix, or finds how far an earlier run has come.
    pub async fn begin(&self) -> Result<Stage, Stopped> {
        let store = &self.inspector.store;
        loop {
            // Listed first, so that what another run writes meanwhile is not taken for a stranger's.
            let listed = store.list_page(WHY, "", None).await;
            match (self.stage().await?, listed.into_iter().next()) {
                (Stage::Unused, Some(key)) => return Err(Stopped::TargetInUse(key)),
                (Stage::Unused, None) => {
                    store.write(WHY, keys::FLEET, self.unfinished.clone(), Condition::Absent).await;
                }
                (begun, _) => return Ok(begun),
            }
        }
    }

    async fn stage(&self) -> Result<Stage, Stopped> {
        let check = |bytes: &Bytes| is_intact(bytes).then_some(()).ok_or(Damage::Checksum);
        let found = self.inspector.store.get_checked(WHY, keys::FLEET, None, check).await;
        match found.map(|(object, _)| object) {
            None => Ok(Stage::Unused),
            Some(found) if found.bytes == self.unfinished => Ok(Stage::Unfinished(found.version)),
            Some(found) if found.bytes == self.finished => Ok(Stage::Finished),
            Some(found) if Unfinished::decode(&found.bytes).is_ok() => {
                Err(Stopped::TargetOfAnother)
            }
            Some(_) => Err(Stopped::TargetInUse(keys::FLEET.into())),
        }
    }

    /// Succeeds too if an earlier run has written the same bytes.
    pub async fn create(&self, key: &str, bytes: Bytes) -> Result<(), Stopped> {
        match self.inspector.store.write(WHY, key, bytes, Condition::Absent).await {
            Written::Won(_) => Ok(()),
            Written::Lost(_) => Err(Stopped::TargetDiffers(key.into())),
        }
    }

    /// Writes a database's creation marker. With no record beside it, the database answers as damaged.
    pub async fn mark(&self, name: &DatabaseName) -> Result<(), Stopped> {
        self.create(&keys::creation_marker(name), Bytes::new()).await
    }

    /// Lets nodes start.
    pub async fn finish(
        &self,
        policy: PolicyRecord,
        placement: Option<PlacementRecord>,
    ) -> Result<(), Stopped> {
        self.create(keys::POLICY, policy.encode()).await?;
        if policy.rules.revision > 0 {
            let copy = PolicyRecord { crashes: Vec::new(), ..policy };
            self.create(&keys::rules(copy.rules.revision), copy.encode()).await?;
        }
        if let Some(placement) = placement {
            self.create(keys::PLACEMENT, placement.encode()).await?;
        }
        loop {
            let when = match self.stage().await? {
                Stage::Finished => return Ok(()),
                Stage::Unfinished(version) => Condition::Matches(version),
                Stage::Unused => return Err(Stopped::TargetDiffers(keys::FLEET.into())),
            };
            self.inspector.store.write(WHY, keys::FLEET, self.finished.clone(), when).await;
        }
    }
}
