"""Makes the close of two deprecated kinds of stream raise the failure of their run's last saves."""

import functools
from collections.abc import AsyncIterator
from typing import Any

from langgraph.pregel import Pregel
from langgraph.stream import AsyncGraphRunStream, GraphRunStream

from ._loop import FAILURE_NOTE


def watch_logs(saver: type) -> None:
    """Closing `astream_log` does not reach its run, which goes on unseen. So read it to its end."""
    astream_log = Pregel.astream_log

    @functools.wraps(astream_log)
    async def watched(self: Any, *args: Any, **options: Any) -> AsyncIterator[Any]:
        entries = astream_log(self, *args, **options)
        try:
            async for entry in entries:
                yield entry
        except GeneratorExit:
            if isinstance(self.checkpointer, saver):
                async for _ in entries:
                    pass
            raise

    Pregel.astream_log = watched  # type: ignore[method-assign]


class _Chunks:
    """A run's generator, which remembers what its close raised."""

    def __init__(self, chunks: Any) -> None:
        self._chunks = chunks
        self.error: BaseException | None = None

    def __anext__(self) -> Any:
        return anext(self._chunks)

    def close(self) -> None:
        try:
            self._chunks.close()
        except Exception as error:
            self.error = error

    async def aclose(self) -> None:
        try:
            await self._chunks.aclose()
        except Exception as error:
            self.error = error


def watch_aborts() -> None:
    """A stream of version 3 events ends in `abort`, which drops whatever its run raises."""
    abort, aabort = GraphRunStream.abort, AsyncGraphRunStream.abort

    @functools.wraps(abort)
    def watched(self: Any) -> None:
        self._graph_iter = chunks = _Chunks(self._graph_iter)
        abort(self)
        _raise_if_a_savers(chunks.error)

    @functools.wraps(aabort)
    async def awatched(self: Any) -> None:
        self._graph_aiter = chunks = _Chunks(self._graph_aiter)
        # If another task is reading, the run ends in that read, which `abort` cancels.
        read = self._anext_task
        await aabort(self)
        _raise_if_a_savers(chunks.error)
        if read is not None and read.done() and not read.cancelled():
            _raise_if_a_savers(read.exception())

    GraphRunStream.abort = watched  # type: ignore[method-assign]
    AsyncGraphRunStream.abort = awatched  # type: ignore[method-assign]


def _raise_if_a_savers(error: BaseException | None) -> None:
    if error is not None and FAILURE_NOTE in getattr(error, "__notes__", ()):
        raise error
