"""A session for the OpenAI Agents SDK."""

from .._versions import require_tested

# Before the imports that an untested release could break with a less helpful error.
require_tested("openai-agents")

from ._session import RoostSession  # noqa: E402

__all__ = ["RoostSession"]
