//! How much memory this process may use.

use std::fs::{File, read_to_string};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

/// What this process holds, or zero if the system does not say. It is asked many times a second.
pub fn resident_bytes() -> u64 {
    static SIZES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let pages = SIZES.as_ref().and_then(|file| {
        let mut text = [0; 64];
        let len = file.read_at(&mut text, 0).ok()?;
        str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()
    });
    pages.unwrap_or(0) * rustix::param::page_size() as u64
}

/// The tightest limit of the process's cgroup and those above it, or else the machine's memory.
/// `None` on a system that does not say.
pub fn memory_limit_bytes() -> Option<u64> {
    limit_under(Path::new("/"))
}

pub fn machine_memory_bytes() -> Option<u64> {
    machine_under(Path::new("/"))
}

fn machine_under(root: &Path) -> Option<u64> {
    let info = read_to_string(root.join("proc/meminfo")).ok()?;
    let line = info.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    Some(line.trim().strip_suffix("kB")?.trim().parse::<u64>().ok()? << 10)
}

fn limit_under(root: &Path) -> Option<u64> {
    let read = |path: &Path| read_to_string(root.join(path)).ok();
    let memberships = read(Path::new("proc/self/cgroup")).unwrap_or_default();
    let limits = memberships.lines().filter_map(memory_cgroup).flat_map(|(mount, group, file)| {
        // A container may have its own group mounted as the root, which is the last of these.
        let files = group.ancestors().map(move |group| Path::new(mount).join(group).join(file));
        files.filter_map(|file| read(&file)?.trim().parse().ok())
    });
    limits.chain(machine_under(root)).min()
}

/// For a line of `/proc/self/cgroup`: where its hierarchy is mounted, the group, and the limit's file.
fn memory_cgroup(line: &str) -> Option<(&'static str, &Path, &'static str)> {
    let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
    if controllers.is_empty() {
        return Some(("sys/fs/cgroup", Path::new(group), "memory.max"));
    }
    let has_memory = controllers.split(',').any(|controller| controller == "memory");
    has_memory.then(|| ("sys/fs/cgroup/memory", Path::new(group), "memory.limit_in_bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [("proc/meminfo", "MemTotal:    1024 kB\n")].iter().chain(files) {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        limit_under(root.path())
    }

    #[test]
    fn a_process_with_no_limit_has_the_machine() {
        let files = [("proc/self/cgroup", "0::/a\n"), ("sys/fs/cgroup/a/memory.max", "max\n")];
        assert_eq!(limit_with(&files), Some(1 << 20));
    }

    #[test]
    fn the_tightest_group_above_the_process_decides() {
        let files = [
            ("proc/self/cgroup", "0::/pod/container\n"),
            ("sys/fs/cgroup/pod/memory.max", "4096\n"),
            ("sys/fs/cgroup/pod/container/memory.max", "8192\n"),
        ];
        assert_eq!(limit_with(&files), Some(4096));
    }

    #[test]
    fn a_first_version_group_is_found_where_a_container_mounts_it() {
        let files = [
            ("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "4096\n"),
        ];
        assert_eq!(limit_with(&files), Some(4096));
    }
}
