//! What a seed stands for. Limits are drawn small, so that a minute holds what takes a real fleet hours.

use std::sync::OnceLock;
use std::time::Duration;

use roost_format::{Format, PART_BYTES, Ring};
use roost_node::{Config, ReadMode, Retention, WillLimits};
use roost_protocol::archiving::ArchiveLimits;
use roost_protocol::packs::PackLimits;

use crate::clients::{Hostile, Load};
use crate::dice::Dice;
use crate::faults::Faults;
use crate::world::Climate;

/// Far below any real store's limit, so that an object whose size has no bound can pass it.
const MAX_OBJECT_BYTES: usize = 40 << 20;

static FORMAT: OnceLock<Option<Format>> = OnceLock::new();

/// Has every run of this process use one format. Call it before the first.
pub fn choose_format(format: Format) {
    FORMAT.set(Some(format)).expect("no run has begun");
}

/// As was chosen, or as `ROOST_TEST_FORMAT` says.
fn chosen_format() -> Option<Format> {
    let parse = |text: String| text.parse().expect("ROOST_TEST_FORMAT names a format");
    *FORMAT.get_or_init(|| std::env::var("ROOST_TEST_FORMAT").ok().map(parse))
}

/// A real node's settings, in the format that was chosen.
pub fn default_config() -> Config {
    Config { format: chosen_format().unwrap_or(Format::RELEASED), ..Config::new("", "") }
}

#[derive(Debug)]
pub(crate) struct Plan {
    pub nodes: usize,
    pub config: Config,
    pub load: Load,
    pub hostile: Option<Hostile>,
    pub faults: Faults,
    /// How long the faults go on.
    pub storm: Duration,
    /// The fleet begins in format 4, and is upgraded to that of `config` so far into the storm.
    pub upgrade_after: Option<Duration>,
    pub calm_climate: Climate,
    pub storm_climate: Climate,
    pub network_trouble: f64,
    pub hiccups: f64,
}

impl Plan {
    /// With narrow links, and a hostile tenant, in some runs.
    pub fn draw(dice: &Dice) -> Self {
        let mut plan = Self::draw_plain(dice);
        if dice.chance(0.3) {
            let link_bytes_per_s = dice.magnitude(2e6..50e6);
            let total_bytes_per_s = link_bytes_per_s * dice.magnitude(1.0..6.0);
            for climate in [&mut plan.calm_climate, &mut plan.storm_climate] {
                *climate = Climate { link_bytes_per_s, total_bytes_per_s, ..*climate };
            }
        }
        if dice.chance(0.1) {
            plan.hostile = Some(Hostile::draw(dice, &plan.load.databases, &mut plan.config));
        }
        if plan.config.format >= Format::V5 && dice.chance(0.5) {
            plan.upgrade_after = Some(plan.storm.mul_f64(dice.fraction() * 0.8));
        }
        plan
    }

    /// For a run in which each node has a peer to take over from it.
    pub fn draw_calm(dice: &Dice) -> Self {
        Self { nodes: dice.among(2..7), ..Self::draw_plain(dice) }
    }

    fn draw_plain(dice: &Dice) -> Self {
        let sometimes = |range| if dice.chance(0.6) { dice.magnitude(range) } else { 0.0 };
        let nodes = dice.pick(&[1, 2, 2, 3, 3, 3, 4, 4, 5, 6]);
        let faults = Faults::draw(dice);
        // A few runs are long enough for idempotency records to expire.
        let storm =
            if dice.chance(0.02) { dice.seconds(700.0..1200.0) } else { dice.seconds(20.0..120.0) };
        let calm_climate = Climate {
            spread: dice.magnitude(1.2..4.0),
            bytes_per_s: dice.magnitude(10e6..100e6),
            max_object_bytes: MAX_OBJECT_BYTES,
            ..Climate::steady(dice.seconds(0.003..0.15))
        };
        let lease = dice.pick(&[4, 10, 10].map(Duration::from_secs));
        let ring = Ring::of(dice.magnitude(40.0..512.0) as u16);
        let cache_bytes = dice.magnitude(4e5..64e6) as u64;
        // With dice of their own, so that the seeds which have failed keep the rest of their plans.
        let packs = draw_pack_limits(&Dice::new(cache_bytes));
        let format = Dice::new(!cache_bytes).pick(&[Format::V4, Format::V5, Format::V5]);
        let retain = Dice::new(cache_bytes << 1).pick(&[0, 4, 8, 8, 15, 30, 60, 86_400]);
        let reads = Dice::new(cache_bytes << 3).pick(&[ReadMode::Quick, ReadMode::Witnessed]);
        Self {
            nodes,
            config: Config {
                reads,
                format: chosen_format().unwrap_or(format),
                retain: Retention(Duration::from_secs(retain)),
                archives: ArchiveLimits {
                    fewest_databases: Dice::new(cache_bytes << 2).pick(&[1, 1, 1, 16]),
                    idle_part: 0.1,
                },
                wills: draw_will_limits(&Dice::new(cache_bytes << 4)),
                lease,
                ring,
                packs,
                commit_target: dice.chance(0.2).then(|| dice.seconds(0.01..1.0)),
                cache_bytes,
                disk_bytes: dice.magnitude(1e5..16e6) as u64,
                slice_bytes: (cache_bytes / 32).max(256 << 10) as usize,
                part_bytes: dice.pick(&[100_000, 100_000, 300_000, 1_000_000, PART_BYTES]),
                catalogue_spill_at: Dice::new(cache_bytes << 4).pick(&[1, 1, 2, 512]),
                borrow_from: dice.pick(&[(0, Duration::ZERO), Config::new("", "").borrow_from]),
                key_table_from: dice.pick(&[
                    (0, 0),
                    (4_000, 0),
                    Config::new("", "").key_table_from,
                ]),
                bucket_writes_per_s: nodes as f64 * dice.magnitude(30.0..200.0),
                bucket_reads_per_s: nodes as f64 * dice.magnitude(50.0..300.0),
                sleep_after: dice.seconds(0.3..60.0),
                threads: dice.magnitude(1.0..8.0) as usize,
                ..default_config()
            },
            load: Load::draw(dice, faults.can_deceive(reads)),
            hostile: None,
            faults,
            storm,
            upgrade_after: None,
            calm_climate,
            storm_climate: Climate {
                stalls: sometimes(0.001..0.05),
                refusals: sometimes(0.001..0.1),
                lost_replies: sometimes(0.001..0.1),
                late_writes: sometimes(0.001..0.1),
                ..calm_climate
            },
            network_trouble: sometimes(0.000_1..0.03),
            hiccups: sometimes(0.000_1..0.01),
        }
    }
}

/// By default no seed has enough databases for a will.
fn draw_will_limits(dice: &Dice) -> WillLimits {
    if dice.chance(0.25) {
        return WillLimits::default();
    }
    WillLimits {
        from: Duration::ZERO,
        every: dice.seconds(0.1..3.0),
        swap_after: dice.seconds(0.5..30.0),
        sheets_after: dice.pick(&[1, 1, 2, 16]),
    }
}

fn draw_pack_limits(dice: &Dice) -> PackLimits {
    PackLimits { roll_bytes: dice.magnitude(1e4..12e6) as usize, few: dice.pick(&[2, 2, 3, 4, 8]) }
}
