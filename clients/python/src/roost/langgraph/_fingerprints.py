"""Digests that are equal for a `Command` or a call and its repeat, in any process. No I/O."""

import contextlib
import dataclasses
import datetime
import decimal
import enum
import functools
import hashlib
import ipaddress
import re
import secrets
import uuid
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import PurePath
from typing import Any, get_args, get_origin

import ormsgpack
from langchain_core.messages import BaseMessage
from langchain_core.runnables import Runnable
from langgraph._internal._constants import CONFIG_KEY_TASK_ID
from langgraph.channels.binop import _get_overwrite
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.prebuilt import ToolRuntime
from langgraph.runtime import Runtime
from pydantic import AnyUrl, BaseModel

# LangChain gives one to each message that is made without an id, so a repeat may have another.
_GENERATED_ID = re.compile(rb"lc_[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
# How the serializer begins each. The order of their members differs between processes.
_SETS = [["builtins", "set"], ["builtins", "frozenset"]]
# The fields of a message that differ each time that it is made. Its tool calls count by their data.
_INCIDENTAL = ("id", "response_metadata", "usage_metadata", "tool_calls")
_SCALARS = (
    str,
    bytes,
    bytearray,
    datetime.date,
    datetime.time,
    datetime.timedelta,
    datetime.tzinfo,
    complex,
    range,
    re.Pattern,
    ipaddress.IPv4Address,
    ipaddress.IPv6Address,
    ipaddress.IPv4Network,
    ipaddress.IPv6Network,
    AnyUrl,
    decimal.Decimal,
    uuid.UUID,
    PurePath,
)


def fingerprint(value: Any, counts: Callable[[str], bool] = lambda _: False) -> str:
    """Equal for equal data. The saver's own serializer will not do, since it may encrypt.

    It leaves out each generated id of a message, unless `counts` is true of that id.
    """
    kind, data = _serialized(value)
    if kind == "msgpack" and any(ormsgpack.packb(it)[1:] in data for it in _SETS):
        data = _with_sets_sorted(data)
    return _digest(_GENERATED_ID.sub(lambda it: it[0] if counts(it[0].decode()) else b"", data))


def is_same(one: Any, other: Any) -> bool:
    """Equal sets can be serialized differently, and some types have no usable `==`."""
    with contextlib.suppress(Exception):
        if one is other or one == other:
            return True
    return fingerprint(one) == fingerprint(other)


def gist(
    arguments: Any,
    state: object = None,
    unsaved: Mapping[str, object] | None = None,
    note_object: Callable[[object], None] = lambda _: None,
    *,
    note_name: Callable[[str], object] = lambda _: None,
    rank_of: Callable[[str | None], object] = lambda _: 0,
    has_error_fields: bool = False,
) -> str:
    """A digest of the data in a call's arguments, which being saved and loaded does not change.

    It leaves out messages' ids, a node's config, and `unsaved` fields with those very values. It
    has only a name for `state` and for its collections, which a `Command` may since update. Of what
    is not data, such as a client, it has only the class, and gives the rest to `note_object`.

    Each name that it uses goes to `note_name`, and that of `state` is empty. A message's rank
    stands for its id. Only with `has_error_fields` do an error's own fields count, and such a
    digest does change when the error is saved and loaded.
    """
    names = {id(it): str(name) for name, it in [*fields_of(state).items(), ("", state)]}

    def is_unsaved(key: Any, value: object) -> bool:
        own = (unsaved or {}).get(key, is_unsaved)
        return own is value or (type(own) is type(value) is int and own == value)

    def data(it: Any, around: tuple[int, ...], is_loose: bool = False) -> object:
        """A model's field is loose if its type names no class, so that records load as dicts."""
        kind = type(it).__name__
        if isinstance(it, enum.Enum):
            return kind, data(it.value, around)
        if it is None or isinstance(it, int | float):
            return (str(it),)
        if isinstance(it, _SCALARS):
            return str(bytes(it) if isinstance(it, bytearray) else it)
        if isinstance(it, BaseException):
            details = _own_fields(it) if has_error_fields else []
            return (repr(it), details) if details else repr(it)
        if id(it) in names:
            note_name(names[id(it)])
        if id(it) in names or id(it) in around:
            return names.get(id(it)), around.count(id(it)) and around.index(id(it))
        if _is_nodes_own(it):
            return None
        around = (*around, id(it))

        def record(own: Mapping[Any, Any], loose: Collection[str] = ()) -> object:
            keys = (key for key in sorted(own, key=str) if not is_unsaved(key, own[key]))
            return (), [
                (str(key), data(own[key], around, is_loose or key in loose)) for key in keys
            ]

        if isinstance(it, BaseMessage) and it.type != "remove":
            calls = [[each["name"], each["args"]] for each in getattr(it, "tool_calls", ())]
            own = {key: each for key, each in it if key not in _INCIDENTAL}
            parts = data([own, calls], around, True)
            return (kind, parts, rank) if (rank := rank_of(it.id)) else (kind, parts)
        if isinstance(it, Mapping):
            return record(it)
        if isinstance(it, set | frozenset):
            return sorted(repr(data(each, around, is_loose)) for each in it)
        if isinstance(it, list | tuple | deque):
            items = [data(each, around, is_loose) for each in it]
            return (kind, items) if hasattr(it, "_fields") and not is_loose else items
        if not isinstance(it, Runnable):
            if isinstance(it, BaseModel):
                declared = type(it).model_fields.items()
                typed = {key for key, each in declared if _names_a_class(each.annotation)}
                parts = record(dict(it), dict(it).keys() - typed)
                return parts if is_loose else (kind, parts)
            if dataclasses.is_dataclass(it):
                own = {each.name: getattr(it, each.name, None) for each in dataclasses.fields(it)}
                return record(own) if is_loose else (kind, record(own))
            # Whatever else can be saved is data too, such as an array or a secret.
            with contextlib.suppress(Exception):
                return kind, _digest(JsonPlusSerializer().dumps_typed(it)[1])
        note_object(it)
        return kind, None

    return _digest(ascii(data(arguments, ())).encode())


def fields_of(state: object) -> dict[Any, Any]:
    """A state that has no fields, such as a list, is its own only one."""
    return state if isinstance(state, dict) else getattr(state, "__dict__", {"": state})


def _own_fields(error: BaseException) -> list[tuple[str, Any]]:
    """None if it holds more than plain values: with a response comes the id of its request."""
    own = sorted(it for it in vars(error).items() if not it[0].startswith("__"))
    is_plain = all(it is None or isinstance(it, str | int | float) for _, it in own)
    return own if is_plain else []


def _names_a_class(annotation: Any) -> bool:
    """False only of `Any`, and of what is built from that and Python's own types."""
    kind = get_origin(annotation) or annotation
    module = getattr(kind, "__module__", "builtins").partition(".")[0]
    is_own = module in ("builtins", "collections", "types", "typing")
    return not is_own or any(map(_names_a_class, get_args(annotation)))


def _is_nodes_own(it: object) -> bool:
    """Whether it is a node's config or runtime, which differ in each run."""
    configurable = it.get("configurable") if isinstance(it, Mapping) else None
    is_config = isinstance(configurable, Mapping) and CONFIG_KEY_TASK_ID in configurable
    return is_config or isinstance(it, Runtime | ToolRuntime)


def _serialized(value: Any) -> tuple[str, bytes]:
    try:
        return JsonPlusSerializer(pickle_fallback=True).dumps_typed([value])
    except Exception:
        return "unknown", secrets.token_bytes(16)


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:32]


