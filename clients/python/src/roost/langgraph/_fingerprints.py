"""Digests that are equal for a `Command` and its repeat, in any process. No I/O."""

import functools
import hashlib
import re
import secrets
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import ormsgpack
from langchain_core.messages import BaseMessage
from langgraph.channels.binop import _get_overwrite
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer

# LangChain gives one to each message that is made without an id, so a repeat may have another.
_GENERATED_ID = re.compile(rb"lc_[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
# How the serializer begins each. The order of their members differs between processes.
_SETS = [["builtins", "set"], ["builtins", "frozenset"]]


def fingerprint(value: Any, counts: Callable[[str], bool] = lambda _: False) -> str:
    """Equal for equal data. The saver's own serializer will not do, since it may encrypt.

    It leaves out each generated id of a message, unless `counts` is true of that id.
    """
    kind, data = _serialized(value)
    if kind == "msgpack" and any(ormsgpack.packb(it)[1:] in data for it in _SETS):
        data = _with_sets_sorted(data)
    return _digest(_GENERATED_ID.sub(lambda it: it[0] if counts(it[0].decode()) else b"", data))


def first_fingerprint(value: Any) -> str:
    """As an earlier release made it, which sorted no set and left out every generated id."""
    return _digest(_GENERATED_ID.sub(b"", _serialized(value)[1]))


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
