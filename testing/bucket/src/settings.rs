//! The settings and flaws that make a store unfit, for testing whatever looks for them.

use xxhash_rust::xxh3::xxh3_64;

use crate::store::Condition;

// Each gains a test of `roost doctor`, or of a node's start: with 1% of races broken, the doctor
// caught 60 runs of 60, where it had caught 25. The others have no figure to measure. Off because
// they make the bucket unfit, or hide that it is. Turn them on only in such a test. See
// journal/doctor.md.
/// The settings are only reported: no object really expires, and no version is kept or locked.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Settings {
    /// Report a lifecycle rule that expires the keys with this prefix
    #[arg(long, value_name = "PREFIX")]
    pub expire_prefix: Option<String>,
    /// Report that versioning is on
    #[arg(long)]
    pub versioning: bool,
    /// Report that Object Lock is on
    #[arg(long)]
    pub object_lock: bool,
    /// Report that Google's soft delete is on
    #[arg(long)]
    pub soft_delete: bool,
    /// Name a version in each reply to a write, as R2 does without keeping any
    #[arg(long)]
    pub names_written_versions: bool,
    /// Of S3 Express. A change ends all the sessions that have been granted.
    #[arg(skip)]
    pub session_era: u32,
    /// Answer 403 when asked for those settings, so that they show only in replies about objects
    #[arg(long)]
    pub deny_settings: bool,
    /// Leave those settings out of replies about objects
    #[arg(long)]
    pub plain_replies: bool,
    /// Races to create a key that every writer wins
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub broken_create_fraction: f64,
    /// Races to swap a version that every writer wins
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    pub broken_swap_fraction: f64,
    /// Ignore the condition of any write that is larger than this
    #[arg(long, value_name = "BYTES")]
    pub unconditional_above_bytes: Option<u64>,
    /// Check the condition of any write that is larger than this some time before it takes effect
    #[arg(long, value_name = "BYTES")]
    pub racy_above_bytes: Option<u64>,
    /// The `Server` header of replies about objects
    #[arg(long, value_name = "NAME")]
    pub server_name: Option<http::HeaderValue>,
}

impl Settings {
    /// The condition that is really checked. A hash decides, so that all of a race's writers fare alike.
    pub(crate) fn enforced(&self, key: &str, size: u64, condition: Condition) -> Condition {
        if self.unconditional_above_bytes.is_some_and(|most| size > most) {
            return Condition::Always;
        }
        let (fraction, version) = match &condition {
            Condition::Absent => (self.broken_create_fraction, ""),
            Condition::Matches(version) => (self.broken_swap_fraction, version.as_str()),
            Condition::Always | Condition::Present => return condition,
        };
        let draw = || xxh3_64(format!("{key} {version}").as_bytes()) as f64 / u64::MAX as f64;
        if fraction > 0.0 && draw() < fraction { Condition::Always } else { condition }
    }
}
