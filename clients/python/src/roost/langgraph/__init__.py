"""A checkpointer for LangGraph."""

from .._versions import require_tested

# Before the imports that an untested release could break with a less helpful error.
require_tested("langgraph")

from ._saver import RoostSaver  # noqa: E402
from ._turn import Status  # noqa: E402

__all__ = ["RoostSaver", "Status"]
