//! One child process: the bucket, or one life of a node.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::janitor::Janitor;
use super::usage;

pub struct Process {
    child: Child,
    cpu: Duration,
    /// Once this is set the process is reaped, and its id may be somebody else's.
    exit: Option<ExitStatus>,
}

impl Process {
    /// Its output is added to `log`.
    pub fn spawn(mut command: Command, log: &Path, janitor: &Janitor) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        janitor.adopt(&mut command);
        command.env("NO_COLOR", "1").stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command
            .spawn()
            .with_context(|| format!("starting {}", command.get_program().display()))?;
        Ok(Self { child, cpu: Duration::ZERO, exit: None })
    }

    pub fn pid(&self) -> Option<u32> {
        self.exit.is_none().then(|| self.child.id())
    }

    /// Does nothing to a process that has ended.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        if self.exit.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Whether every thread has stopped or ended. A signal alone only asks them to.
    pub fn is_still(&self) -> Result<bool> {
        Ok(self.exit.is_some() || self.is(WaitIdOptions::STOPPED | WaitIdOptions::EXITED)?)
    }

    /// How it ended, if it has.
    pub fn exit(&mut self) -> Result<Option<ExitStatus>> {
        if self.exit.is_none() && self.is(WaitIdOptions::EXITED)? {
            // Reaping would lose the last of its CPU time.
            self.cpu = self.cpu();
            self.exit = Some(self.child.wait()?);
        }
        Ok(self.exit)
    }

    pub fn cpu(&self) -> Duration {
        self.pid().and_then(usage::cpu).unwrap_or(self.cpu)
    }

    fn is(&self, states: WaitIdOptions) -> Result<bool> {
        let only_look = WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        Ok(waitid(WaitId::Pid(Pid::from_child(&self.child)), states | only_look)?.is_some())
    }
}
