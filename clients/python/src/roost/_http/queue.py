"""Where async calls wait until they can be sent. A call's clocks start only when it leaves.

Otherwise a burst would time itself out. Thousands of connections would be opened at once, the event
loop would not get round to any of them in time, and each retry would add to its work.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from .common import call_limit

# A turn of the event loop begins calls for this long, so a slow machine begins fewer at a time.
_SLICE_S = 0.005
# Nor does it begin more than this many, which is below the usual backlog of a server's socket.
_MOST_PER_TURN = 64


class CallQueue:
    """First come, first served. It belongs to one event loop."""

    def __init__(self) -> None:
        self._next = asyncio.Semaphore(_MOST_PER_TURN)
        self._under_way = asyncio.Semaphore(call_limit())
        self._slice_ends, self._begun = 0.0, 0

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        async with self._under_way:
            async with self._next:
                while not self._may_begin():
                    await asyncio.sleep(0)
            yield

    def _may_begin(self) -> bool:
        if not self._begun:
            self._slice_ends = time.monotonic() + _SLICE_S
            asyncio.get_running_loop().call_soon(setattr, self, "_begun", 0)
        elif self._begun >= _MOST_PER_TURN or time.monotonic() > self._slice_ends:
            return False
        self._begun += 1
        return True
