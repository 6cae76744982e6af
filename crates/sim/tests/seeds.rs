//! Whole runs, with everything drawn from the seed.

use std::collections::BTreeSet;
use std::process::Command;

use roost_sim::{Logs, Report, Run, campaign, run_lasting_seed, run_seed, run_sql_seed};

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
    "step: CellReused",
    "step: CellReusedBySeal",
    "step: CheckpointedBySealedTerm",
    "step: ClaimedBySealedTerm",
    "step: Fenced",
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
