"""Grants the leases under which workers' tasks run, and says when a lost worker's has run out."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from slackwater.core.scheduler.base.juries import MOST_JURORS, Juries, rank
from slackwater.core.scheduler.base.tuning import LEASE_SHARE, LONGEST_LEASE_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.core.state.stored import PRESENT, Shelf, StoredWorker
from slackwater.protocol.coordination import Process
from slackwater.protocol.tasks import Lease, Renew
from slackwater.protocol.truces import Fence, Heeded
from slackwater.protocol.workers import Register

WARNING_SECONDS = 10.0  # of waiting for a jury that can't be reached
REST_SECONDS_A_WORKER = 5e-4  # between reviews of the jury, which look at each
MOST_SUSPECTS = 16  # of an earlier scheduler's workers at once; its jurors are first


@dataclass(frozen=True, slots=True)
class Missing:
    """A lost worker whose lease a truce may still be keeping up."""

    name: str
    address: str
    identity: Process | None
    fences: tuple[Fence, ...] = field(hash=False)  # that would stop that
    former_name: str = ""  # of a juror that goes by its address, as another has its name now


@dataclass(slots=True)
class _Terms:
    """On which truces may extend a worker's lease."""

    juries: list[int]  # the latest that it is known to heed, and those that it was sent since
    stamp: float  # the latest that it was sent
    returned: float  # when it joined, if it had been in the cluster before
    patience: float = inf  # as in the latest Renew that was granted


def is_rebooted(old: Process, new: Process) -> bool:
    """A place is a machine's name, its boot and a namespace."""
    (name, boot, _), (new_name, new_boot, _) = old.place.rsplit(" ", 2), new.place.rsplit(" ", 2)
    return name == new_name and boot != new_boot


