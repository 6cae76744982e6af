//! A wall clock of its own for one node, by way of a preloaded library.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clock_shim.so"));

/// It belongs to the machine, so a jump outlasts the node's process.
pub struct WallClock {
    shim: PathBuf,
    offset_file: PathBuf,
    offset_ns: i64,
}

impl WallClock {
    pub fn new(dir: &Path, node: &str) -> Result<Self> {
        let shim = dir.join(format!("{node}-clock.so"));
        let offset_file = dir.join(format!("{node}-clock"));
        fs::write(&shim, SHIM)?;
        fs::write(&offset_file, 0i64.to_ne_bytes())?;
        Ok(Self { shim, offset_file, offset_ns: 0 })
    }

    pub fn install(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.shim).env("ROOST_LAB_CLOCK", &self.offset_file);
    }

    /// A static executable ignores the library, and the fault would then test nothing.
    pub fn ensure_used_by(&self, pid: u32) -> Result<()> {
        let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
        ensure!(
            maps.contains(&*self.offset_file.to_string_lossy()),
            "process {pid} did not load {}, so its clock cannot be moved",
            self.shim.display()
        );
        Ok(())
    }

    pub fn jump(&mut self, seconds: f64) -> Result<()> {
        self.offset_ns += (seconds * 1e9) as i64;
        // In place: truncating a mapped file would crash the process that maps it.
        let file = File::options().write(true).open(&self.offset_file)?;
        Ok(file.write_all_at(&self.offset_ns.to_ne_bytes(), 0)?)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    use super::*;

    #[test]
    fn a_jump_moves_the_wall_clock_of_a_process_that_is_already_running() {
        let dir = tempfile::tempdir().unwrap();
        let mut clock = WallClock::new(dir.path(), "n0").unwrap();
        let mut command = Command::new("bash");
        command.args(["-c", r"while read; do printf '%(%s)T\n' -1; done"]);
        clock.install(&mut command);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut questions = child.stdin.take().unwrap();
        let mut answers = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut ask = move || {
            writeln!(questions).unwrap();
            answers.next().unwrap().unwrap().parse::<i64>().unwrap()
        };

        let before = ask();
        clock.ensure_used_by(child.id()).unwrap();
        clock.jump(-86_400.0).unwrap();
        assert!((86_000..=86_400).contains(&(before - ask())));
        drop(ask);
        child.wait().unwrap();
    }
}
