//! One node's disk, and what can befall it: it is wiped, filled, or put back as it once was.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

pub struct Disk {
    pub path: PathBuf,
    /// How many directories have been made beside it.
    asides: AtomicU32,
}

/// A disk as it was at some moment, with whatever was half written then.
pub struct DiskCopy(PathBuf);

impl Drop for DiskCopy {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.0);
        std::thread::spawn(|| fs::remove_dir_all(path));
    }
}

impl Disk {
    pub fn new(path: PathBuf) -> Self {
        Self { path, asides: AtomicU32::new(0) }
    }

    /// Empties it at once, by moving it aside; the space comes back a little later.
    pub fn wipe(&self) -> Result<()> {
        let aside = self.aside();
        if unless_gone(fs::rename(&self.path, &aside))?.is_some() {
            std::thread::spawn(|| fs::remove_dir_all(aside));
        }
        Ok(())
    }

    pub async fn copy(&self) -> Result<DiskCopy> {
        let (from, to) = (self.path.clone(), self.aside());
        let copy = move || unless_gone(copy_tree(&from, &to)).map(|_| DiskCopy(to));
        tokio::task::spawn_blocking(copy).await?.context("copying a disk")
    }

    pub fn restore(&self, copy: &DiskCopy) -> Result<()> {
        self.wipe()?;
        fs::rename(&copy.0, &self.path).context("restoring a disk")
    }

    fn aside(&self) -> PathBuf {
        self.path.with_extension(format!("aside-{}", self.asides.fetch_add(1, Ordering::Relaxed)))
    }
}

/// Runs `program` so that a write past its limit only fails, as on a full disk, with no signal.
pub fn fillable(program: &Path) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#]).arg(program);
    command
}

/// While its disk is full a process can write to no file, its log included.
pub fn set_full(pid: u32, full: bool) -> Result<()> {
    let usual = getrlimit(Resource::Fsize);
    let limit = if full { Rlimit { current: Some(0), ..usual } } else { usual };
    match prlimit(Pid::from_raw(pid.try_into()?), Resource::Fsize, limit) {
        Ok(_) | Err(Errno::SRCH) => Ok(()),
        Err(error) => Err(error).context("limiting the size of a node's files"),
    }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_tree(&from, &to)?;
        } else {
            fs::copy(from, to)?;
        }
    }
    Ok(())
}

/// A disk has no directory from when it is wiped until its node next starts.
fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    use super::*;

    #[tokio::test]
    async fn a_restored_disk_holds_what_it_did_when_it_was_copied() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path().join("n0"));
        fs::create_dir(&disk.path).unwrap();
        fs::write(disk.path.join("file"), "old").unwrap();
        let copy = disk.copy().await.unwrap();
        fs::write(disk.path.join("file"), "new").unwrap();
        disk.restore(&copy).unwrap();
        assert_eq!(fs::read_to_string(disk.path.join("file")).unwrap(), "old");
    }

    #[test]
    fn a_full_disk_fails_writes_and_leaves_the_process_running() {
        let dir = tempfile::tempdir().unwrap();
        let mut command = fillable(Path::new("bash"));
        command.args(["-c", "while read; do echo data >file; echo $?; done"]).current_dir(&dir);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = command.spawn().unwrap();
        let mut orders = child.stdin.take().unwrap();
        let mut statuses = BufReader::new(child.stdout.take().unwrap()).lines();
        for full in [false, true, false] {
            set_full(child.id(), full).unwrap();
            writeln!(orders).unwrap();
            let status = statuses.find(|line| line.as_ref().unwrap() != "data").unwrap().unwrap();
            assert_eq!(status != "0", full);
        }
        drop(orders);
        assert!(child.wait().unwrap().success());
    }
}
