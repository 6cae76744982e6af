//! One of `dev`'s processes: this same program, run as the bucket or as a node.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;
use std::{env, fmt};

use anyhow::{Context, Error, Result, anyhow};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{self, ChildStdin, ChildStdout, Command};
use tokio::time::timeout;

const LOG_LINES_SHOWN: usize = 5;

/// Dropping it kills the process.
pub struct Child {
    pub name: String,
    pub address: SocketAddr,
    process: process::Child,
    log: PathBuf,
    /// The child exits when its input closes, which it does even if we are killed.
    _pipes: (Option<ChildStdin>, BufReader<ChildStdout>),
}

impl Child {
    /// Returns once the child has said where it listens.
    pub async fn start(name: &str, flags: &[&str], data: &Path) -> Result<Self> {
        let log = data.join(format!("{name}.log"));
        let mut process = Command::new(env::current_exe()?)
            .args(flags)
            .arg("--data")
            .arg(data.join(name))
            .arg("--exit-with-stdin")
            // Settings meant for a real fleet must not reach this one.
            .env_clear()
            .envs(
                env::vars_os().filter(|(name, _)| name == "ROOST_LOG" || name == "RUST_BACKTRACE"),
            )
            .envs([("AWS_ACCESS_KEY_ID", name), ("AWS_SECRET_ACCESS_KEY", "unused")])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create(&log)?)
            // Out of the terminal's reach, so that we choose the order in which they stop.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;

        let mut stdout = BufReader::new(process.stdout.take().expect("it is piped"));
        let mut line = String::new();
        stdout.read_line(&mut line).await?;
        let address = line.trim().strip_prefix("listening on ").and_then(|text| text.parse().ok());
        let address = address.ok_or_else(|| last_words(name, &log))?;
        let _pipes = (process.stdin.take(), stdout);
        Ok(Self { name: name.to_owned(), address, process, log, _pipes })
    }

    pub async fn exit(&mut self) {
        self.process.wait().await.ok();
    }

    /// Waits for an exit that was not asked for.
    pub async fn failure(&mut self) -> Error {
        self.exit().await;
        last_words(&self.name, &self.log)
    }

    pub async fn stop(mut self, patience: Duration) {
        if let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, Signal::TERM).ok();
        }
        if timeout(patience, self.exit()).await.is_err() {
            self.process.kill().await.ok();
        }
    }
}

impl fmt::Display for Child {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, address) = (&self.name, self.address.to_string());
        write!(f, "{name:<6}  http://{address:<15}  pid {}", self.process.id().unwrap_or_default())
    }
}

fn last_words(name: &str, log: &Path) -> Error {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<&str> = text.lines().collect();
    let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
    anyhow!("{name} has exited; {} ends with:\n  {tail}", log.display())
}
