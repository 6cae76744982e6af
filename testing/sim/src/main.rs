//! Runs a range of seeds, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use roost_breaks::Break;
use roost_sim::{
    Logs, Run, campaign, run_backup_seed, run_clock_seed, run_lasting_seed, run_lease_seed,
    run_pause_seed, run_seed, run_split_seed, run_sql_seed, run_timer_seed,
};

/// Runs Roost's nodes in a simulated world, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and names those that fail.
    Run {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// By default, one for each core.
        #[arg(long)]
        threads: Option<usize>,
        // Gains a view of what the seeds miss: it was by such counts that three paths were found to
        // be reached once in 200 seeds. Off because it is long. Turn it on after changing the mix
        // of faults. See "Rare paths" in journal/simulator.md.
        /// Also prints how often each path was reached, and by how many seeds.
        #[arg(long)]
        paths: bool,
        #[command(flatten)]
        kind: Kind,
    },
    /// Runs one seed with logs.
    Replay {
        seed: u64,
        #[arg(long, value_enum, default_value_t = Logs::Events)]
        logs: Logs,
        #[command(flatten)]
        kind: Kind,
    },
    /// Names the deliberate bugs that `--break` takes.
    Breaks,
}

#[derive(clap::Args, Clone, Copy)]
struct Kind {
    // Gains a comparison with stock SQLite through faults. What it adds was not measured: the two
    // recorded campaigns of 2,000 seeds had no failure. Off because it replaces the usual clients.
    // Turn it on after changing the engine. See journal/simulator.md.
    /// In place of the usual clients, one that holds random SQL against stock SQLite.
    #[arg(long)]
    sql: bool,
    // Gains a check of P5 during a fault, which a storm cannot demand: 3 of 6,000 seeds failed in a
    // campaign in which 7,000 storms passed. Off because it replaces the storm. Turn it on after
    // changing failover or health. See journal/lasting-faults.md.
    /// In place of a storm of faults, one trouble that lasts, and during which service must go on.
    #[arg(long, conflicts_with = "sql")]
    lasting: bool,
    // Gains a check of P5 while no node reaches another. Off because it replaces the other troubles.
    // Turn it on after changing who leaves in a partition. See journal/lasting-faults.md.
    /// The trouble that lasts is that every link between nodes is cut.
    #[arg(long, requires = "lasting")]
    splits: bool,
    // Gains a check of leases and fences through faults. Off because it replaces the usual clients.
    // Turn it on after changing leases, commits or checkpoints. See journal/leases.md.
    /// In place of the usual clients, workers that compete for a lease.
    #[arg(long, conflicts_with_all = ["sql", "lasting"])]
    leases: bool,
    // Gains a check of backups against renames, kills and rival runs. Off because it replaces the usual
    // clients. Turn it on after changing backups or forks. See journal/generations.md.
    /// In place of the usual clients, backups of a fleet whose databases keep being renamed.
    #[arg(long, conflicts_with_all = ["sql", "lasting", "leases"])]
    backups: bool,
    // Gains a check that a time names one state or is refused. Off because it replaces the usual
    // clients. Turn it on after changing stamps, seals or expiry. See journal/times.md.
    /// In place of the usual clients, one that names states by their times while clocks go wrong.
    #[arg(long, conflicts_with_all = ["sql", "lasting", "leases", "backups"])]
    clocks: bool,
    // Gains many reads at the moment when a replaced owner wakes. Off because it has no other fault.
    // Turn it on after changing how reads are witnessed. See journal/peeks.md.
    /// In place of a storm of faults, owners that are paused together with their clocks, and wake to reads.
    #[arg(long, conflicts_with_all = ["sql", "lasting", "leases", "backups", "clocks"])]
    pauses: bool,
    // Gains a check of timers through faults. Off because it replaces the usual clients. Turn it on
    // after changing timers, leases or the index. See journal/timers.md.
    /// In place of the usual clients, timers that are set and workers that finish them.
    #[arg(long, conflicts_with_all = ["sql", "lasting", "leases", "backups", "clocks", "pauses"])]
    timers: bool,
    // Gains proof that a check can fail. Off because each break is a real bug. Turn it on through
    // `scripts/breaks`, after changing a check. journal/simulator.md has how many seeds caught
    // each.
    /// Switches on a deliberate bug, which some seed should catch. Needs the feature `breaks`.
    #[arg(long = "break", value_name = "NAME", value_parser = parse_break)]
    broken: Option<Break>,
    /// The format of every fleet: 4 or 5. By default `ROOST_TEST_FORMAT` says, or each seed draws one.
    #[arg(long)]
    format: Option<roost_format::Format>,
}

impl Kind {
    fn run(self) -> impl Run {
        self.format.into_iter().for_each(roost_sim::choose_format);
        move |seed, logs| {
            if let Some(broken) = self.broken {
                broken.switch_on();
            }
            match self {
                Self { sql: true, .. } => run_sql_seed(seed, logs),
                Self { splits: true, .. } => run_split_seed(seed, logs),
                Self { lasting: true, .. } => run_lasting_seed(seed, logs),
                Self { leases: true, .. } => run_lease_seed(seed, logs),
                Self { backups: true, .. } => run_backup_seed(seed, logs),
                Self { clocks: true, .. } => run_clock_seed(seed, logs),
                Self { pauses: true, .. } => run_pause_seed(seed, logs),
                Self { timers: true, .. } => run_timer_seed(seed, logs),
                _ => run_seed(seed, logs),
            }
        }
    }
}

fn parse_break(name: &str) -> Result<Break, &'static str> {
    if !roost_breaks::COMPILED {
        return Err("this build has no breaks; build it with `--features breaks`");
    }
    Break::ALL.iter().copied().find(|it| it.name() == name).ok_or("see `roost-sim breaks`")
}

fn main() -> ExitCode {
    let is_clean = match Command::parse() {
        Command::Run { first, count, threads, paths, kind } => {
            let cores = || std::thread::available_parallelism().map_or(1, usize::from);
            run(kind.run(), first, count, threads.unwrap_or_else(cores), paths)
        }
        Command::Replay { seed, logs, kind } => {
            let report = kind.run()(seed, logs);
            println!("trace {:016x}", report.trace);
            report.violation.inspect(|violation| println!("{violation}")).is_none()
        }
        Command::Breaks => {
            Break::ALL.iter().for_each(|it| println!("{}", it.name()));
            true
        }
    };
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(kind: impl Run, first: u64, count: u64, threads: usize, print_paths: bool) -> bool {
    let began = Instant::now();
    let (mut failed, mut simulated) = (0, Duration::ZERO);
    let mut paths: BTreeMap<String, (u64, u64)> = BTreeMap::new();
    campaign(kind, first..first + count, threads, |report| {
        simulated += report.simulated;
        for (path, times) in report.reached {
            let totals = paths.entry(path).or_default();
            *totals = (totals.0 + times, totals.1 + 1);
        }
        if let Some(violation) = report.violation {
            failed += 1;
            println!("seed {} {violation}", report.seed);
        }
    });
    if print_paths {
        println!("{:>10} {:>7}", "times", "seeds");
        paths.iter().for_each(|(path, (times, seeds))| println!("{times:10} {seeds:7}  {path}"));
    }
    let hours = simulated.as_secs_f64() / 3600.0;
    println!(
        "{failed} of {count} seeds failed; {hours:.1} hours simulated in {:.0?}",
        began.elapsed()
    );
    failed == 0
}
