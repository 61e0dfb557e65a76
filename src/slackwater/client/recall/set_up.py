"""What a client has given its tasks by `run`, which the scheduler does not remember."""

from __future__ import annotations

import os
from typing import Any
from weakref import WeakKeyDictionary

from slackwater.client.recall.modules import Modules
from slackwater.client.recall.values import Seen, look_at
from slackwater.client.session.state import Session
from slackwater.system.versions import digest_of

_runs = WeakKeyDictionary[Session, tuple[int, dict[bytes, Seen]]]()


def note_run(session: Session, call: Any) -> None:
    seen = look_at(call, Modules())
    digest, known = _runs.get(session, (0, {}))
    own = os.urandom(8) if seen.is_nameless else seen.digest
    _runs[session] = digest_of(digest, own, seen.code), known | {seen.digest: seen}


def set_up_of(session: Session, of_plugins: list[str], modules: Modules) -> tuple[int, list[Seen]]:
    """A digest of its calls in their order, and the parts of those and of the plugins."""
    digest, known = _runs.get(session, (0, {}))
    parts = [Seen() for _ in of_plugins]
    for seen, text in zip(parts, of_plugins, strict=True):
        seen.add_strings([text], modules, are_data=False)
    return digest, [*known.values(), *parts]
