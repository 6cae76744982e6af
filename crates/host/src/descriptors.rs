//! Keeping the process's sockets from the threads that a hung disk can hold.
//!
//! Such a thread cannot be killed, and the kernel closes a table of file descriptors only when the last
//! thread that shares it has ended. With one table for all, a node that was killed would keep its ports from
//! its successor, and its callers would wait on connections that nobody serves.

/// Gives this thread, and those that it goes on to start, a table that has only the standard streams.
/// It does nothing where the kernel cannot, which is before Linux 5.9.
///
/// From then on a descriptor's number means something else here than on other threads. So no file may
/// pass between them, and this thread must wake no task, which may write to a descriptor of its runtime.
/// Nor may it take the process's signals, whose handler writes to one too, so it blocks all but its own faults.
#[allow(unsafe_code)]
pub fn leave_shared_descriptors() {
    #[cfg(target_os = "linux")]
    // SAFETY: Zeros are a valid set of signals, and the old mask is not asked for. The last call takes no
    // pointer, and closes nothing in the table that other threads go on using.
    unsafe {
        let mut blocked = std::mem::zeroed();
        libc::sigfillset(&mut blocked);
        for fault in [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGABRT] {
            libc::sigdelset(&mut blocked, fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &blocked, std::ptr::null_mut());
        libc::syscall(libc::SYS_close_range, 3, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE);
    }
}
