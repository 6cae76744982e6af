//! What `roost fleet` does to a fleet's bucket.

use std::sync::Arc;

use roost_format::SettingsRecord;

use super::home::{self, Adoption};
use super::secret::{self, NewSecret};
use crate::config::{Address, Config};
use crate::request::Damaged;
use crate::runtime::metrics::Metrics;
use crate::runtime::tasks::Tasks;
use crate::settings;
use crate::storage::store::Store;
use crate::world::{Bucket, Host};

/// It needs no node, and tries each request until the bucket answers.
pub struct Operator {
    pub(super) store: Store,
    pub(super) tasks: Tasks,
}

impl Operator {
    pub fn new(host: Arc<dyn Host>, bucket: Arc<dyn Bucket>) -> Self {
        let (tasks, metrics) = (Tasks::new(host), Arc::new(Metrics::new()));
        Self { store: Store::new(bucket, tasks.clone(), metrics, &Config::new("", "")), tasks }
    }

    pub async fn has_fleet(&self) -> Result<bool, Damaged> {
        Ok(self.store.read_fleet().await?.is_some())
    }

    /// `None` if no final ones are stored, as in a fleet that only earlier builds have run.
    pub async fn settings(&self) -> Result<Option<SettingsRecord>, Damaged> {
        Ok(settings::read_unless_lost(&self.store, &self.tasks)
            .await?
            .map(|(settings, _)| settings)
            .filter(|settings| !settings.is_provisional))
    }

    /// The least `tokens_from_s` that revives no token which was already refused when the backup was made.
    pub async fn inherited_token_cutoff(&self) -> Result<u64, Damaged> {
        settings::inherited_cutoff(&self.store).await
    }

    /// Returns the new settings, or `None` if there is no fleet. `is_whole` if the edit sets all three.
    pub async fn change_settings(
        &self,
        is_whole: bool,
        edit: impl Fn(&mut SettingsRecord),
    ) -> Result<Option<SettingsRecord>, Damaged> {
        settings::change(&self.store, &self.tasks, is_whole, edit).await
    }

    /// Makes the prefix, which is at this `address`, a fleet of its own.
    pub async fn adopt(&self, address: &Address, keeps_tokens: bool) -> Result<Adoption, Damaged> {
        home::adopt(&self.store, &self.tasks, address, keeps_tokens).await
    }

    pub async fn replace_secret(&self) -> Result<NewSecret, Damaged> {
        secret::replace(&self.store, &self.tasks).await
    }
}
