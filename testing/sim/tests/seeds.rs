//! Whole runs, with everything drawn from the seed.

use std::collections::BTreeSet;
use std::process::Command;

use roost_sim::{
    Logs, Report, Run, campaign, run_backup_seed, run_clock_seed, run_lasting_seed, run_lease_seed,
    run_seed, run_split_seed, run_sql_seed, run_timer_seed,
};

/// Each has failed before; `journal/bugs.md` says how. Any change to the node or to the plan changes what
/// a seed plays, so these no longer play those failures, and guard against them only by chance. Scenarios do that.
const SEEDS_THAT_HAVE_FAILED: &[u64] = &[
    1_802_545, 2_032_270, 2_047_535, 2_090_279, 4, 51, 56, 65, 119, 597, 817, 1004, 2260, 2939,
    3070, 3177, 3334, 3434, 3565, 3585, 3678, 4670, 4965, 5003, 5266, 5578, 5652, 5896, 6723, 7242,
    15848, 1815, 7136, 235, 7837, 3_098_421, 3_052_105, 7484, 49_524, 4_106_877, 5_059_121,
];

/// The mix of faults must be such that a test run reaches each of these.
const RARE_PATHS: &[&str] = &[
    "bucket: a read of layers found nothing",
    "bucket: a read of log found nothing",
    "bucket: a read of overflow found something",
    "bucket: a read of packs found nothing",
    "bucket: a listing was short",
    "bucket: a transfer was abandoned",
    "bucket: refused by CredentialService(404)",
    "bucket: refused by Proxy(200)",
    "bucket: refused by Proxy(404)",
    "bucket: a write to entities lost to another",
    "bucket: a write to entities lost to its own copy",
    "bucket: a write to log lost to another",
    "bucket: a write to terms lost to another",
    "client: TRANSACTION_LOST",
    "client: a provisional transaction stood",
    "client: a write in doubt had committed",
    "client: a write in doubt had not committed",
    "client: told of doubt",
    "client: told of overload",
    "client: told to retry",
    "disk: Corrupt",
    "disk: Full",
    "disk: Hung",
    "disk: Stale",
    "disk: written over from its start",
    "fault: struck at Inherited",
    "fault: struck at LayerWritten",
    "fault: struck at Rebalanced",
    "fault: struck at Replaced",
    "fault: struck at SealPlaced",
    "fault: struck at Swept",
    "follower: was shown a change",
    "hostile: SQLITE_INTERRUPT",
    "hostile: SQLITE_NOMEM",
    "hostile: the bystander was answered",
    "node: most of the fleet cannot reach this node, so it takes no databases",
    "node: sealing: it cannot write to the bucket",
    "node: sealing: it does not answer, and its log is silent",
    "node: sealing: it is cut off from most of the fleet",
    "node: sealing: its seal was left unfinished",
    "pair: Fork: answered",
    "pair: Append: REPLY_DELETED",
    "pair: a late copy of a failed request",
    "pair: a late copy of a refused request",
    "pair: a repeat's reply was deleted",
    "step: Aged",
    "step: BorrowedTwice",
    "step: CatalogueSpilled",
    "step: CellReused",
    "step: CellReusedBySeal",
    "step: CheckpointedBySealedTerm",
    "step: ClaimedBySealedTerm",
    "step: Fenced",
    "step: HeirsNamedLate",
    "step: KeyTableMerged",
    "step: LayerDeleted",
    "step: LayerInParts",
    "step: LayersMerged",
    "step: Rebalanced",
    "step: SegmentAfterSeal",
    "step: SegmentRacedSeal",
    "step: Settled",
    "step: Shared",
    "step: Shrunk",
    "step: Spilled",
    "step: SwappedByHeir",
    "step: TakenFromHeir",
    "step: Unpinned",
    "step: Upgraded",
];

fn run_all(kind: impl Run, seeds: std::ops::Range<u64>) -> Vec<Report> {
    let mut reports = Vec::new();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    campaign(kind, seeds, threads, |report| reports.push(report));
    reports.sort_by_key(|report| report.seed);
    reports
}

fn assert_clean(report: &Report) {
    if let Some(violation) = &report.violation {
        panic!("`roost-sim replay {}` fails {violation}", report.seed);
    }
}

