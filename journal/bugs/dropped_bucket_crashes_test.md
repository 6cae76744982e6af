# dropped_bucket_crashes_test: a test could crash as it dropped its bucket

**Status:** fixed. **Kind:** a test that fails now and then. **Found by** a developer who repeated the fleet tests on starved cores.

**How it showed.** One of about 830 runs of a fleet test ended with no message. The kernel's log had a segmentation fault in `pthread_detach`, at the instruction after the one that marks the thread as detached.

**Cause.** The test bucket ended its runtime with `shutdown_background`, which tells up to 68 threads to end and then detaches them. A thread that ends between those two instructions frees its own stack, which `pthread_detach` then reads (glibc bug 19951, here in 2.36). With so many threads, glibc's cache of stacks is full, and the memory is unmapped.

**Fix.** The bucket joins its threads. A node never drops its runtimes. The other commands still detach theirs at their end, but seldom have enough threads to fill that cache.

**Test.** `a_server_that_is_dropped_waits_for_its_threads`. The crash itself did not come again in 2,400 shutdowns of a bare runtime.

**Cost.** Dropping a test bucket waits for the disk operations that are under way.
