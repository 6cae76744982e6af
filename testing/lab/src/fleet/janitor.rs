//! Ends a run's processes and removes its data, however the run ends.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Waits for its input to close. It tries more than once, because a dying process may still write.
const SCRIPT: &str = r#"
    trap '' HUP INT TERM
    read -r nothing
    kill -s KILL -- "-$1"
    for attempt in 1 2 3 4 5; do rm -rf -- "$2" && break; sleep 1; done
"#;

/// A shell that holds one end of a pipe. The kernel closes our end even if we are SIGKILLed.
pub struct Janitor {
    shell: Child,
    /// Leads the process group that the janitor kills. It exits at once but is reaped last, which
    /// keeps the group's number ours while the group is empty.
    leader: Child,
    dir: PathBuf,
}

impl Janitor {
    /// Makes a fresh directory inside `parent`.
    pub fn start(parent: &Path) -> Result<Self> {
        std::fs::create_dir_all(parent)?;
        let dir = tempfile::Builder::new().prefix("data-").tempdir_in(parent.canonicalize()?)?;
        let leader = Command::new("true").process_group(0).spawn()?;
        let shell = Command::new("sh")
            .args(["-c", SCRIPT, "janitor", &leader.id().to_string()])
            .arg(dir.path())
            // A group of its own, so that a signal to ours does not take it along.
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("starting the janitor")?;
        Ok(Self { shell, leader, dir: dir.keep() })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The process that `command` starts will not outlive the janitor.
    pub fn adopt(&self, command: &mut Command) {
        command.process_group(self.leader.id() as i32);
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // `wait` closes the shell's input first. There is nobody to tell if either fails.
        let _ = self.shell.wait();
        let _ = self.leader.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{Pid, Signal, kill_process};

    use super::*;

    #[test]
    fn closing_the_pipe_kills_even_a_stopped_process_and_removes_the_data() {
        let parent = tempfile::tempdir().unwrap();
        let janitor = Janitor::start(parent.path()).unwrap();
        let dir = janitor.dir().to_owned();
        std::fs::write(dir.join("file"), "data").unwrap();
        let mut command = Command::new("sleep");
        janitor.adopt(command.arg("600"));
        let mut child = command.spawn().unwrap();
        kill_process(Pid::from_child(&child), Signal::STOP).unwrap();

        drop(janitor);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
        assert!(!dir.exists());
    }
}
