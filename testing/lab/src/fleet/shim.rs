//! Libraries that are preloaded into a node, to move its wall clock or hang its disk.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

const CLOCK: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clock_shim.so"));
const DISK: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk_shim.so"));

/// A library, and the one number that steers it, in a file that it maps into the node's memory.
/// It belongs to the machine, so what it does outlasts the node's process.
pub struct Shim {
    library: PathBuf,
    number_file: PathBuf,
    number: i64,
    environment: Vec<(&'static str, PathBuf)>,
}

impl Shim {
    /// Its number is the wall clock's offset in nanoseconds.
    pub fn wall_clock(dir: &Path, node: &str) -> Result<Self> {
        Self::new(CLOCK, "ROOST_LAB_CLOCK", dir.join(format!("{node}-clock")))
    }

    /// Its number counts the faults that hang the files under `disk`, a canonical path.
    pub fn disk(dir: &Path, node: &str, disk: &Path) -> Result<Self> {
        let mut shim = Self::new(DISK, "ROOST_LAB_DISK_HANGS", dir.join(format!("{node}-hangs")))?;
        shim.environment.push(("ROOST_LAB_DISK", disk.into()));
        Ok(shim)
    }

    fn new(code: &[u8], variable: &'static str, number_file: PathBuf) -> Result<Self> {
        let library = number_file.with_extension("so");
        fs::write(&library, code)?;
        fs::write(&number_file, 0i64.to_ne_bytes())?;
        let environment = vec![(variable, number_file.clone())];
        Ok(Self { library, number_file, number: 0, environment })
    }

    /// Keeps the shims that `command` already has.
    pub fn install(&self, command: &mut Command) {
        let mut libraries = OsString::from(&self.library);
        if let Some((_, Some(others))) = command.get_envs().find(|(name, _)| *name == "LD_PRELOAD")
        {
            libraries.extend([":".as_ref(), others]);
        }
        command.env("LD_PRELOAD", libraries).envs(self.environment.iter().cloned());
    }

    /// A static executable ignores the library, and the fault would then test nothing.
    pub fn ensure_used_by(&self, pid: u32) -> Result<()> {
        let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
        let is_loaded = maps.contains(&*self.number_file.to_string_lossy());
        ensure!(is_loaded, "process {pid} did not load {}", self.library.display());
        Ok(())
    }

    pub fn add(&mut self, change: i64) -> Result<()> {
        self.number += change;
        // In place: truncating a mapped file would crash the process that maps it.
        let file = File::options().write(true).open(&self.number_file)?;
        Ok(file.write_all_at(&self.number.to_ne_bytes(), 0)?)
    }

    pub fn reset(&mut self) -> Result<()> {
        self.add(-self.number)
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
        let mut clock = Shim::wall_clock(dir.path(), "n0").unwrap();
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
        clock.add(-86_400_000_000_000).unwrap();
        assert!((86_000..=86_400).contains(&(before - ask())));
        drop(ask);
        child.wait().unwrap();
    }

    #[test]
    fn a_hung_disk_blocks_reads_and_writes_of_its_own_files_until_it_recovers() {
        let temporary = tempfile::tempdir().unwrap();
        let dir = temporary.path().canonicalize().unwrap();
        fs::create_dir(dir.join("n1")).unwrap();
        fs::write(dir.join("n1/old"), "data").unwrap();
        fs::write(dir.join("n10"), "data").unwrap();
        let mut disk = Shim::disk(&dir, "n1", &dir.join("n1")).unwrap();
        disk.add(1).unwrap();
        let copy = |from: &str, to: &str| {
            let mut command = Command::new("dd");
            command.args(["status=none", &format!("if={from}"), &format!("of={to}")]);
            disk.install(command.current_dir(&dir));
            command.spawn().unwrap()
        };

        let mut blocked = [copy("n1/old", "read"), copy("n10", "n1/written")];
        // Each makes its output just before it copies.
        while !(dir.join("read").exists() && dir.join("n1/written").exists()) {
            std::thread::yield_now();
        }
        assert!(copy("n10", "elsewhere").wait().unwrap().success());
        assert!(blocked.iter_mut().all(|child| child.try_wait().unwrap().is_none()));
        disk.add(-1).unwrap();
        assert!(blocked.iter_mut().all(|child| child.wait().unwrap().success()));
        assert_eq!(fs::read_to_string(dir.join("n1/written")).unwrap(), "data");
    }
}
