"""Which versions can work together, and how a refusal names them."""

from __future__ import annotations

# By protocol; add one as it changes.
_RELEASES = {
    1: "0.1",
    2: "0.2",
    3: "0.3",
    4: "0.4",
    5: "0.5 preview",
    6: "0.5",
    7: "0.6 preview",
    8: "0.6",
}


def release_of(protocol: int) -> str:
    name = f"Slackwater {_RELEASES[protocol]}" if protocol in _RELEASES else "a later Slackwater"
    return f"{name} (protocol {protocol})"
