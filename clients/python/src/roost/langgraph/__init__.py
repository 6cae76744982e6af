"""A checkpointer for LangGraph."""

from ._saver import RoostSaver

__all__ = ["RoostSaver"]
