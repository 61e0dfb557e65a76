"""A state folder's place among the schedulers of its cluster."""

from __future__ import annotations

import os
import secrets
from pathlib import Path

from msgspec import msgpack

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.leadership.ancestry import ACKNOWLEDGED, Ancestry, replacing
from slackwater.core.scheduler.leadership.election import GIVING_UP, named
from slackwater.core.scheduler.leadership.roll_call import Standing
from slackwater.core.scheduler.leadership.succession import Term
from slackwater.core.state.stored import Row, Shelf
from slackwater.protocol.standby import Peer
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state.journal import OWN_SHELF, Journal


def this_peer(settings: SchedulerSettings, address: str) -> Peer:
    folder = Path(settings.state_dir).expanduser().absolute()
    return Peer(address, f"{os.uname().nodename}:{ascii(str(folder))[1:-1]}")


def standing_of(journal: Journal) -> Standing:
    found = [msgpack.decode(blob, type=Standing) for _, _, blob in journal.load(OWN_SHELF)]
    return found[-1] if found else Standing()


def noting(standing: Standing) -> list[Row]:
    return [(OWN_SHELF, 0, None), (OWN_SHELF, 0, msgpack.encode(standing))]


def is_new_name(standing: Standing, name: str) -> bool:
    """Whether it gives the folder's rivals up. The default doesn't: it may have been left out."""
    return name not in (standing.cluster_name, SchedulerSettings().cluster_name)


def begin_alone(settings: SchedulerSettings, journal: Journal) -> None:
    """Without etcd, a folder that had it starts a term of its own, which its standbys lack."""
    folder, standing = Ancestry.of(journal.load(Shelf.HEAD)), standing_of(journal)
    if standing.rivals and not is_new_name(standing, settings.cluster_name):
        raise StartError(
            f"the state folder {settings.state_dir} is one of several, and "
            f"{named(standing.rivals)} may have later work. Start it with --etcd or --standbys, "
            f"as before. {GIVING_UP}"
        )
    if folder.head.cluster:
        term = Term(folder, secrets.randbits(63), folder.head.cluster, 0.0)
        rows = term.with_head(1, []) + replacing(ACKNOWLEDGED, term.head(1))
        journal.write(rows + noting(Standing(settings.cluster_name)), lambda: None)
