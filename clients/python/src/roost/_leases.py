"""A lease that this process holds, and the threads that keep it.

Only the fence makes a write safe, and it trusts no clock. The time says when another worker may
have the lease. Renewals go through threads and connections of their own, so that neither a blocked
event loop nor a queue of calls lets the lease of a living worker lapse.
"""

import contextlib
import functools
import os
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Future

from ._errors import Conflict, Error
from ._fleet import MAX_DEADLINE_S, Deadline, log
from ._http.blocking import BlockingHttp
from ._operations import Operations, spell_time
from ._plan import FilePath, Plan, Sleep, T

DEFAULT_TTL_S = 30.0
_RENEWALS_PER_TTL = 3
# Many renewals that are nearly due share one look at all the leases.
_SHORTEST_NAP_S = 0.02


class Lease:
    def __init__(self, keeper: "Keeper", database: Operations, name: str, ttl_s: float) -> None:
        self.database, self.name, self.ttl_s = database, name, ttl_s
        self.fence: str | None = None
        self.on_loss: Callable[[Error], object] = lambda _: None
        self._keeper, self._lock = keeper, threading.Lock()
        self.is_held = False
        self._certain = Deadline(0)
        self._release: Future[None] | None = None
        self.is_ending = False
        """Its release has been sent, so it is renewed no more."""
        self.is_renewing = False
        self.due = 0.0

    def take(self) -> Plan[str]:
        certain = Deadline(self.ttl_s)
        fence = yield from self.database.take_lease(self.name, self.ttl_s)
        self._note_taken(fence, certain)
        return fence

    def bearer(self, releases: bool) -> Operations:
        """Its next request bears the fence, or else takes the lease. It may release it too."""
        certain, headers = Deadline(self.ttl_s), {"Roost-Fence": self.fence} if self.fence else {}
        if releases or not self.fence:
            headers["Roost-Lease"] = f"{self.name}; ttl={spell_time(0 if releases else self.ttl_s)}"
        self.is_ending |= releases

        def note(fence: str | None) -> None:
            # A pipeline whose SQL has failed may be granted nothing.
            if fence and not self.fence:
                self._note_taken(fence, certain)
            if releases and self.fence:
                self.is_held = False

        return self.database.bearing(headers, note)

    def _note_taken(self, fence: str, certain: Deadline) -> None:
        self.fence, self._certain, self.is_held = fence, certain, True
        self.due = time.monotonic() + self.ttl_s / _RENEWALS_PER_TTL
        self._keeper.keep(self)

    def confirm(self) -> None:
        """Blocks to renew it if it may have lapsed, as after a pause. Raises if that fails."""
        if self.is_held and self._certain.left_s() <= 0:
            self._renew()

    def renew(self) -> None:
        """The keeper calls this in a thread."""
        try:
            self._renew()
        except Exception:
            name = self.database.name
            log.info("the lease %s of %s was not renewed", self.name, name, exc_info=True)
        finally:
            self.is_renewing = False

    def _renew(self) -> None:
        assert self.fence is not None
        certain = Deadline(self.ttl_s)
        try:
            self._keeper.run(self.database.renew_lease(self.name, self.fence, self.ttl_s))
        except Conflict as error:
            if not self.is_ending:
                self.is_held = False
                self.on_loss(error)
            raise
        self._certain = certain

    def abandon(self) -> None:
        """Lets it lapse, as if its holder had died."""
        self.is_ending, self.is_held = True, False

    def release(self, deadline_s: float = MAX_DEADLINE_S) -> "Future[None]":
        """Never fails, since a lease that is not released lapses."""

        def send(done: Future[None], fence: str) -> None:
            try:
                with contextlib.suppress(Error):
                    self._keeper.run(self.database.renew_lease(self.name, fence, 0, deadline_s))
            finally:
                self.is_held = False
                done.set_result(None)

        with self._lock:
            self.is_ending = True
            if self._release is None:
                self._release = Future()
                self._release.set_running_or_notify_cancel()
                if self.is_held and self.fence:
                    _in_a_thread(functools.partial(send, self._release, self.fence))
                else:
                    self._release.set_result(None)
            return self._release


class Keeper:
    """Renews a client's leases, for as long as their holders keep them."""

    def __init__(self, ca: FilePath | None) -> None:
        self._ca, self._pid = ca, 0

    def _begin(self) -> None:
        """A process that is forked must not keep its parent's leases alive."""
        with _beginning:
            if self._pid != os.getpid():
                self._leases = weakref.WeakSet[Lease]()
                self._changed = threading.Condition()
                self._wakes_at: float | None = None
                self._pid = os.getpid()

    def keep(self, lease: Lease) -> None:
        self._begin()
        with self._changed:
            self._leases.add(lease)
            if self._wakes_at is None:
                self._wakes_at = lease.due
                _in_a_thread(self._watch)
            elif lease.due < self._wakes_at:
                self._changed.notify()

    def _watch(self) -> None:
        with self._changed:
            while (wakes_at := self._renew_those_due()) is not None:
                self._wakes_at = wakes_at
                self._changed.wait(max(wakes_at - time.monotonic(), _SHORTEST_NAP_S))
            self._wakes_at = None

    def _renew_those_due(self) -> float | None:
        """A slow renewal delays no other. A lease has one at a time, which retries by itself."""
        now = time.monotonic()
        for lease in [*self._leases]:
            if lease.is_ending or not lease.is_held:
                self._leases.discard(lease)
            elif lease.due <= now:
                lease.due = now + lease.ttl_s / _RENEWALS_PER_TTL
                if not lease.is_renewing:
                    lease.is_renewing = True
                    _in_a_thread(lease.renew)
        return min((it.due for it in self._leases), default=None)

    @functools.cached_property
    def _http(self) -> BlockingHttp:
        return BlockingHttp(self._ca)

    def run(self, plan: Plan[T]) -> T:
        outcome = None
        while True:
            try:
                wish = plan.send(outcome)
            except StopIteration as stop:
                result: T = stop.value
                return result
            if isinstance(wish, Sleep):
                time.sleep(wish.seconds or 0)
            else:
                outcome = self._http.send(wish)

    def close(self) -> None:
        if "_http" in vars(self):
            self._http.close()


_beginning = threading.Lock()


def _in_a_thread(work: Callable[[], object]) -> None:
    threading.Thread(target=work, name="roost-leases", daemon=True).start()
