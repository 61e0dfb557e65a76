"""What a scheduler does while no one leads: it answers the roll call, and waits if it must."""

from __future__ import annotations

import asyncio
import secrets
import time
from math import inf

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler import roll_call
from slackwater.core.scheduler.ancestry import Ancestry
from slackwater.core.scheduler.roll_call import Answer, Standing
from slackwater.core.scheduler.succession import BEAT_SECONDS, GIVEN_UP, LEASE_SECONDS, Seen
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Peer
from slackwater.runtime import StartError
from slackwater.runtime.etcd import Etcd
from slackwater.runtime.standing import GIVING_UP, is_new_name, named

BLIND_SECONDS = 10.0  # without an answer from etcd, in which it could have been restored
FORMER_BEATS = 2 * LEASE_SECONDS / BEAT_SECONDS  # then the former name is alive, and this is a copy


class Candidacy:
    def __init__(self, settings: SchedulerSettings, peer: Peer, standing: Standing) -> None:
        self.standing = standing
        self.has_watched = False  # ever since it last heard from a leader whose heir it was
        self.looked_at = -inf
        self._name, self._folder_name = settings.cluster_name, settings.state_dir
        self._peer = peer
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
        self.looked_at, self._seen = time.monotonic(), seen

    def believes_mark(self, folder: Ancestry) -> bool:
        return self.has_watched and folder.acknowledged <= (self._seen.mark or Head())

    async def obstacle(self, etcd: Etcd, folder: Ancestry) -> str:
        """Answers the roll call. Says why this scheduler must wait, if it must."""
        mark = self._seen.mark
        gives_up = mark is None and is_new_name(self.standing, self._name)
        rivals = [] if gives_up else self.standing.rivals
        answers: list[Answer] = await asyncio.to_thread(etcd.answers)
        own = roll_call.answer(self._peer, folder, rivals, self._call, answers)
        if own not in answers:
            await asyncio.to_thread(etcd.answer, own)
        if ahead := roll_call.ahead(own, answers, mark):
            return f"no scheduler leads, and {named(ahead)} has work that this lacks. {GIVING_UP}"
        if absent := roll_call.absent(own, answers):
            return (
                f"no scheduler leads: waiting for {named(absent)}, which may have later work. "
                "Start it. If its folder is lost, start every other scheduler, and then that one "
                f"on an empty folder. {GIVING_UP}"
            )
        return ""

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
