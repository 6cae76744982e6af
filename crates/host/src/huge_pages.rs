//! Moves the parts of the heap that are full to huge pages, in the background.
//!
//! A request touches a few hundred places in a heap of gigabytes. In a virtual machine, finding a small
//! page's address takes as long as reading from it. But huge pages are not to be had at a fault: a fresh
//! one can take 20 ms, and a failover would wait for hundreds. So the heap grows in small pages, and no
//! request waits for more than one copy of 2 MiB. `journal/cores.md` has the figures.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ops::Range;
use std::time::{Duration, Instant};
use std::{fs, ptr, thread};

use roost_node::world::Host;
use rustc_hash::FxHashSet;

const HUGE_BYTES: usize = 2 << 20;
const SMALL_BYTES: usize = 4 << 10;
const SMALL_PER_HUGE: usize = HUGE_BYTES / SMALL_BYTES;
/// It came with Linux 6.1.
const MADV_COLLAPSE: c_int = 25;
/// The allocator reserves far more at a time, and a fiber's stack is smaller.
const SMALLEST_HEAP_BYTES: usize = 128 << 20;
/// The rest becomes resident too. It stops at half of the process's limit, and so adds a sixteenth of that at most.
const FULL_AT: usize = SMALL_PER_HUGE / 8 * 7;
const PERIOD: Duration = Duration::from_secs(2);
/// It may take this part of the time that the process does, which is about what it saves.
const PART_OF_CPU: u32 = 10;
/// A process that uses less than a core gains no more than this costs it.
const LEAST_BUDGET: Duration = Duration::from_millis(200);
/// A huge page may have been broken up and filled again between two looks.
const PERIODS_REMEMBERED: u32 = 30;

/// Needs a thread of its own. It returns only on a system that has no huge pages to give.
pub fn keep_gathering(host: &impl Host, process_bytes: u64) {
    let Some(spare) = Spare::map() else { return };
    let (mut gathered, mut cpu) = (FxHashSet::default(), host.usage().cpu);
    loop {
        for _ in 0..PERIODS_REMEMBERED {
            thread::sleep(PERIOD);
            let usage = host.usage();
            let budget = (usage.cpu - std::mem::replace(&mut cpu, usage.cpu)) / PART_OF_CPU;
            if budget < LEAST_BUDGET || usage.resident_bytes > process_bytes / 2 {
                continue;
            }
            let until = Instant::now() + budget.min(PERIOD / PART_OF_CPU);
            for start in regions().into_iter().take_while(|_| Instant::now() < until) {
                let resident = resident_pages(start);
                if resident < SMALL_PER_HUGE {
                    gathered.remove(&start);
                }
                if resident >= FULL_AT && gathered.insert(start) {
                    spare.gather(start);
                }
            }
        }
        gathered.clear();
    }
}

/// Where each huge page of the heap would begin.
fn regions() -> Vec<usize> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let starts = |heap: Range<usize>| {
        (heap.start.next_multiple_of(HUGE_BYTES)..=heap.end - HUGE_BYTES).step_by(HUGE_BYTES)
    };
    maps.lines().filter_map(heap_in).flat_map(starts).collect()
}

fn heap_in(line_of_maps: &str) -> Option<Range<usize>> {
    let (range, _) = line_of_maps.split_once(" rw-p 00000000 00:00 0")?;
    let (start, end) = range.split_once('-')?;
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    (range.len() >= SMALLEST_HEAP_BYTES).then_some(range)
}

fn resident_pages(start: usize) -> usize {
    let mut pages = [0; SMALL_PER_HUGE];
    // SAFETY: there is a byte for each page. It only fails if the region is no longer mapped.
    unsafe { libc::mincore(ptr::without_provenance_mut(start), HUGE_BYTES, pages.as_mut_ptr()) };
    pages.iter().filter(|&page| page & 1 != 0).count()
}

/// The address of room for one huge page, which holds nothing.
struct Spare(usize);

impl Spare {
    fn map() -> Option<Self> {
        let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").ok()?;
        // SAFETY: advice for no bytes only asks whether the kernel knows it.
        let is_known = unsafe { libc::madvise(ptr::null_mut(), 0, MADV_COLLAPSE) } == 0;
        if !is_known || setting.contains("[never]") || rustix::param::page_size() != SMALL_BYTES {
            return None;
        }
        let access = libc::PROT_READ | libc::PROT_WRITE;
        let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: a new mapping, wherever there is room.
        let mapped = unsafe { libc::mmap(ptr::null_mut(), 2 * HUGE_BYTES, access, kind, -1, 0) };
        (mapped != libc::MAP_FAILED).then(|| Self(mapped.addr().next_multiple_of(HUGE_BYTES)))
    }

    /// The kernel holds up the process's page faults while it copies. So a huge page is first touched
    /// and freed, and the copy most likely goes to that one, which the hypervisor has supplied by then.
    fn gather(&self, start: usize) {
        // SAFETY: nothing uses the spare's bytes, and collapsing a region changes none of its own. The
        // allocator has turned huge pages off for the process, and they are left so.
        unsafe {
            let advise =
                |at, advice| libc::madvise(ptr::without_provenance_mut(at), HUGE_BYTES, advice);
            libc::prctl(libc::PR_SET_THP_DISABLE, 0usize, 0usize, 0usize, 0usize);
            for advice in [libc::MADV_HUGEPAGE, libc::MADV_POPULATE_WRITE, libc::MADV_DONTNEED] {
                advise(self.0, advice);
            }
            advise(start, MADV_COLLAPSE);
            libc::prctl(libc::PR_SET_THP_DISABLE, 1usize, 0usize, 0usize, 0usize);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_region_of_the_heap_is_found_and_keeps_its_bytes() {
        let Some(spare) = Spare::map() else { return };
        let mut heap = vec![0u8; 2 * SMALLEST_HEAP_BYTES];
        let offset = heap.as_ptr().align_offset(HUGE_BYTES);
        let full = &mut heap[offset..][..HUGE_BYTES];
        full.fill(7);
        let start = std::hint::black_box(full.as_ptr()).addr();
        assert!(regions().contains(&start));
        assert_eq!([start, start + HUGE_BYTES].map(resident_pages), [SMALL_PER_HUGE, 0]);
        spare.gather(start);
        assert!(full.iter().all(|&byte| byte == 7));
    }

    #[test]
    fn files_and_stacks_are_no_heap() {
        let lines = [
            "7f0000000000-7f0040000000 rw-p 00000000 00:00 0    [anon:mimalloc]",
            "7f0000000000-7f0004000000 rw-p 00000000 00:00 0",
            "7f0000000000-7f0040000000 ---p 00000000 00:00 0",
            "7f0000000000-7f0040000000 rw-p 00000000 fe:00 17   /data/scratch",
        ];
        assert_eq!(lines.map(|line| heap_in(line).is_some()), [true, false, false, false]);
    }
}
