"""LangGraph's interface, sync and async, over the plans of a thread."""

import secrets
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._async import AsyncClient
from .._databases import Databases, or_empty
from .._errors import NotExecuted, OutcomeUnknown
from .._feeds import Due
from .._leases import DEFAULT_TTL_S
from .._names import is_plain
from .._plan import Plan
from .._sync import Client
from . import _sql as sql
from ._chunks import watch_messages
from ._loop import install_loops
from ._pieces import Hints
from ._reader import START_KEY
from ._run import in_run, in_turn, run_of
from ._runner import install_runner
from ._step_timeouts import watch_step_timeouts
from ._stored import unpack
from ._streams import watch_aborts, watch_logs
from ._thread import Thread
from ._timeouts import watch_timeouts
from ._tools import watch_tools
from ._turn import LEASE, RECOVERY_KEY, Status
from ._update import watch_updates


class RoostSaver(BaseCheckpointSaver[str]):
    """Keeps each thread in a database of its own. A save is one request, and needs no set-up.

    Args:
        client: A `Client` serves `invoke`, and `ainvoke` through worker threads. An `AsyncClient`
            serves only `ainvoke` and its kin, and needs no threads.
        prefix: What the databases' names start with, and so what a token must cover.
        strict: Whether reads trust no clock, even with `--quick-reads`.
        lease_s: For how long after a worker's death its thread refuses other runs.
        no_side_effects: Nodes that may start before the state that they read is durable.
        question_key: Gives the part of an `interrupt`'s value that must not have changed when the
            question takes its answer. By default that is all of it.
        serde: LangGraph's serializer, if not its default.
    """

    def __init__(
        self,
        client: Client | AsyncClient,
        *,
        prefix: str = "thread.",
        # `strict` gains reads that trust no clock even through a node with `--quick-reads`. Off
        # because other nodes trust none anyway, and it makes each step of a transaction wait for
        # the bucket. See journal/witnessed-reads.md.
        strict: bool = False,
        lease_s: float = DEFAULT_TTL_S,
        # Saves a wait before each of these nodes. Off because only their author knows that they
        # act on nothing. Name the nodes that only call a model. See journal/one-commit-a-step.md.
        no_side_effects: Iterable[str] = (),
        question_key: Callable[[Any], object] | None = None,
        serde: SerializerProtocol | None = None,
    ) -> None:
        if lease_s <= 0:
            raise ValueError("lease_s must be over 0")
        if isinstance(no_side_effects, str):
            raise TypeError("no_side_effects takes a list of nodes' names")
        super().__init__(serde=serde)
        self._databases = Databases(client, prefix, strict)
        self._hints = Hints()
        self._lease_s = lease_s
        self._no_side_effects = frozenset(no_side_effects)
        self._question_key = question_key

    def database_name(self, thread_id: str) -> str:
        """Where a thread is kept."""
        return self._databases.database(thread_id).name

    def status(self, thread_id: str) -> Status:
        """The first that is true: a run is under way, its worker has died, a question is open, or
        a node has failed. Otherwise the thread is idle, as it is at a breakpoint."""
        return self._databases.run(self._thread(thread_id).status())

    async def astatus(self, thread_id: str) -> Status:
        return await self._databases.arun(self._thread(thread_id).status())

    def recovery(self, due: Due) -> RunnableConfig | None:
        """If this, from `client.due`, is a run whose worker has died: the config to resume it with.

        Give the graph no input. It raises `Conflict` if another worker has got there first.
        """
        return self._databases.run(self._recovery(due))

    async def arecovery(self, due: Due) -> RunnableConfig | None:
        return await self._databases.arun(self._recovery(due))

    def _recovery(self, due: Due) -> Plan[RunnableConfig | None]:
        if not (due.is_lease and due.name == LEASE and due.db.startswith(self._databases.prefix)):
            return None
        thread_id = due.db.removeprefix(self._databases.prefix)
        if not is_plain(thread_id):
            query = self._databases.named(due.db).execute((sql.GET_ID, sql.ID_PLACE))
            found = yield from or_empty(query, None)
            for row in found.rows if found else ():
                thread_id = unpack(self.serde, *row)
        # Another saver's prefix may begin with ours.
        if self.database_name(thread_id) != due.db:
            return None
        return {"configurable": {"thread_id": thread_id, RECOVERY_KEY: True}}

    def get_next_version(self, current: str | None, channel: None) -> str:
        # Two branches of a thread count alike, and must not overwrite each other's values.
        count = 0 if current is None else int(str(current).partition(".")[0])
        return f"{count + 1:010}.{secrets.token_hex(8)}"

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        with in_run(config):
            return self._databases.run(self._get(config))

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        async with in_turn(config):
            return await self._databases.arun(self._get(config))

    def _get(self, config: RunnableConfig) -> Plan[CheckpointTuple | None]:
        thread = self._thread_of(config)
        if start := config["configurable"].get(START_KEY):
            start.no_side_effects = self._no_side_effects
        if self._question_key and (run := run_of(config)):
            run.question_key = self._question_key
        return thread.get(config)

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        with in_run(config):
            plan = self._thread_of(config).delta_histories(config, channels)
            return self._databases.run(plan)

    async def aget_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        async with in_turn(config):
            plan = self._thread_of(config).delta_histories(config, channels)
            return await self._databases.arun(plan)

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        plan = self._thread_of(config).find(config or {}, filter or {}, before, limit)
        with in_run(config):
            listing = self._databases.run(plan)
            while listing.unread:
                yield from self._databases.run(listing.next_page())

    async def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        plan = self._thread_of(config).find(config or {}, filter or {}, before, limit)
        with in_run(config):
            listing = await self._databases.arun(plan)
            while listing.unread:
                for found in await self._databases.arun(listing.next_page()):
                    yield found

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        with in_run(config):
            plan = self._thread_of(config).put(config, checkpoint, metadata, new_versions)
            return self._databases.run(plan)

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        with in_run(config):
            plan = self._thread_of(config).put(config, checkpoint, metadata, new_versions)
            return await self._databases.arun(plan)

    def put_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        with in_run(config):
            plan = self._thread_of(config).put_writes(config, writes, task_id, task_path)
            self._databases.run(plan)

    async def aput_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        with in_run(config):
            plan = self._thread_of(config).put_writes(config, writes, task_id, task_path)
            await self._databases.arun(plan)

    def delete_thread(self, thread_id: str) -> None:
        """Deletes the thread's whole database, so that its data also leaves the bucket."""
        self._databases.run(self._thread(thread_id).delete())

    async def adelete_thread(self, thread_id: str) -> None:
        await self._databases.arun(self._thread(thread_id).delete())

    def copy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        """Forks the thread's database. A target that is not empty is `Rejected`."""
        target = self._thread(target_thread_id)
        self._databases.run(self._thread(source_thread_id).copy_to(target))

    async def acopy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        target = self._thread(target_thread_id)
        await self._databases.arun(self._thread(source_thread_id).copy_to(target))

    def prune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        """`keep_latest` also keeps what a `DeltaChannel` is rebuilt from, but does not list it."""
        self._databases.run(self._prune(thread_ids, strategy))

    async def aprune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        await self._databases.arun(self._prune(thread_ids, strategy))

    def _prune(self, thread_ids: Sequence[str], strategy: str) -> Plan[None]:
        if strategy not in ("keep_latest", "delete"):
            raise ValueError(f"the strategy is keep_latest or delete, not {strategy!r}")
        for done, thread in enumerate(map(self._thread, thread_ids)):
            try:
                yield from (thread.delete() if strategy == "delete" else thread.keep_latest())
            except NotExecuted as error:
                if not done:
                    raise
                # `NotExecuted` would say that no thread has changed.
                message = f"only the first {done} of the threads were pruned: {error.message}"
                raise OutcomeUnknown(error.code, message) from error

    def _thread_of(self, config: RunnableConfig | None) -> Thread:
        thread_id = (config or {}).get("configurable", {}).get("thread_id")
        if thread_id is None:
            raise ValueError("the config needs a thread_id, since each thread is its own database")
        return self._thread(thread_id)

    def _thread(self, thread_id: object) -> Thread:
        return Thread(thread_id, self._databases, self.serde, self._hints, self._lease_s)


install_loops()
install_runner()
watch_updates()
watch_messages()
watch_timeouts()
watch_step_timeouts()
watch_tools()
watch_aborts()
watch_logs(RoostSaver)
