# socket_buffers_outgrow_container: unread replies fill the kernel's buffers past a node's memory

**Status:** open. **Kind:** broken promise (D68). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** 2,500 connections each leave a reply of 400 KB unread. A node of 512 MiB has 144 resident, and 743 more in its sockets.

**Cause.** A reply leaves the ledger once the kernel has it, but a container is charged for sockets' buffers too.

**No fix has been tried.** Bound the unsent bytes of each socket, and count that bound with the connection.

**Test.** `tests/repro/socket_buffers_outgrow_container.py` is expected to fail.
