//! Progress on a terminal. Anywhere else, a step leaves only the line that says it is done.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};

use crate::history::History;
use crate::load;
use crate::workload::Workload;

const REDRAW: Duration = Duration::from_millis(500);
const SPINNER: &str = "{prefix:>12.cyan.bold} {spinner} {elapsed}";
const BAR: &str = "{prefix:>12.cyan.bold} [{bar:16}] {human_pos}/{human_len} {wide_msg}";

/// One step of a run. Dropping it clears its bar.
pub struct Step {
    pub bar: ProgressBar,
}

impl Step {
    /// Whoever does the work sets the bar's length.
    pub fn counted(name: &'static str) -> Self {
        Self::new(name, BAR)
    }

    pub fn uncounted(name: &'static str) -> Self {
        Self::new(name, SPINNER)
    }

    fn new(name: &'static str, template: &str) -> Self {
        let style = ProgressStyle::with_template(template).expect("the template is well formed");
        let bar = ProgressBar::new(0).with_style(style.progress_chars("=> ")).with_prefix(name);
        bar.enable_steady_tick(REDRAW);
        Self { bar }
    }

    pub fn done(self, what: impl std::fmt::Display) {
        self.bar.finish_and_clear();
        eprintln!("{:>12} {what} in {:.1} s", self.bar.prefix(), self.bar.elapsed().as_secs_f64());
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// Applies the load, with a bar that counts its seconds.
pub fn apply_load(
    workload: &Workload,
    options: &load::Options,
    progress: &load::Progress,
) -> Result<History> {
    let step = Step::counted("Load");
    step.bar.set_length(workload.length().as_secs());
    let history = std::thread::scope(|scope| {
        let (_running, over) = mpsc::channel::<()>();
        let bar = &step.bar;
        scope.spawn(move || {
            let (mut then, mut answered_then) = (Instant::now(), 0);
            while over.recv_timeout(REDRAW) == Err(RecvTimeoutError::Timeout) {
                let (elapsed, answered) = (options.start.elapsed(), progress.answered());
                let rate = (answered - answered_then) as f64 / then.elapsed().as_secs_f64();
                let phase = if elapsed < workload.warmup() { "s, warming up" } else { "s" };
                bar.set_position(elapsed.min(workload.length()).as_secs());
                bar.set_message(format!(
                    "{phase}: {rate:.0} answers/s, {} waiting",
                    progress.outstanding()
                ));
                (then, answered_then) = (Instant::now(), answered);
            }
        });
        load::run(workload, options, progress)
    })?;
    step.done(format_args!("{} requests answered", progress.answered()));
    Ok(history)
}
