//! What a process costs, by the operating system's count.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

/// `st_blocks` counts in these, whatever the file system's own block size.
const BLOCK_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, Default)]
pub struct Memory {
    pub resident_bytes: u64,
    pub peak_bytes: u64,
}

/// User and system time of all threads. A process that has exited tells it until it is reaped.
pub fn cpu(pid: u32) -> Option<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The command's name may hold spaces. `utime` and `stime` are the 12th and 13th fields after it.
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    let ticks: Option<u64> = fields.skip(11).take(2).map(|field| field.parse::<u64>().ok()).sum();
    Some(Duration::from_micros(ticks? * 1_000_000 / rustix::param::clock_ticks_per_second()))
}

pub fn memory(pid: u32) -> Option<Memory> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let bytes = |label: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(label))?;
        Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
    };
    let resident_bytes = bytes("VmRSS:")?;
    Some(Memory { resident_bytes, peak_bytes: bytes("VmHWM:").unwrap_or(0).max(resident_bytes) })
}

/// The blocks allocated under `dir`, with those of files that `pid` has deleted but holds open.
pub fn disk_bytes(dir: &Path, pid: Option<u32>) -> u64 {
    named_bytes(dir) + pid.map_or(0, |pid| nameless_bytes(dir, pid))
}

// Files come and go while we look, so one that cannot be read counts as gone.
fn entries(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten()
}

fn named_bytes(dir: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| {
        let file = entry.metadata().ok()?;
        Some(
            file.blocks() * BLOCK_BYTES
                + if file.is_dir() { named_bytes(&entry.path()) } else { 0 },
        )
    };
    entries(dir).filter_map(bytes).sum()
}

fn nameless_bytes(dir: &Path, pid: u32) -> u64 {
    entries(Path::new(&format!("/proc/{pid}/fd")))
        .map(|descriptor| descriptor.path())
        .filter(|descriptor| fs::read_link(descriptor).is_ok_and(|file| file.starts_with(dir)))
        .filter_map(|descriptor| fs::metadata(descriptor).ok())
        .filter(|file| file.nlink() == 0)
        .map(|file| file.blocks() * BLOCK_BYTES)
        .sum()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn disk_use_leaves_out_holes_and_takes_in_deleted_files_that_are_still_open() {
        const MIB: u64 = 1 << 20;
        let dir = tempfile::tempdir().unwrap();
        fs::File::create(dir.path().join("sparse")).unwrap().set_len(100 * MIB).unwrap();
        let mut nameless = tempfile::tempfile_in(dir.path()).unwrap();
        nameless.write_all(&(0..MIB).map(|_| rand::random()).collect::<Vec<u8>>()).unwrap();
        nameless.sync_all().unwrap();

        let bytes = disk_bytes(dir.path(), Some(std::process::id()));
        assert!((MIB..2 * MIB).contains(&bytes), "{bytes}");
    }

    #[test]
    fn a_process_has_cpu_time_and_memory() {
        assert!(cpu(std::process::id()).is_some());
        assert!(memory(std::process::id()).unwrap().resident_bytes > 0);
    }
}