#[test]
fn a_few_hundred_seeds_keep_every_promise_and_reach_every_rare_path() {
    let mut missed = RARE_PATHS.to_vec();
    // Any change to the node changes what each seed does, and the rarest paths take one seed in a hundred.
    for first in (0..3000).step_by(300) {
        for report in run_all(run_seed, first..first + 300) {
            assert_clean(&report);
            missed.retain(|&path| !report.reached.contains_key(path));
        }
        if missed.is_empty() {
            break;
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

/// The only ones of the inner loop.
#[test]
fn twenty_seeds_keep_every_promise() {
    run_all(run_seed, 3000..3020).iter().for_each(assert_clean);
}

#[test]
fn service_goes_on_while_a_trouble_lasts_and_only_a_node_at_fault_is_sealed() {
    let reports = run_all(run_lasting_seed, 0..60);
    for Report { seed, violation, .. } in &reports {
        assert_eq!(*violation, None, "`roost-sim replay --lasting {seed}`");
    }
    let gives_up = "node: giving up this node's databases until it is well";
    for path in
        [gives_up, "hostile: the bystander was answered", "large: every database was read back"]
    {
        assert!(reports.iter().any(|report| report.reached.contains_key(path)), "{path}");
    }
}

#[test]
fn the_node_that_clients_reach_serves_while_every_link_between_nodes_is_cut() {
    for Report { seed, violation, .. } in run_all(run_split_seed, 0..6) {
        assert_eq!(violation, None, "`roost-sim replay --lasting --splits {seed}`");
    }
}

#[test]
fn a_time_names_its_state_or_is_refused_while_clocks_go_wrong() {
    let reports = run_all(run_clock_seed, 0..60);
    for Report { seed, violation, .. } in &reports {
        assert_eq!(*violation, None, "`roost-sim replay --clocks {seed}`");
    }
    for path in ["clocks: a time was answered", "clocks: a time was refused"] {
        assert!(reports.iter().any(|report| report.reached.contains_key(path)), "{path}");
    }
}

#[test]
fn workers_that_compete_for_a_lease_are_fenced_through_a_storm() {
    let reports = run_all(run_lease_seed, 0..60);
    for Report { seed, violation, .. } in &reports {
        assert_eq!(*violation, None, "`roost-sim replay --leases {seed}`");
    }
    for path in [
        "leases: FENCED",
        "leases: restored",
        "leases: settled as done",
        "leases: settled as cancelled",
        "step: Inherited",
    ] {
        assert!(reports.iter().any(|report| report.reached.contains_key(path)), "{path}");
    }
}

#[test]
fn timers_come_due_and_are_fenced_through_a_storm() {
    let reports = run_all(run_timer_seed, 0..40);
    for Report { seed, violation, .. } in &reports {
        assert_eq!(*violation, None, "`roost-sim replay --timers {seed}`");
    }
    for path in ["timers: one came again", "timers: a run came due", "timers: FENCED"] {
        assert!(reports.iter().any(|report| report.reached.contains_key(path)), "{path}");
    }
}

#[test]
fn backups_that_race_renames_and_each_other_keep_their_promises() {
    let reports = run_all(run_backup_seed, 0..40);
    for Report { seed, violation, .. } in &reports {
        assert_eq!(*violation, None, "`roost-sim replay --backups {seed}`");
    }
    for path in ["backup: pruned", "backup: was killed"] {
        assert!(reports.iter().any(|report| report.reached.contains_key(path)), "{path}");
    }
}

#[test]
fn seeds_that_have_failed_pass() {
    SEEDS_THAT_HAVE_FAILED.iter().for_each(|&seed| assert_clean(&run_seed(seed, Logs::Off)));
}

#[test]
fn random_sql_gives_what_stock_sqlite_gives_through_failovers_and_sleeps() {
    let reports = run_all(run_sql_seed, 0..12);
    for Report { seed, violation, .. } in &reports {
        assert_eq!(*violation, None, "`roost-sim replay --sql {seed}`");
    }
    let breaks = ["sql: Kill", "sql: Wipe", "sql: Drain", "sql: Sleep"];
    for path in breaks.into_iter().chain(["step: Shrunk", "step: LayersMerged"]) {
        assert!(reports.iter().any(|report| report.reached.contains_key(path)), "{path}");
    }
}

#[test]
fn one_seed_gives_one_run_on_any_thread_and_in_any_process() {
    let reports = run_all(run_seed, 0..8);
    for report in &reports {
        assert_eq!(run_seed(report.seed, Logs::Off), *report);
        let mut replay = Command::new(env!("CARGO_BIN_EXE_roost-sim"));
        replay.args(["replay", &report.seed.to_string(), "--logs", "requests"]);
        let printed = String::from_utf8(replay.output().unwrap().stdout).unwrap();
        assert!(printed.contains(&format!("trace {:016x}", report.trace)));
    }
    let traces: BTreeSet<_> = reports.iter().map(|report| report.trace).collect();
    assert_eq!(traces.len(), reports.len());
}
