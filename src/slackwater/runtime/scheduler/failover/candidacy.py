"""What a scheduler does while no one leads: it answers the roll call, and waits if it must."""

from __future__ import annotations

import asyncio
import contextlib
import random
import secrets
import time
from collections.abc import Callable
from math import inf

from msgspec.msgpack import Decoder

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.leadership import roll_call
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.roll_call import Answer, Standing
from slackwater.core.scheduler.leadership.succession import (
    BEAT_SECONDS,
    GIVEN_UP,
    LEASE_SECONDS,
    Seen,
)
from slackwater.core.state.stored import Head
from slackwater.net.links import Purpose, connect
from slackwater.protocol.standby import Peer
from slackwater.protocol.tokens import Token
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.failover.etcd import Etcd
from slackwater.runtime.scheduler.failover.standing import GIVING_UP, is_new_name, named

BLIND_SECONDS = 10.0  # without an answer from etcd, in which it could have been restored
FORMER_BEATS = 2 * LEASE_SECONDS / BEAT_SECONDS  # then the former name is alive, and this is a copy
WORKERS_ASKED, ASKING_SECONDS = 32, 3.0
_ADDRESSES = Decoder(list[str])


class Candidacy:
    def __init__(
        self,
        settings: SchedulerSettings,
        peer: Peer,
        standing: Standing,
        token: Token,
        workers: Callable[[], list[str]],
    ) -> None:
        """`workers` gives the addresses of those that the folder knows."""
        self.standing = standing
        self.has_watched = False  # ever since it last heard from a leader whose heir it was
        self.looked_at = -inf
        self.doubt = ""  # why it waits for an operator, while that is all that it waits for
        self._name, self._folder_name = settings.cluster_name, settings.state_dir
        self._peer, self._token, self._workers = peer, token, workers
        self._most_given_up = settings.give_up
        self._former_schedulers = settings.former_schedulers
        self._hearsay: asyncio.Task[None] | None = None
        # During this call: whom workers have named, and whom an operator has answered for.
        self._named: set[str] | None = None
        self._doubted: set[Peer] = set()
        self._excused: set[Peer] = set()
        self._call = self._former_beats = 0
        self._seen = Seen("", None)

    @property
    def _is_renamed(self) -> bool:
        return self.standing.cluster_name not in ("", self._name)

    def saw(self, seen: Seen) -> None:
        if seen.mark and seen.mark.epoch == GIVEN_UP:
            noted = f", which is {self.standing.cluster_name!r} there" if self._is_renamed else ""
            raise StartError(
                f"the cluster {self._name!r} has gone on under another cluster_name, perhaps "
                f"without some of the work in {self._folder_name}. Give it that name too{noted}"
            )
        was_blind = time.monotonic() - self.looked_at > BLIND_SECONDS
        if was_blind or (seen.mark or Head()) < (self._seen.mark or Head()):
            self.has_watched = False
        if was_blind or seen != self._seen:
            self._call, self._former_beats = secrets.randbits(63), 0
            if self._hearsay is not None:
                self._hearsay.cancel()
            self._hearsay, self._named, self._doubted, self._excused = None, None, set(), set()
        self.looked_at, self._seen, self.doubt = time.monotonic(), seen, ""

    def go_on(self) -> None:
        """An operator says that nobody went on from the folders that are in doubt now."""
        self._excused |= self._doubted

    def believes_mark(self, folder: Ancestry) -> bool:
        return self.has_watched and folder.acknowledged <= (self._seen.mark or Head())

    async def obstacle(self, etcd: Etcd, folder: Ancestry) -> str:
        """Answers the roll call. Says why this scheduler must wait, if it must."""
        mark = self._seen.mark
        gives_up = mark is None and is_new_name(self.standing, self._name)
        answers: list[Answer] = await asyncio.to_thread(etcd.answers)
        told = self._named  # once, as workers may answer while this waits for etcd
        rivals = self.standing.rivals + self._named_by_workers()
        own = roll_call.answer(self._peer, folder, rivals, self._call, answers)
        forgetful = roll_call.forgetful(own, answers, self.standing.leader)
        needs_workers = bool(forgetful or (rivals and gives_up)) and not told
        if needs_workers and (self._hearsay is None or self._hearsay.done()):
            # In the background, or an empty folder would miss this one's answer and lead.
            self._hearsay = asyncio.create_task(self._ask_workers())
        if own not in answers:
            await asyncio.to_thread(etcd.answer, own)
        if ahead := roll_call.ahead(own, answers, mark):
            return f"no scheduler leads, and {named(ahead)} has work that this lacks. {GIVING_UP}"
        is_from_03 = folder.head.cluster and not self.standing.cluster_name
        if is_from_03 and (mark is None or self._former_schedulers):
            return self._unnamed_rivals(roll_call.count_folders(own, answers))
        if needs_workers and told is None:
            return "asking workers which schedulers there have been"
        absent = roll_call.absent(own, answers)
        if gives_up and len({each.address for each in absent}) <= self._most_given_up:
            return ""
        if absent and gives_up:
            return (
                f"no scheduler leads: waiting for {named(absent)}, which may have later work. "
                "Start those that are left under this name too. To go on without them all, start "
                f"this one with --give-up {len(absent)}"
            )
        if absent:
            return (
                f"no scheduler leads: waiting for {named(absent)}, which may have later work. "
                "Start it. If its folder is lost, start every other scheduler, and then that one "
                f"on an empty folder. {GIVING_UP}"
            )
        self._doubted = set() if told else set(forgetful)
        if self._doubted - self._excused:
            self.doubt = (
                f"no scheduler leads: the folder of {named(forgetful)} is empty or has gone back, "
                "and no worker has kept running, so nothing says whether a scheduler that joined "
                "it has later work. Start every scheduler that still has its folder. If none leads "
                f"then, go on from this one with: slackwater lead {self._peer.address}"
            )
        return self.doubt

    def _unnamed_rivals(self, answered: int) -> str:
        """A folder from 0.3 names none, and this etcd may not know of its latest work."""
        if not self._former_schedulers:
            return (
                f"no scheduler leads: {self._folder_name} is from 0.3 or earlier, and this etcd "
                "can't tell whether it has the latest work. Use the former etcd and cluster_name, "
                "or start all N schedulers that are left with --former-schedulers N"
            )
        if (lacking := self._former_schedulers - answered) > 0:
            return f"no scheduler leads: waiting for {lacking} more, which may have later work"
        return ""

    def _named_by_workers(self) -> list[Peer]:
        known = {self._peer.address, self.standing.address}
        known.update(each.address for each in self.standing.rivals)
        said = sorted((self._named or set()) - known)
        return [Peer(each, f"a worker names {each}") for each in said]

    async def _ask_workers(self) -> None:
        """A lost folder can't name the standbys that had joined it, but a worker was told."""

        async def ask(worker: str) -> list[str]:
            with contextlib.suppress(OSError, ValueError):  # formats before 4 have only its name
                async with asyncio.timeout(ASKING_SECONDS):
                    channel = await connect(worker, self._token, Purpose.SCHEDULERS)
                    with contextlib.closing(channel):
                        return await channel.receive(_ADDRESSES)
            return []

        workers = self._workers()
        asked = random.sample(workers, min(len(workers), WORKERS_ASKED))
        self._named = {each for told in await asyncio.gather(*map(ask, asked)) for each in told}

    async def end_former_name(self, etcd: Etcd, folder: Ancestry) -> bool:
        """So that the schedulers that were given up don't lead again, beside this one.

        False if it must be tried again at the next beat, since the roll call can't wait.
        """
        former = self.standing.cluster_name
        if not self._is_renamed or self._former_beats >= FORMER_BEATS:
            return True
        if await asyncio.to_thread(etcd.give_up, former, folder.head.cluster):
            return True
        self._former_beats += 1
        return False
