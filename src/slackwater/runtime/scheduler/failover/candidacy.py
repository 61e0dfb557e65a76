"""What a scheduler does while no one leads: it answers the roll call, and waits if it must."""

from __future__ import annotations

import asyncio
import contextlib
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from math import inf
from pathlib import Path

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.leadership import election, roll_call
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
from slackwater.protocol.backups import RESTORED_FILE
from slackwater.protocol.standby import Hearsay, Peer
from slackwater.protocol.tokens import Token
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.failover.etcd import Etcd
from slackwater.runtime.scheduler.failover.standing import is_new_name, this_peer
from slackwater.runtime.scheduler.failover.tethers import BLIND_SECONDS, Tethers
from slackwater.runtime.scheduler.state.journal import JOURNAL_FILE

FORMER_BEATS = 2 * LEASE_SECONDS / BEAT_SECONDS  # then the former name is alive, and this is a copy
WORKERS_ASKED, ASKING_SECONDS = 32, 3.0
_HEARSAY = Decoder(Hearsay)


@contextlib.contextmanager
def opening(settings: SchedulerSettings, address: str) -> Iterator[None]:
    """Around the reading of a folder, which may be long. No other founds a cluster meanwhile."""
    answer = Answer(this_peer(settings, address), Ancestry(), [], 0, [], is_opening=True)
    opened = threading.Event()

    def announce(etcd: Etcd) -> None:
        with contextlib.closing(etcd):
            while not opened.is_set():
                with contextlib.suppress(OSError):
                    return etcd.answer(answer)
                opened.wait(BEAT_SECONDS)

    if settings.etcd and Path(settings.state_dir, JOURNAL_FILE).expanduser().exists():
        etcd = Etcd(settings.etcd, settings.cluster_name)
        threading.Thread(target=announce, args=[etcd], name="etcd", daemon=True).start()
    try:
        yield
    finally:
        opened.set()


class Candidacy:
    """Gathers the snapshot from which `election.decide` says whether this one may lead."""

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
        self.current_at = -inf  # when it last had every write of a leader whose heir it was
        self.looked_at = -inf
        self.seen = Seen("", None)
        self.doubt = ""  # why it waits for an operator, while that is all that it waits for
        self._settings = settings
        self._name, self._folder_name = settings.cluster_name, settings.state_dir
        self._peer, self._token, self._workers = peer, token, workers
        self._watched_since = inf  # etcd, without a sign that it has gone back
        self._asking: asyncio.Task[None] | None = None
        # During this call: what workers have said, and whom an operator has answered for.
        self._hearsay: list[Hearsay] | None = None
        self._doubted = self._excused = frozenset[Peer]()
        self._call = self._former_beats = 0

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
        if was_blind or (seen.mark or Head()) < (self.seen.mark or Head()):
            self._watched_since = time.monotonic()
        if was_blind or seen != self.seen:
            self._call, self._former_beats = secrets.randbits(63), 0
            if self._asking is not None:
                self._asking.cancel()
            self._asking = self._hearsay = None
            self._doubted = self._excused = frozenset()
        self.looked_at, self.seen, self.doubt = time.monotonic(), seen, ""

    def go_on(self) -> None:
        """An operator says that nobody went on from the folders that are in doubt now."""
        self._excused |= self._doubted

    async def believes_mark(self, etcd: Etcd, folder: Ancestry, tethers: Tethers) -> bool:
        """Whether etcd can't have gone back since this one had all, so it needs no roll call."""
        mark = self.seen.mark or Head()
        if not (folder.acknowledged <= mark and self._watched_since <= self.current_at):
            return False
        # A member that has gone back can outvote the only other one that had the latest mark.
        witnesses = await tethers.unbroken_since(self.current_at)
        return bool(witnesses) and not await asyncio.to_thread(etcd.have_passed, witnesses, mark)

    async def obstacle(self, etcd: Etcd, folder: Ancestry, has_data: bool) -> str:
        """Answers the roll call. Says why this scheduler must wait, if it must."""
        settings, standing = self._settings, self.standing
        former_mark, former_members = None, list[str]()
        if self._is_renamed and self.seen.mark is None:
            former = standing.cluster_name
            former_mark, former_members = await asyncio.to_thread(etcd.record_of, former)
        # After the marks were read. A silent member takes a second, so only once there is doubt.
        has_run = self._hearsay is not None and bool(standing.etcd_starts)
        has_run = has_run and await asyncio.to_thread(etcd.has_run_since, standing.etcd_starts)
        answers = await asyncio.to_thread(etcd.answers)
        own = roll_call.answer(self._peer, folder, standing.rivals, self._call, answers)
        is_restored = Path(settings.state_dir, RESTORED_FILE).expanduser().exists()
        verdict = election.decide(
            election.Snapshot(
                replace(own, has_data=has_data, is_restored=is_restored),
                standing,
                answers,
                self.seen.mark,
                is_new_name(standing, self._name),
                former_mark,
                former_members,
                self._hearsay,
                self._excused,
                settings.give_up,
                settings.former_schedulers,
                has_run,
            )
        )
        if verdict.wants_workers and (self._asking is None or self._asking.done()):
            self._asking = asyncio.create_task(self._ask_workers())
        self._doubted, self.doubt = verdict.doubted, verdict.obstacle if verdict.doubted else ""
        if verdict.own not in answers:
            await asyncio.to_thread(etcd.answer, verdict.own)
        return verdict.obstacle

    async def _ask_workers(self) -> None:
        """A lost folder can't name the standbys that had joined it, but a worker was told."""

        async def ask(worker: str) -> Hearsay:
            with contextlib.suppress(OSError, ValueError):  # formats before 4 have only its name
                async with asyncio.timeout(ASKING_SECONDS):
                    channel = await connect(worker, self._token, Purpose.SCHEDULERS)
                    with contextlib.closing(channel):
                        return await channel.receive(_HEARSAY)
            return Hearsay()

        workers = self._workers()
        asked = random.sample(workers, min(len(workers), WORKERS_ASKED))
        told = await asyncio.gather(*map(ask, asked))
        earlier = self._hearsay or []
        self._hearsay = earlier + [each for each in told if each.latest and each not in earlier]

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
