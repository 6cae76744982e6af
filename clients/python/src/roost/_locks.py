"""The lock of the clients' small caches."""

import os
import threading

CACHES = threading.Lock()

# A child that was forked while another thread held the lock would wait for it for ever.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=CACHES.acquire, after_in_parent=CACHES.release, after_in_child=CACHES.release
    )
