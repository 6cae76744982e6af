//! Evidence of whose SQL crashed the process.
//!
//! Each thread keeps a note of what it is doing in SQLite, and a fiber takes its note along when it
//! pauses. A fault is delivered to the thread that caused it, so the signal handler finds the note of
//! the request that was running there and of no other. A failed assertion, a stack overflow and a
//! panic all end in one of these signals too.
//!
//! A handler may do next to nothing. This one hands the note to a thread that was started for the
//! purpose, waits a bounded time for it to be reported, and lets the process die.

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::mem::{self, ManuallyDrop};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};
use std::time::Duration;
use std::{process, ptr};

use roost_format::{Activity, Evidence};

/// What a statement's crash could depend on besides its text, as SQLite's authorizer tells it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reach {
    Nothing,
    /// This is assumed until the statement has been compiled.
    #[default]
    Tables,
    ViewOrTrigger,
}

const FATAL_SIGNALS: [c_int; 6] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT];
/// The process dies after this long, whatever has become of the report.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const WAIT_STEP: Duration = Duration::from_millis(2);

thread_local! {
    /// It has no destructor, since registering one at a first use in the handler could allocate.
    /// Guards have emptied it by the time that its thread ends.
    static NOTE: ManuallyDrop<RefCell<Option<Evidence>>> =
        const { ManuallyDrop::new(RefCell::new(None)) };
}

static REPORTER: OnceLock<Thread> = OnceLock::new();
/// Of the first thread to crash.
static EVIDENCE: OnceLock<Evidence> = OnceLock::new();
static IS_REPORTED: AtomicBool = AtomicBool::new(false);

/// Puts the earlier note back when it is dropped.
#[must_use]
pub struct Noted(Option<Evidence>);

/// Until the guard is dropped, a crash on this thread or fiber is put down to `evidence`.
pub fn note(evidence: Option<Evidence>) -> Noted {
    Noted(with_note(|note| mem::replace(note, evidence)))
}

impl Drop for Noted {
    fn drop(&mut self) {
        with_note(|note| *note = self.0.take());
    }
}

/// Changes the note's activity, and returns what it was. All that an import does is the import.
pub fn note_activity(activity: Activity) -> Activity {
    with_note(|note| match note {
        Some(note) if !matches!(note.activity, Activity::Import(_)) => {
            mem::replace(&mut note.activity, activity)
        }
        _ => activity,
    })
}

/// Notes what has been learned of the statement that is running.
pub fn note_reach(reach: Reach) {
    with_note(|note| {
        if let Some(note) = note
            && let Activity::OnTables(sql) = note.activity
        {
            note.activity = match reach {
                Reach::Nothing => Activity::Statement(sql),
                Reach::Tables => Activity::OnTables(sql),
                Reach::ViewOrTrigger => Activity::Indirect(sql),
            };
        }
    });
}

/// For when the process may be about to end through no fault of the SQL that is running.
#[cold]
pub(super) fn withdraw_note() {
    with_note(Option::take);
}

// Never inlined, or a fiber could keep one thread's address for use on the next.
#[inline(never)]
fn with_note<T>(visit: impl FnOnce(&mut Option<Evidence>) -> T) -> T {
    NOTE.with(|note| visit(&mut note.borrow_mut()))
}

/// Catches fatal signals from now on, and gives this thread over to waiting for one that SQL
/// caused. The process ends when `report` returns, or three seconds after the crash.
///
/// The thread that crashed never runs again and the others still do, so `report` should need none
/// of them. `ready` is called once the handler is in place.
pub fn report_crash_with(ready: impl FnOnce(), report: impl FnOnce(Evidence)) {
    assert!(REPORTER.set(thread::current()).is_ok(), "a process has one reporter");
    for signal in FATAL_SIGNALS {
        // SAFETY: zeros are a valid `sigaction`, with an empty mask, and the handler has the type
        // that SA_SIGINFO asks for. Rust gives each thread the spare stack that SA_ONSTACK uses, on
        // which the handler can run when a fiber has overflowed its own.
        let result = unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = on_fatal_signal as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            libc::sigaction(signal, &action, ptr::null_mut())
        };
        assert_eq!(result, 0, "signal {signal} can be caught");
    }
    ready();
    let evidence = loop {
        match EVIDENCE.get() {
            Some(evidence) => break evidence.clone(),
            None => thread::park(),
        }
    };
    report(evidence);
    IS_REPORTED.store(true, Ordering::SeqCst);
}

/// It allocates nothing and takes no lock: the note's clone counts one reference, and the rest is
/// atomics, a futex and sleep.
extern "C" fn on_fatal_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // A signal from another process, such as a watchdog's, falls on any thread and is no evidence.
    // SAFETY: the kernel passes a valid `siginfo_t`, which has a sender unless it is for a fault.
    let is_ours = unsafe { (*info).si_code > 0 || (*info).si_pid() as u32 == process::id() };
    if is_ours
        && let Some(evidence) = NOTE.with(|note| note.try_borrow().ok()?.clone())
        && let Some(reporter) = REPORTER.get()
    {
        mem::forget(EVIDENCE.set(evidence));
        reporter.unpark();
    }
    // A second crash waits too, or it would cut short the report of the first.
    for _ in 0..LONGEST_WAIT.as_millis() / WAIT_STEP.as_millis() {
        if EVIDENCE.get().is_none() || IS_REPORTED.load(Ordering::SeqCst) {
            break;
        }
        #[expect(clippy::disallowed_methods, reason = "no simulated process gets here")]
        thread::sleep(WAIT_STEP);
    }
    // SAFETY: both may be called in a handler. The signal is blocked until this returns, and then
    // ends the process as it would have done, with a core dump if those are on.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout};

    use roost_format::Account;

    use super::*;
    use crate::caller::Caller;
    use crate::fiber::Recycler;

    #[test]
    fn sql_is_not_blamed_when_the_machine_has_no_memory_left() {
        let account = Account::own(&"a".parse().unwrap());
        let _noted = note(Some(Caller::ANY_WRITER.evidence(&account, Activity::Opening)));
        // SAFETY: the layout is not empty.
        assert!(unsafe { Recycler.alloc(Layout::from_size_align(1 << 60, 8).unwrap()) }.is_null());
        assert_eq!(with_note(|note| note.clone()), None);
    }
}
