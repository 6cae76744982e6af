"""A session for the OpenAI Agents SDK."""

from ._sdk import require_known_parts

# Before the imports that another release could break with a less helpful error.
require_known_parts()

from ._session import RoostSession  # noqa: E402

__all__ = ["RoostSession"]
