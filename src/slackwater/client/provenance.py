"""Keeps a client's pickles from another client, or a scheduler, that might misread them."""

from __future__ import annotations

import re
import warnings

from slackwater.client.connection import Connection, VersionMismatchWarning
from slackwater.client.errors import EnvironmentMismatch
from slackwater.protocol.environments import (
    LIBRARIES,
    difference,
    differing,
    environment_of,
    is_upgrade,
    parts,
    text_of,
)


def made_with(libraries: list[str], client: Connection) -> str:
    """Their versions here or, for those that it lacks or ignores, on its workers."""
    if not libraries:
        return ""
    workers = environment_of(next(iter(client.link.welcome.versions[1:]), {}))
    known = {**parts(workers), **parts(client.link.environment)}
    return text_of({each: known[each] for each in libraries if each in known})


def check_made_with(theirs: str, client: Connection) -> None:
    """What was shared before the workers were upgraded is let through, with a warning."""
    own = parts(client.link.environment)
    ours = text_of({each: own[each] for each in parts(theirs) if each in own})
    if not differing(ours, theirs):
        return
    text = f"this was made with {difference(ours, theirs)}"
    if is_upgrade(theirs, ours):
        present = [each for each in client.ask("status")["environments"] if each["workers"]]
        if all(differing(theirs, text_of(each["versions"])) for each in present):
            return warnings.warn(f"{text}, so it may not load", VersionMismatchWarning, 2)
    raise EnvironmentMismatch(
        f"{text}, and pickles may not pass between those. Share it as Parquet or Zarr, or try it "
        "anyway with get_dataset(allow_unlike=True) or Client(ignore_versions=[...])"
    )


def check_scheduler_can_load(pickled: bytes, client: Connection) -> None:
    """Only the libraries that it names count, and Python only if it has code."""
    signs = {each: each for each in LIBRARIES} | {"python": "CodeType"}
    own = parts(client.link.environment)
    named = (
        each
        for each, sign in signs.items()
        if re.search(rb"\x8c.%b[.\x94]" % sign.encode(), pickled, re.DOTALL)  # a short string
    )
    ours = text_of({each: own[each] for each in named if each in own})
    if text := difference(ours, environment_of(client.link.welcome.versions[0])):
        raise EnvironmentMismatch(
            f"this call would run beside the scheduler, which has {text}. "
            "Submit it as a task, or use a scheduler from this client's environment"
        )