def named_messages(known: Iterable[Any], written: Iterable[Any]) -> set[str | None]:
    """The ids of the messages in `known`, but for those that `written` only sends once more."""
    gists = {it.id: (it.type, it.content) for it in _messages(written)}
    return {it.id for it in _messages(known) if gists.get(it.id) != (it.type, it.content)}


def _messages(values: Iterable[Any]) -> Iterator[BaseMessage]:
    for value in values:
        is_overwrite, inner = _get_overwrite(value)
        items = inner if is_overwrite else value
        for item in items if isinstance(items, list | tuple) else [items]:
            if isinstance(item, BaseMessage):
                yield item


def _with_sets_sorted(data: bytes, is_object: bool = False) -> bytes:
    def sort_object(code: int, packed: bytes) -> ormsgpack.Ext:
        return ormsgpack.Ext(code, _with_sets_sorted(packed, is_object=True))

    pack = functools.partial(ormsgpack.packb, option=ormsgpack.OPT_NON_STR_KEYS)
    try:
        value = ormsgpack.unpackb(data, ext_hook=sort_object, option=ormsgpack.OPT_NON_STR_KEYS)
        if is_object and isinstance(value, list) and value[:2] in _SETS:
            value[2].sort(key=pack)
        return pack(value)
    except (TypeError, ValueError):
        return data