class Leases:
    """The only writer of `Worker.lease_ends`."""

    def __init__(self, cluster: Cluster) -> None:
        self.juries = Juries(cluster, self._appoint_all)
        self._cluster = cluster
        self._terms: dict[Worker, _Terms] = {}
        self._away: dict[str, Missing] = {}  # an earlier scheduler's workers, by address
        self._lost: dict[Missing, Worker] = {}  # and this one's, past the leases that it granted
        self.is_cut_off = False  # from all workers, now or a moment ago; see Membership.tick
        self.with_locks: set[str] = set()  # the workers whose tasks hold any; see Fencing
        self._awaited: set[Worker] = set()  # whose truces ran out meanwhile
        self._roster: dict[str, int] = {}  # each name, with the write from which it has been there
        self._unlisted: dict[Worker, Renew] = {}  # that wait for that write
        self._stuck_since = inf  # as too few of a jury are here
        self._has_warned = False
        self._long_until = -inf  # when the last lease that was longer than usual ends
        self._inherited_lease = cluster.settings.worker_timeout
        self._reviewed = -inf
        self._eligible: list[tuple[Worker, int]] = []  # when a jury was last considered

    @property
    def are_any_inherited(self) -> bool:
        """Whether a worker that has not come back since the restart may still be running tasks."""
        return bool(self._away)

    @property
    def away(self) -> list[Missing]:
        """Those workers, as far as the roster names them."""
        return [each for each in self._away.values() if each.name in self._roster]

    @property
    def unfenced(self) -> list[str]:
        """The lost workers for whose leases tasks wait, with no jury in reach to end them."""
        return [each.name for each in self._out_of_reach()] if self._is_at_stake() else []

    def lead(self, roster: list[str], known: Iterable[StoredWorker]) -> None:
        """The roster has only names, and may lack a juror that has had no lease."""
        self._roster = dict.fromkeys(roster, 0)
        juries = self.juries.inherited
        self._inherited_lease = max([self._inherited_lease, *(each.lease for each in juries)])
        self._long_until = self._cluster.now + self._inherited_lease
        self.juries.note_lease(self._inherited_lease)  # a worker that is back keeps what it had
        if not juries:
            return
        fences, unknown = tuple(Fence(each.number, inf) for each in juries), set(roster)
        jurors = {at: each.identities.get(at) for each in juries for at in each.addresses}
        names = {at: name for each in juries for at, name in each.names.items()}
        away = {at: Missing(at, at, who, fences, names.get(at, "")) for at, who in jurors.items()}
        for each in known:
            if each.name in unknown or each.address in away:
                unknown.discard(each.name)
                away[each.address] = Missing(each.name, each.address, each.process, fences)
        self._away = away | {name: Missing(name, "", None, fences) for name in sorted(unknown)}

    def list_workers(self, names: Iterable[str]) -> None:
        """Journals every worker that may have a lease, so that a later scheduler waits for it."""
        history, roster = self._cluster.history, self._roster
        self._roster = {name: roster.get(name, history.taken + 1) for name in names}
        history.replace(Shelf.WORKERS, PRESENT, list(self._roster))

    def stopping(self) -> None:
        """No task is sent after this. If none is out, the next scheduler has no one to fence."""
        if not (self._cluster.recovering or any(each.has_tasks for each in self._terms)):
            self.juries.forget_all()

    def joined(self, worker: Worker, hello: Register) -> None:
        if former := self._away.pop(worker.address, None):
            self.juries.gone(former.address, former.fences, successor=worker.process)
        if hello.jury is None:
            return
        now = self._cluster.now
        juries = [hello.jury] if hello.running and hello.jury in self.juries else []
        self._terms[worker] = _Terms(juries, now, now if hello.jury else -inf)
        self._appoint(worker)
        if len(self._terms) <= MOST_JURORS:  # or else the next cycle is soon enough
            self._consider_jury()

    def heeded(self, worker: Worker, heeded: Heeded) -> None:
        juries = self._terms[worker].juries
        del juries[: juries.index(heeded.jury)]
        if heeded.left:
            worker.lease_ends = max(worker.lease_ends, self._cluster.now + heeded.left)

    def surrendered(self, worker: Worker) -> None:
        """It has ended its runs, and is exiting."""
        self._terms.pop(worker, None)
        worker.lease_ends = min(worker.lease_ends, self._cluster.now)

    def is_listed(self, worker: Worker) -> bool:
        return worker.name in self._roster

    def is_expected(self, worker: Worker) -> bool:
        """If not, its tasks may have been started elsewhere with no wait for it."""
        return self.is_listed(worker) and worker.name not in self._cluster.given_up

    def renew(self, worker: Worker, renew: Renew) -> None:
        """A worker that is not expected must first be told which of its runs may begin."""
        cluster = self._cluster
        if cluster.recovering and not self.is_expected(worker):
            return
        history = cluster.history
        if (listed_in := self._roster.get(worker.name)) is None:  # sooner than the next tick
            listed_in = self._roster[worker.name] = history.taken + 1
            history.replace(Shelf.WORKERS, PRESENT, list(self._roster))
        if listed_in > history.written and not history.only_disk_fails:
            self._unlisted[worker] = renew
            history.urgent |= listed_in == history.taken + 1
            return
        usual = LEASE_SHARE * cluster.settings.worker_timeout
        seconds = max(usual, min(renew.seconds, LONGEST_LEASE_SECONDS))
        if seconds > usual:
            longest = max(LONGEST_LEASE_SECONDS / LEASE_SHARE, self._inherited_lease)
            self._long_until = cluster.now + longest
            if not self.juries.note_lease(longest):
                seconds = usual  # until a later renewal
        worker.lease_ends = max(worker.lease_ends, cluster.now + seconds / LEASE_SHARE)
        if terms := self._terms.get(worker):
            terms.stamp, terms.patience = cluster.now, renew.patience
        cluster.tell(worker, Lease(renew.asked, seconds, cluster.now))

    def anticipate(self, worker: Worker) -> None:
        """Counts the lease that an idle worker is about to ask for. If its link breaks first, it
        has that long to come back and say that it never began what it was sent."""
        cluster = self._cluster
        worker.lease_ends = max(worker.lease_ends, cluster.now + cluster.settings.worker_timeout)

    def inherit(self, worker: Worker) -> None:
        """It has joined with runs, perhaps under an earlier scheduler's lease."""
        inherited = self._cluster.started + self._inherited_lease
        worker.lease_ends = max(worker.lease_ends, inherited)

    def carry_over(self, earlier: Worker, worker: Worker) -> None:
        """The same process has connected again."""
        worker.lease_ends = max(worker.lease_ends, earlier.lease_ends)

    def has_run_out(self, worker: Worker) -> bool:
        """Whether a lost worker's runs are certain never to go on. Asked until they are."""
        if worker.lease_ends > self._cluster.now:
            return False
        if (terms := self._terms.get(worker)) is None or not self.was_granted(worker):
            return True
        fences = tuple(self.juries.fence_for(number, terms.stamp) for number in terms.juries)
        if self._are_up(fences, worker.lease_ends, self._has_settled, terms.patience):
            terms.juries = []
            if fences and self.is_cut_off:
                self._awaited.add(worker)
        else:
            self._lost[Missing(worker.name, worker.address, worker.identity, fences)] = worker
        return not terms.juries

    def is_awaited(self, worker: Worker) -> bool:
        """Whether its runs are over, but it may be back with their results as the others return."""
        return worker in self._awaited

    def was_granted(self, worker: Worker) -> bool:
        """If not, none of its runs has begun."""
        return worker.lease_ends != -inf

    def is_needed(self, juror: Worker) -> bool:
        """Whether a worker with tasks has yet to change to a jury without this one."""
        if not (juries := self.juries.of(juror)):
            return False
        busy = (terms for w, terms in self._terms.items() if w.alive and w.has_tasks)
        return not juror.has_tasks and any(juries.intersection(each.juries) for each in busy)

    def suspects(self) -> list[Process]:
        return list(
            islice(filter(None, (each.identity for each in self._away.values())), MOST_SUSPECTS)
        )

    def process_ended(self, process: Process) -> None:
        for each in [each for each in self._away.values() if each.identity == process]:
            self.dismissed(each)

    def missing(self) -> list[Missing]:
        """Those that the driver should try to dismiss, as another worker could have their tasks."""
        is_wanted = any(map(self._has_settled, self._cluster.workers.values()))
        return [each for each in self._out_of_reach() if each.address] if is_wanted else []

    def has_successor(self, missing: Missing) -> bool:
        """Whether its machine or its container seems to have been restarted."""
        if (old := missing.identity) is None:
            return False
        return any(
            (new := each.identity) is not None
            and (new.host == old.host and new.place != old.place)
            and (each.name in (missing.name, missing.former_name) or is_rebooted(old, new))
            for each in self._cluster.workers.values()
        )

    def dismissed(self, missing: Missing, may_wake: bool = False) -> None:
        """Its own runs are over. So is its part in any jury, unless it is only frozen."""
        if not may_wake:
            self.juries.gone(missing.address, missing.fences)
        self._away = {key: each for key, each in self._away.items() if each != missing}
        if (worker := self._lost.pop(missing, None)) and (terms := self._terms.get(worker)):
            terms.juries = []

    def named(self, name: str) -> list[Missing]:
        """Those with this name, address or host."""
        bare = name.strip().removeprefix("tcp://")
        return [
            each
            for each in [*self._away.values(), *self._lost]
            if bare in (each.name, each.address, each.address.rpartition(":")[0].strip("[]"))
        ]

    def give_up(self, name: str) -> list[str]:
        for each in (found := self.named(name)):
            self.dismissed(each)
        return [each.name for each in found]

    def answer_unlisted(self) -> None:
        """The write that they wait for may have ended, or failed."""
        unlisted, self._unlisted = self._unlisted, {}
        for worker, renew in unlisted.items():
            if worker.alive:
                self.renew(worker, renew)

    def tick(self) -> None:
        cluster, juries = self._cluster, self.juries
        self.answer_unlisted()
        self._lost = {e: w for e, w in self._lost.items() if w.strays and not self.is_awaited(w)}
        self._awaited = {each for each in self._awaited if each.strays and self.is_cut_off}
        if self._away and not (cluster.recovering or self._is_at_stake() or self._may_be_resent()):
            self._away = {}
        if self._away and not cluster.recovering:
            # The workers that are back must hear of a new jury before the old ones are ended.
            may_ask = not juries.is_changing or cluster.history.only_disk_fails
            granted = cluster.started + self._inherited_lease
            fences = next(iter(self._away.values())).fences
            if self._are_up(fences, granted, lambda _: may_ask) and cluster.now > granted:
                self._away = {}
        if cluster.now >= self._reviewed + REST_SECONDS_A_WORKER * len(self._terms):
            self._review()
        self._warn_if_stuck()

    def _is_at_stake(self) -> bool:
        """Whether anything could clash with an absent worker's runs. A lock outlasts its task."""
        away = (each.name for each in self._away.values())
        return bool(self._cluster.tasks) or not self.with_locks.isdisjoint(away)

    def _may_be_resent(self) -> bool:
        """Whether a client may yet bring tasks that only an earlier scheduler had heard of."""
        settled = self._cluster.now - self._cluster.settings.worker_timeout
        return any(not e.connected or e.joined > settled for e in self._cluster.sessions.values())

    def _review(self) -> None:
        self._reviewed = self._cluster.now
        self._terms = {w: terms for w, terms in self._terms.items() if w.alive or w.strays}
        self._consider_jury()
        if self._reviewed > self._long_until:
            self.juries.note_lease(0.0)
        if not self._away:
            self.juries.keep_only({n for terms in self._terms.values() for n in terms.juries})

    def _are_up(
        self,
        fences: tuple[Fence, ...],
        granted: float,
        may_ask: Callable[[Worker], bool],
        patience: float = inf,
    ) -> bool:
        """Sends for those that are not."""
        unfinished = [e for e in fences if not self.juries.is_fenced(e, granted, patience)]
        for fence in unfinished:
            self.juries.send(fence, may_ask)
        return not unfinished

    def _out_of_reach(self) -> list[Missing]:
        """Those whose juries can't be fenced now."""
        waiting = [] if self._cluster.recovering else [*self._away.values(), *self._lost]
        numbers = {fence.jury for each in waiting for fence in each.fences}
        beyond = {n for n in numbers if n in self.juries and not self.juries.is_in_reach(n)}
        return [each for each in waiting if any(fence.jury in beyond for fence in each.fences)]

    def _has_settled(self, juror: Worker) -> bool:
        """Workers that were cut off together come back one by one, under their truce."""
        terms, cluster = self._terms.get(juror), self._cluster
        return terms is not None and cluster.now > terms.returned + cluster.settings.worker_timeout

    def _consider_jury(self) -> None:
        eligible = [(worker, rank(worker)) for worker in self._terms if worker.alive]
        if eligible != self._eligible and not self.juries.is_changing:
            self._eligible = eligible
            self.juries.choose(worker for worker, _ in eligible)

    def _appoint_all(self) -> None:
        for worker in self._terms:
            self._appoint(worker)
        self._consider_jury()

    def _appoint(self, worker: Worker) -> None:
        if worker.alive and (jury := self.juries.summons(worker)):
            terms = self._terms[worker]
            terms.stamp = jury.stamp
            terms.juries.append(jury.number)
            self._cluster.tell(worker, jury)

    def _warn_if_stuck(self) -> None:
        cluster = self._cluster
        if not (stuck := self.unfenced):
            self._stuck_since, self._has_warned = inf, False
            return
        self._stuck_since = min(self._stuck_since, cluster.now)
        if cluster.now > self._stuck_since + WARNING_SECONDS and not self._has_warned:
            self._has_warned, names = True, " ".join(stuck)
            cluster.warnings.append(
                "most of the workers that renew leases are lost, so tasks may still be running "
                f"there. They wait for up to {cluster.settings.longest_outage:g} s (longest_outage)"
                f". If these workers have ended, run: slackwater retire --gone {names}"
            )
