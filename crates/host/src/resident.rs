//! Reading what the kernel has in memory of a file, on the caller's own thread.
//!
//! That takes a microsecond, where a hop to a thread of the disk and back takes tens. But the caller must
//! never wait for the device, which may have hung. `RWF_NOWAIT` alone does not promise that: in recent
//! kernels it begins to read what is missing, and that blocks when the device's queue is full. So the kernel
//! is first asked whether it has the bytes.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::io::{ReadWriteFlags, preadv2};

/// The same on every architecture. It came with Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

/// How a file system's files can be read without waiting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Medium {
    Device,
    /// It refuses `RWF_NOWAIT`, and has nothing to wait for.
    Memory,
}

impl Medium {
    /// `None` for all but the common local file systems. Closing a file of a remote one may block, and at
    /// the process's end that would keep its [sockets](crate::descriptors) open.
    pub fn prepare(file: &File) -> Option<Self> {
        // Reading ahead leaves marks, and whoever reads a marked page next reads further ahead.
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random).ok()?;
        match rustix::fs::fstatfs(file).ok()?.f_type as _ {
            libc::EXT4_SUPER_MAGIC | libc::XFS_SUPER_MAGIC | libc::BTRFS_SUPER_MAGIC => {
                Some(Self::Device)
            }
            libc::TMPFS_MAGIC => Some(Self::Memory),
            _ => None,
        }
    }
}

pub fn is_in_memory(file: &File) -> bool {
    Medium::prepare(file) == Some(Medium::Memory)
}

pub struct Resident {
    file: File,
    flags: ReadWriteFlags,
    /// False on a kernel that cannot be asked, and need not be.
    must_ask: bool,
}

impl Resident {
    /// It may block.
    pub fn open(path: &Path, medium: Medium) -> io::Result<Self> {
        // To note the time of a read could wait for the file system's journal.
        let file = File::options().read(true).custom_flags(libc::O_NOATIME).open(path)?;
        let flags =
            if medium == Medium::Device { ReadWriteFlags::NOWAIT } else { ReadWriteFlags::empty() };
        let kernel = std::fs::read_to_string("/proc/sys/kernel/osrelease")?;
        Ok(Self { file, flags, must_ask: !nowait_never_reads(&kernel) })
    }

    /// False unless all of `out` was filled.
    pub fn read(&self, offset: u64, out: &mut [u8]) -> bool {
        let len = out.len();
        (!self.must_ask || self.has(offset, len as u64))
            && preadv2(&self.file, &mut [IoSliceMut::new(out)], offset, self.flags) == Ok(len)
    }

    #[allow(unsafe_code)]
    fn has(&self, offset: u64, len: u64) -> bool {
        let (range, mut counts) = ([offset, len], [0u64; 5]);
        // SAFETY: These are the layouts of `cachestat_range` and `cachestat`, and both outlive the call.
        let result =
            unsafe { libc::syscall(SYS_CACHESTAT, self.file.as_raw_fd(), &range, &mut counts, 0) };
        let page_bytes = rustix::param::page_size() as u64;
        result == 0 && counts[0] == (offset + len).div_ceil(page_bytes) - offset / page_bytes
    }
}

/// Whether `RWF_NOWAIT` starts no I/O in this release of Linux, which also has no `cachestat`.
fn nowait_never_reads(release: &str) -> bool {
    let mut numbers = release.split('.').map(|number| number.parse::<u32>().ok());
    let version = numbers.next().flatten().zip(numbers.next().flatten());
    version.is_some_and(|version| ((5, 9)..(6, 5)).contains(&version))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn only_what_is_in_memory_is_read_and_nothing_else_is_sent_for() {
        let scratch = tempfile::NamedTempFile::new().unwrap();
        let file = scratch.as_file();
        file.write_all_at(&[7; 1 << 20], 0).unwrap();
        let Some(medium) = Medium::prepare(file) else { return };
        let (resident, mut out) = (Resident::open(scratch.path(), medium).unwrap(), [0; 5000]);
        // A sandbox may forbid the question.
        let can_tell = !resident.must_ask || resident.has(0, 1);
        assert_eq!(resident.read(4000, &mut out), can_tell);
        assert_eq!(out == [7; 5000], can_tell);
        assert!(!resident.read((1 << 20) - 1, &mut out));

        file.sync_all().unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        if resident.must_ask && !resident.has(4000, 1) {
            assert!(!resident.read(4000, &mut out));
            assert!(!resident.has(4000, 1));
        }
    }

    #[test]
    fn a_kernel_is_asked_unless_it_is_known_not_to_read() {
        let releases = ["5.4.0", "5.15.0-91-generic", "6.1.55", "6.12.3", "odd"];
        assert_eq!(releases.map(nowait_never_reads), [false, true, true, false, false]);
    }
}
