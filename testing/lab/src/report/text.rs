//! The parts of a report that are plain text.

use std::fmt::{self, Display, Formatter};

use super::clients::LongWait;
use super::figures::Figure;
use super::{Evidence, Report};

/// Of troubles, and of violations. The files hold more.
const EXAMPLES_SHOWN: usize = 2;
const EXAMPLE_CHARS: usize = 160;

const HEADLINES: [&[&str]; 10] = [
    &["commits_per_s", "reads_per_s", "generator_lag_p99_ms"],
    &["commit_p50_ms", "commit_p99_ms", "commit_p999_ms", "bare_put_p99_ms"],
    &["read_p50_ms", "read_p99_ms", "wake_p50_ms", "wake_p99_ms"],
    &["wait_max_ms", "moved_databases", "moved_wait_max_ms", "terms_lost", "healthy_takeovers"],
    &["goodput_per_s", "goodput_ratio", "goodput_worst_ratio", "spike_reads_per_s"],
    &["spike_others_p99_before_ms", "spike_others_p99_during_ms", "spike_recovery_s"],
    &["bucket_writes_per_s", "bucket_reads_per_s", "bucket_throttled_fraction"],
    &["bucket_writes_per_commit", "usd_per_million_commits", "usd_per_hour"],
    &["node_cpu_us_per_request", "node_rss_mb_max", "node_disk_mb_max"],
    &["node_cpu_cores", "bucket_cpu_cores", "generator_cpu_cores"],
];

/// Short enough to be read whole at the end of a log.
pub struct Summary<'a>(pub &'a Report<'a>);

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self(report) = self;
        let Evidence { workload, verdict, troubles, conditions, ignore_marks, .. } =
            report.evidence;
        let figure = |name| report.figures.get(name);

        for condition in conditions {
            writeln!(f, "{condition}")?;
        }
        let violations = verdict.examples().take(EXAMPLES_SHOWN).map(|v| v.to_string());
        for example in troubles.iter().take(EXAMPLES_SHOWN).cloned().chain(violations) {
            writeln!(f, "! {example:.EXAMPLE_CHARS$}")?;
        }
        for (group, endings) in &report.evidence.history.runaways {
            let counts = endings.iter().map(|(ending, count)| format!("{ending}: {count}"));
            writeln!(f, "runaway {group}  {}", counts.collect::<Vec<_>>().join(", "))?;
        }
        for judgement in &report.judgements {
            let (word, bounds) = (report.outcome(judgement).word(), judgement.bounds());
            writeln!(f, "{word:6} {} {} ({bounds})", judgement.field, judgement.figure)?;
        }
        for line in HEADLINES {
            let measured = line.iter().filter(|name| figure(name).is_measured());
            let pairs: Vec<_> = measured.map(|name| format!("{name} {}", figure(name))).collect();
            if !pairs.is_empty() {
                writeln!(f, "{}", pairs.join("  "))?;
            }
        }
        write!(f, "{} {}: ", workload.name, if report.passed() { "PASSED" } else { "FAILED" })?;
        write!(f, "{}, unanswered {}", verdict.total(), figure("unanswered"))?;
        write!(f, ", troubles {}, marks missed {}", troubles.len(), report.marks_missed())?;
        write!(f, "{}", if ignore_marks { " (ignored)" } else { "" })?;
        write!(f, "; scale {}, {} nodes", workload.scale, workload.fleet.nodes)?;
        write!(f, ", {} + {} s", workload.warmup_s, workload.duration_s)
    }
}

pub struct LongestWaits<'a>(pub &'a Report<'a>);

impl Display for LongestWaits<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self(report) = self;
        writeln!(
            f,
            "{:>8} {:>10} {:>11}  {:12} database",
            "wait_ms", "due_s", "from_start", "request"
        )?;
        for LongWait { ms, database, what, due, moved } in &report.clients.longest {
            let from_start_s = due.as_secs();
            let due_s = from_start_s - report.evidence.workload.warmup_s;
            let moved = if *moved { " (a fault hit its owner)" } else { "" };
            write!(f, "{:>8} {due_s:>10.3} {from_start_s:>11.3}", Figure(*ms))?;
            writeln!(f, "  {what:12} {database}{moved}")?;
        }
        Ok(())
    }
}

/// Which commits make up the slowest hundredth and thousandth.
pub struct Tail<'a>(pub &'a Report<'a>);

impl Display for Tail<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self(Report { clients, figures, evidence, .. }) = self;
        let edges = [0.0, figures.get("commit_p99_ms").0, figures.get("commit_p999_ms").0];
        let all = |ms| clients.kinds.values().map(|waits| waits.count_from(ms)).sum::<usize>();
        let totals = edges.map(|ms| all(ms).max(1) as f64);
        writeln!(f, "% of all  past p99 past p999   p50_ms   p99_ms  p999_ms  commits")?;
        for (&(group, op), waits) in &clients.kinds {
            for (ms, total) in edges.into_iter().zip(totals) {
                write!(f, "{:>8.1}  ", 100.0 * waits.count_from(ms) as f64 / total)?;
            }
            let mut waits = waits.clone();
            for fraction in [0.5, 0.99, 0.999] {
                write!(f, "{:>7}  ", Figure(waits.quantile(fraction)))?;
            }
            let op = format!("{op:?}").to_lowercase();
            writeln!(f, "{} {op}", evidence.workload.groups[group].name)?;
        }
        Ok(())
    }
}
