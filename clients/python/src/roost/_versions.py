"""The releases of LangGraph that its connector has been tested with.

The connector relies on private parts of the framework. Any release may change those, and so turn
a guard off without an error. To allow another release, run this package's tests against it, then
add it here and to the extra in pyproject.toml.
"""

import importlib.metadata

TESTED = {
    "langgraph": ("1.3.1", "1.3.2", "1.3.3", "1.3.4", "1.3.5", "1.3.6", "1.3.7"),
}


def require_tested(package: str) -> None:
    installed, tested = importlib.metadata.version(package), TESTED[package]
    if installed not in tested:
        raise ImportError(
            f"roost-client has not been tested with {package} {installed}, and could lose saves "
            f"under it; install {package}=={tested[-1]}, or a newer roost-client"
        )
