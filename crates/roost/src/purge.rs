//! Giving freed memory back to the system, which counts it against the process until then, and
//! telling the ledger what is left.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use roost_engine::Recycler;
use roost_host::Handles;
use roost_memory::Ledger;
use roost_memory::tuning::purge_above_bytes;

/// A few threads can touch about 100 MiB of fresh pages in this time.
const PERIOD: Duration = Duration::from_millis(50);

/// It has a thread of its own, which no load on the node's runtimes can hold up.
pub fn start(host: Handles, ledger: Arc<Ledger>, process_bytes: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let gather = move || roost_host::huge_pages::keep_gathering(&host, process_bytes);
        thread::Builder::new().name("huge-pages".to_owned()).spawn(gather)?;
    }
    let watch = move || {
        loop {
            thread::sleep(PERIOD);
            let mut resident_bytes = roost_host::resident_bytes();
            // Such work needs the whole margin, and can free and take as much again within one period.
            let needs_the_margin = ledger.has_oversized_work();
            if needs_the_margin {
                Recycler::keep_no_freed_memory();
            } else {
                Recycler::keep_freed_memory_longer();
            }
            let is_tight = needs_the_margin || resident_bytes > purge_above_bytes(process_bytes);
            Recycler::purge(is_tight);
            if is_tight {
                resident_bytes = roost_host::resident_bytes();
            }
            ledger.handle_resident(resident_bytes, process_bytes);
        }
    };
    thread::Builder::new().name("purge".to_owned()).spawn(watch).map(drop)
}
