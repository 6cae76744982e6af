"""Checks that the installed Agents SDK still has the private parts that the session relies on.

The SDK finds most of the session's hooks by name, and takes an unsafe way if one is missing.
So a release that renamed one would turn a guard off with no error. Any other release is accepted.
"""

import importlib.metadata
import importlib.util
from collections.abc import Iterator
from importlib.abc import InspectLoader
from types import CodeType
from typing import cast

# The names that the code of each module must use.
RELIED_ON = {
    "agents.memory.session": [
        "_CompactionSnapshot",
        "_call_session_method",
        "_get_session_wrapper",
        "_take_history_window",
        "_windowed_get_items",
        "await_session_mutation",
    ],
    "agents.memory.openai_responses_compaction_session": [
        "_atomic_replace_items",
        "_compaction_window",
        "_defer_compaction",
        "_get_compaction_snapshot",
        "_read_compaction_items",
        "_replace_underlying_session_items",
        "_resolve_compaction_mode_for_response",
        "_response_id",
        "_run_compaction_locked",
        "_session_compaction_is_automatic",
        "_session_compaction_model_exchange",
        "read_items",
        "use_default_limit",
    ],
    "agents.extensions.memory.encrypt_session": [
        "_get_compaction_snapshot",
        "_is_encrypted_envelope",
        "_pop_item_with_validation",
        "_read_compaction_items",
        "_token_bytes",
        "_unwrap",
        "_validatable_pop",
        "__enc__",
    ],
}


def require_known_parts() -> None:
    version = importlib.metadata.version("openai-agents")
    for module, names in RELIED_ON.items():
        # The code is not run, since that of encryption needs a package that may be absent.
        spec = importlib.util.find_spec(module)
        code = cast(InspectLoader, spec.loader).get_code(module) if spec else None
        if missing := sorted(set(names) - set(_names_in(code))):
            raise ImportError(
                f"roost-client could lose turns under openai-agents {version}, whose {module} "
                f"lacks {', '.join(missing)}; install 0.32.0, or a newer roost-client"
            )


def _names_in(part: object) -> Iterator[str]:
    if isinstance(part, str):
        yield part
    elif isinstance(part, CodeType):
        for inner in (*part.co_names, *part.co_varnames, *part.co_consts):
            yield from _names_in(inner)
