"""Which versions can work together, and how a refusal names them."""

from __future__ import annotations

_RELEASES = {1: "0.1", 2: "0.2", 3: "0.3", 4: "0.4", 5: "0.5"}  # by protocol; add one as it changes


def release_of(protocol: int) -> str:
    name = f"Slackwater {_RELEASES[protocol]}" if protocol in _RELEASES else "a later Slackwater"
    return f"{name} (protocol {protocol})"


def python_mismatch(who: str, theirs: dict[str, str], scheduler: dict[str, str]) -> str:
    """Why a process can't share tasks with a cluster, or "" if it can.

    Functions travel as bytecode, which another minor version of Python misreads.
    """
    one, other = theirs.get("python"), scheduler.get("python")
    if not one or not other or one.split(".")[:2] == other.split(".")[:2]:
        return ""
    return (
        f"{who} runs Python {one} and the scheduler runs {other}: "
        "tasks can't pass between minor versions, so use the same one"
    )
