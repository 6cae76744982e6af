//! The fleet of format 1: its records, and whether any node of it still runs.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_format::v1::{self, Layout};
use roost_format::{
    Damage, DatabaseName, DatabaseRecord, PlacementRecord, PolicyRecord, TermId, TermRecord,
    TermState, keys,
};

use super::{AT_ONCE, Conversion, Stopped, WHY};
use roost_node::Damaged;
use roost_node::Inspector;

/// A node of format 1 renews its term's record at least every four seconds, whatever its lease.
const WATCHED_FOR: Duration = Duration::from_secs(7);

pub(super) struct Original {
    /// Its listings and its store serve any version. Nothing else of it can read format 1.
    pub inspector: Inspector,
    pub secret: [u8; 32],
}

/// The record of every term that there has been.
#[derive(Default)]
pub(super) struct Terms(BTreeMap<TermId, Result<TermRecord, Damaged>>);

impl Terms {
    pub fn get(&self, term: TermId) -> Result<&TermRecord, Damaged> {
        let found = self.0.get(&term).ok_or_else(|| missing(&keys::term(term)))?;
        found.as_ref().map_err(Clone::clone)
    }

    pub fn ids(&self) -> impl Iterator<Item = TermId> {
        self.0.keys().copied()
    }

    pub fn readable(&self) -> impl Iterator<Item = &TermRecord> {
        self.0.values().flatten()
    }

    pub fn wakes(&self) -> u64 {
        self.readable().fold(0, |sum, term| sum.saturating_add(term.wakes))
    }
}

impl Original {
    pub async fn open(conversion: &Conversion) -> Result<Self, Stopped> {
        let Conversion { host, original, requests_per_s, .. } = conversion;
        let inspector = Inspector::new(host.clone(), original.clone(), *requests_per_s);
        match read(&inspector, keys::FLEET, v1::fleet_record).await {
            Ok(Some(fleet)) => Ok(Self { inspector, secret: fleet.secret }),
            Ok(None) if inspector.terms(None).await.is_empty() => Err(Stopped::NoFleet),
            Ok(None) => Err(missing(keys::FLEET).into()),
            Err(Damaged { damage: Damage::Newer(version), .. }) => {
                Err(Stopped::NeedsNoConversion(version))
            }
            Err(damaged) => Err(damaged.into()),
        }
    }

    /// A node that was killed leaves its term open, so only time tells it from one that is running.
    pub async fn terms_once_stopped(&self) -> Result<Terms, Stopped> {
        let terms = self.terms().await;
        if terms.readable().any(|term| term.state != TermState::Sealed) {
            self.inspector.tasks.sleep(WATCHED_FOR).await;
            self.check_unchanged(&terms).await?;
        }
        Ok(terms)
    }

    /// A node begins a term before it writes anything else, and renews it for as long as it runs.
    pub async fn check_unchanged(&self, before: &Terms) -> Result<(), Stopped> {
        let now = self.terms().await;
        let changed = now.readable().filter(|&term| before.get(term.member.term) != Ok(term));
        let mut nodes = Vec::from_iter(changed.map(|term| term.member.name.clone()));
        nodes.sort();
        nodes.dedup();
        if nodes.is_empty() { Ok(()) } else { Err(Stopped::Running(nodes)) }
    }

    async fn terms(&self) -> Terms {
        let read_term = async |term| {
            let decode = |bytes: &[u8]| {
                let record = v1::term_record(bytes)?;
                if record.member.term == term { Ok(record) } else { Err(Damage::Misplaced) }
            };
            (term, self.required(&keys::term(term), decode).await)
        };
        let mut terms = Terms::default();
        loop {
            let page = self.inspector.terms(terms.0.keys().next_back().copied()).await;
            if page.is_empty() {
                return terms;
            }
            let reads = stream::iter(page).map(&read_term).buffer_unordered(AT_ONCE);
            terms.0.extend(reads.collect::<Vec<_>>().await);
        }
    }

    /// For a name that a listing or a log has shown to be used.
    pub async fn database(&self, name: &DatabaseName) -> Result<(DatabaseRecord, Layout), Damaged> {
        let decode = |bytes: &[u8]| {
            let (record, layout) = v1::database_record(bytes)?;
            if record.name == *name { Ok((record, layout)) } else { Err(Damage::Misplaced) }
        };
        self.required(&keys::database(name), decode).await
    }

    /// Format 1 has none until there has been a crash or a rule.
    pub async fn policy(&self) -> Result<PolicyRecord, Damaged> {
        Ok(read(&self.inspector, keys::POLICY, v1::policy_record).await?.unwrap_or_default())
    }

    /// It is only a hint, so one that is damaged counts as none.
    pub async fn placement(&self) -> Option<PlacementRecord> {
        read(&self.inspector, keys::PLACEMENT, v1::placement_record).await.ok()?
    }

    async fn required<T>(
        &self,
        key: &str,
        decode: impl Fn(&[u8]) -> Result<T, Damage>,
    ) -> Result<T, Damaged> {
        read(&self.inspector, key, decode).await?.ok_or_else(|| missing(key))
    }
}

async fn read<T>(
    inspector: &Inspector,
    key: &str,
    decode: impl Fn(&[u8]) -> Result<T, Damage>,
) -> Result<Option<T>, Damaged> {
    let found = inspector.store.get_checked(WHY, key, None, |bytes| decode(bytes)).await;
    found.map(|(_, decoded)| decoded.map_err(Damaged::at(key))).transpose()
}

fn missing(key: &str) -> Damaged {
    Damaged::at(key)(Damage::Missing)
}
