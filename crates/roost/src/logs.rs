//! Where the logs go, and in what form.
//!
//! A write to standard error blocks when it is a file on a hung disk, or a pipe that nobody reads.
//! So one thread does nothing else, and lines that it has no room for are dropped and counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Once};
use std::thread;
use std::time::{Duration, Instant};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

const MAX_QUEUED_LINES: usize = 16_384;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Text,
    /// One object a line
    Json,
}

/// The queue of lines. Each write to it is one line, and none ever blocks.
#[derive(Clone)]
pub struct Log {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

/// Sends the logs to standard error, and the messages of panics too.
pub fn to_stderr(format: Format) -> Log {
    let log = Log::new(Stderr(Once::new()));
    let filter = EnvFilter::builder()
        .with_env_var("ROOST_LOG")
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy()
        // It warns of each stray frame, so anyone who can connect could fill the log.
        .add_directive("h2=error".parse().expect("a valid directive"));
    let writer = log.clone();
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || writer.clone())
        // It would write them to standard error itself.
        .log_internal_errors(false);
    match format {
        Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
        Format::Json => logs.json().flatten_event(true).init(),
    }
    // The usual hook could block, and a process with a broken invariant would then never abort.
    let last_words = log.clone();
    std::panic::set_hook(Box::new(move |panic| {
        last_words.say(format!("thread '{}' {panic}", thread::current().name().unwrap_or("?")));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            last_words.say(backtrace.to_string());
        }
        last_words.wait_until_written();
    }));
    log
}

impl Log {
    fn new(output: impl Write + Send + 'static) -> Self {
        let (lines, queued) = sync_channel(MAX_QUEUED_LINES);
        let log = Self { lines, counts: Arc::default() };
        let (writer, counts) = (thread::Builder::new().name("stderr".into()), log.counts.clone());
        writer.spawn(move || write_out(queued, output, &counts)).expect("a thread can be started");
        log
    }

    /// Adds a line as it is, whatever the format and the level.
    pub fn say(&self, line: String) {
        self.push((line + "\n").into_bytes());
    }

    /// Gives up after a second.
    pub fn wait_until_written(&self) {
        let began = Instant::now();
        while self.counts.unwritten.load(Ordering::SeqCst) > 0 && began.elapsed() < FLUSH_LIMIT {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn push(&self, line: Vec<u8>) {
        self.counts.unwritten.fetch_add(1, Ordering::SeqCst);
        if self.lines.try_send(line).is_err() {
            self.counts.unwritten.fetch_sub(1, Ordering::SeqCst);
            self.counts.dropped.fetch_add(1, Ordering::SeqCst);
        }
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Standard error, for a thread that does nothing else, and that must not keep the node's ports if it gets stuck.
struct Stderr(Once);

impl Write for Stderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.call_once(roost_host::leave_shared_descriptors);
        stderr().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_out(queued: Receiver<Vec<u8>>, mut output: impl Write, counts: &Counts) {
    for line in queued {
        // A full disk or a closed pipe leaves nowhere to report the error.
        output.write_all(&line).ok();
        let has_caught_up = counts.unwritten.fetch_sub(1, Ordering::SeqCst) == 1;
        if has_caught_up && let lines @ 1.. = counts.dropped.swap(0, Ordering::SeqCst) {
            tracing::warn!(lines, "standard error was blocked, so some of the log is lost");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_blocks_nobody_and_keeps_its_oldest_lines() {
        let (reader, writer) = io::pipe().unwrap();
        let log = Log::new(writer);
        (0..100_000).for_each(|number| log.say(number.to_string()));
        assert!(log.counts.dropped.load(Ordering::SeqCst) > 0);
        let first = BufReader::new(reader).lines().take(MAX_QUEUED_LINES).map(Result::unwrap);
        assert!(first.eq((0..MAX_QUEUED_LINES).map(|number| number.to_string())));
    }
}
