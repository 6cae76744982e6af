//! Converting a stopped fleet of format 1 into another prefix. No node runs any of this.
//!
//! Every database arrives asleep, with the commits that were still in a log replayed into it, so the
//! new fleet has no terms and no logs. These hold however a run ends:
//!
//! - **The original is only read.**
//! - **No node starts on a half-made target.** The first write puts a placeholder where `fleet`
//!   belongs. The last replaces it, after every database has been read back and compared.
//! - **Nothing else in the target is ever replaced.** The same original always gives the same bytes,
//!   and each object is written only if it is absent. So a second run completes the first, and one
//!   that is slow or frozen cannot undo what the new fleet has done since.

mod database;
mod digest;
mod log;
mod original;
mod target;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_format::{Damage, DatabaseName, keys};

use self::database::{Converted, Converter};
use self::log::{Log, Survey};
use self::original::{Original, Terms};
use self::target::Target;
use roost_node::Damaged;
use roost_node::toolkit::Purpose;
use roost_node::world::{Bucket, Host};

const WHY: Purpose<'_> = Purpose::Cleanup;
/// Small objects that are read, or small databases that are converted, at one time.
const AT_ONCE: usize = 128;

pub struct Conversion {
    pub host: Arc<dyn Host>,
    pub original: Arc<dyn Bucket>,
    pub target: Arc<dyn Bucket>,
    /// For reads of the original, and for each of reads and writes of the target.
    pub requests_per_s: f64,
    /// Finish in spite of damage. A database that it touches is damaged in the new fleet too.
    pub accepts_damage: bool,
}

/// Why a conversion has not finished.
#[derive(Debug)]
pub enum Stopped {
    NoFleet,
    /// The original has this later version.
    NeedsNoConversion(u8),
    /// These nodes have written to the original while it was watched.
    Running(Vec<String>),
    /// The target has this key, and is not of this conversion.
    TargetInUse(String),
    /// The target was begun from another fleet, or from this one before a node ran in it again.
    TargetOfAnother,
    /// The target has other contents at this key than the original gives.
    TargetDiffers(String),
    /// An object of the original that the conversion cannot do without.
    Unreadable(Damaged),
    /// Damage was reported, and not accepted. All the rest has been converted.
    FoundDamage,
}

impl From<Damaged> for Stopped {
    fn from(damaged: Damaged) -> Self {
        Self::Unreadable(damaged)
    }
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Totals {
    pub databases: u64,
    pub size_bytes: u64,
    pub commits_from_logs: u64,
    pub idempotency_records: u64,
    pub damaged_databases: u64,
}

/// What a conversion tells of as it goes.
pub enum Event {
    Progress(Totals),
    /// With the database that cannot be converted because of it, if it is one database's.
    Damage(Damaged, Option<DatabaseName>),
}

struct Report<'a> {
    tell: &'a mut dyn FnMut(Event),
    totals: Totals,
    /// The claims that the databases' records count.
    wakes: u64,
    has_damage: bool,
}

impl Report<'_> {
    fn converted(&mut self, converted: &Converted) {
        let totals = &mut self.totals;
        totals.databases += u64::from(converted.size_bytes.is_some());
        totals.size_bytes += converted.size_bytes.unwrap_or(0);
        totals.commits_from_logs += converted.commits_from_log;
        totals.idempotency_records += converted.idempotency_records;
        self.wakes = self.wakes.saturating_add(converted.wakes);
        (self.tell)(Event::Progress(self.totals));
    }

    fn damage(&mut self, damaged: Damaged, database: Option<DatabaseName>) {
        self.has_damage = true;
        self.totals.damaged_databases += u64::from(database.is_some());
        (self.tell)(Event::Damage(damaged, database));
    }
}

impl Conversion {
    /// `None` if an earlier run has finished it. Each request is tried until the bucket answers.
    pub async fn run(self, mut tell: impl FnMut(Event)) -> Result<Option<Totals>, Stopped> {
        let original = Original::open(&self).await?;
        let terms = original.terms_once_stopped().await?;
        let target = Target::new(&self, &original.secret, &terms);
        if target.begin().await? == target::Stage::Finished {
            return Ok(None);
        }
        let policy = original.policy().await?;

        let mut report =
            Report { tell: &mut tell, totals: Totals::default(), wakes: 0, has_damage: false };
        convert_databases(&original, &target, &terms, &mut report).await?;
        // First, because a node that has started meanwhile would explain what looks like damage.
        original.check_unchanged(&terms).await?;
        if report.has_damage && !self.accepts_damage {
            return Err(Stopped::FoundDamage);
        }
        target.finish(policy, original.placement().await).await?;
        Ok(Some(report.totals))
    }
}

/// Only one term's log is in memory at a time: its databases go first, and then all that need no log.
async fn convert_databases(
    original: &Original,
    target: &Target,
    terms: &Terms,
    report: &mut Report<'_>,
) -> Result<(), Stopped> {
    let Survey { in_logs, contradicted, losses } = Survey::of(original, terms).await;
    let converter = Converter::new(original, target, terms, losses);
    let mut done = BTreeSet::from_iter(contradicted.keys().cloned());
    for (name, damaged) in contradicted {
        target.mark(&name).await?;
        report.damage(damaged, Some(name));
    }
    for (term, mut names) in in_logs {
        names.retain(|name| done.insert(name.clone()));
        let log = Log::read(original, terms.get(term)?).await;
        convert_each(&converter, names, Some(&log), report).await?;
    }
    let mut after = None;
    loop {
        let mut page = original.inspector.names(after.as_ref()).await;
        after = page.names.last().cloned();
        page.names.retain(|name| !done.contains(name));
        convert_each(&converter, page.names, None, report).await?;
        if page.is_last {
            break;
        }
    }
    // Each claim is counted in its database's record before its term's. So a surplus shows that some
    // record is gone or is an older copy, although nothing says which.
    if !report.has_damage && terms.wakes() > report.wakes {
        report.damage(Damaged::at(keys::DATABASES)(Damage::Older), None);
    }
    Ok(())
}

async fn convert_each(
    converter: &Converter<'_>,
    names: Vec<DatabaseName>,
    log: Option<&Log>,
    report: &mut Report<'_>,
) -> Result<(), Stopped> {
    let convert = async |name| (converter.convert(&name, log).await, name);
    let mut conversions = stream::iter(names).map(&convert).buffer_unordered(AT_ONCE);
    while let Some((outcome, name)) = conversions.next().await {
        match outcome {
            Ok(converted) => report.converted(&converted),
            Err(Stopped::Unreadable(damaged)) => report.damage(damaged, Some(name)),
            Err(stopped) => return Err(stopped),
        }
    }
    Ok(())
}
