"""Keeps an old state folder from reviving a token that was ended later. See journal/tokens.md.

Only what the folder does not hold can tell: a note on this machine, the workers, or an operator.
"""

from __future__ import annotations

import asyncio
import logging
import random
from collections.abc import Collection
from pathlib import Path

from msgspec import Struct, json

from slackwater.core.state.keys import Keys, digest_of
from slackwater.net.links import Purpose, WrongToken, connect
from slackwater.net.tokens import (
    TOKEN_VARIABLE,
    given_token,
    new_token,
    read_secret,
    token_folder,
    write_secret,
)
from slackwater.protocol.tokens import derived
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.failover.candidacy import ASKING_SECONDS, WORKERS_ASKED

log = logging.getLogger(__name__)


class _Note(Struct):
    present: str = ""
    ended: set[str] = set()  # digests


def _path(keys: Keys, state_dir: str) -> Path:
    """Clusters may share a token, but only copies share this key. Those have other folders."""
    folder = bytes(Path(state_dir).expanduser().resolve())
    return token_folder() / f"{derived(keys.stored.users_key, b'ended in ' + folder)[:32]}.ended"


def _read(path: Path) -> _Note:
    return json.decode(read_secret(path) or "{}", type=_Note)


def note_ended(keys: Keys, state_dir: str) -> None:
    """After a change of the token."""
    if keys.stored.ended:
        path = _path(keys, state_dir)
        note = _Note(keys.tokens[0], {*_read(path).ended, *keys.stored.ended})
        try:
            write_secret(path, json.encode(note).decode())
        except OSError as error:
            log.warning("can't note that the former token has ended, for a restore: %s", error)


async def give_token(
    keys: Keys, token: str, state_dir: str, is_restored: bool, workers: Collection[str]
) -> None:
    """Gives them that token, or its successor. A backup's must be shown to be current.

    `workers` has the addresses of those that the folder knows.
    """
    is_chosen = bool(given_token())
    keys.give(token, is_chosen)
    note = _read(_path(keys, state_dir))
    is_inherited = digest_of(keys.tokens[0]) in keys.digests()
    if has_ended := digest_of(keys.tokens[0]) in note.ended:
        log.warning("this scheduler's token has been changed, so it takes the present one")
        keys.give(note.present)
    if not (is_restored and (is_inherited or has_ended)):
        return
    asked = random.sample(list(workers), min(len(workers), WORKERS_ASKED))
    answers = await asyncio.gather(*(_accepts(each, keys) for each in asked))
    refusals, acceptances = answers.count(False), answers.count(True)
    if refusals and refusals >= acceptances:  # a worker that was cut off may have missed a change
        raise StartError(
            f"the restored backup's token is refused by {refusals} of its workers, so it has been "
            f"changed since. Start this scheduler with the present one in {TOKEN_VARIABLE}, or "
            "with a new one if that is lost"
        )
    if not (acceptances or is_chosen or note.present in keys.tokens):
        log.warning(
            "the restored backup's token may have been changed since, and none of its workers is "
            "left to say. So this scheduler has made a new one, in its state folder's file "
            "`token`. To keep the present one instead, start it again with that in %s",
            TOKEN_VARIABLE,
        )
        keys.give(new_token(), is_chosen=False)


async def _accepts(worker: str, keys: Keys) -> bool | None:
    """None if it does not answer."""
    try:
        async with asyncio.timeout(ASKING_SECONDS):
            (await connect(worker, keys.workers, Purpose.SCHEDULERS)).close()
    except WrongToken:
        return False
    except (OSError, ValueError):  # formats before 4 have only its name
        return None
    return True
