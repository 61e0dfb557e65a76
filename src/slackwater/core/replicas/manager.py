"""The policy loop: asks each policy, within a time budget, and takes its ideas to the arbiter."""

from __future__ import annotations

import operator
from collections.abc import Callable
from functools import partial
from itertools import islice
from math import ceil

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.checkpoints import Checkpoints
from slackwater.core.replicas.exposure import Exposure, exchange_of
from slackwater.core.replicas.interface import (
    Add,
    Checkpoint,
    Drop,
    Move,
    Node,
    Policy,
    Result,
    Store,
    View,
)
from slackwater.core.replicas.rounds import Rounds
from slackwater.core.replicas.tuning import (
    COSTLY_SECONDS,
    LEAST_SHARE,
    MOST_AT_STAKE,
    MOST_CHANGED,
    MOST_SUGGESTIONS,
    SUSPENDED_SECONDS,
)
from slackwater.core.state import records
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.workers import Keep, Offer

# Makes each call into a policy. The real scheduler's interrupts one that overruns.
Guard = Callable[[Callable[[], None]], None]
# A result, its source and target, the reason, and whether the target may spill for it.
_Decision = tuple[records.Result, Worker | None, Worker | None, str, bool] | Checkpoint | Store


class Manager:
    """A policy that raises or overruns is left out for a while, and harms nothing else."""

    def __init__(
        self,
        cluster: Cluster,
        arbiter: Arbiter,
        policies: list[Policy],
        guard: Guard = operator.call,
    ) -> None:
        self.policies = policies
        self.changed: list[records.Result] = []  # since the last cycle
        self.checkpoints = Checkpoints(cluster)
        self._cluster = cluster
        self._arbiter = arbiter
        self._guard = guard
        self._suspended: dict[int, float] = {}
        self._unseen: dict[int, list[records.Result]] = {}  # by each policy, the latest last
        self._shares: dict[int, float] = {}  # of a cycle's results, that each has time for
        self._rounds = Rounds(cluster)

    @property
    def has_news(self) -> bool:
        return bool(self.changed) or any(self._unseen.values())

    def cycle(self) -> None:
        arbiter, changed = self._arbiter, list(self.changed)
        changed += self.checkpoints.advance(changed)
        shown, some = list[records.Result](), self._rounds.next_slice() if self.policies else []
        again = [some[at] for at in self._dear(some, guards_blocks=False)]
        view = View(self._cluster, arbiter, self.checkpoints, shown, again)
        self.changed.clear()
        self._add_unseen([each for each in changed if each.ready])
        for policy in self._available():
            decisions: list[_Decision] = []
            unseen, share = self._unseen[id(policy)], self._shares.get(id(policy), 1.0)
            shown[:] = self._latest(unseen, view.losses > 1, share)
            if self._contain(policy, partial(self._ask, policy, view, decisions)):
                del unseen[len(unseen) - len(shown) :]
                self._shares[id(policy)] = min(share + LEAST_SHARE, 1.0)
            else:  # or it might overrun in the same way for ever
                self._shares[id(policy)] = max(share / 4, LEAST_SHARE)
            for decision in decisions:
                if isinstance(decision, Checkpoint):
                    self.checkpoints.begin(decision.exposure, decision.reason)
                    continue
                if isinstance(decision, Store):
                    arbiter.store(decision.result._record, decision.reason)
                    continue
                record, source, target, reason, to_disk = decision
                if target is not None:
                    # Any other disk is a better place to spill than a slow one.
                    to_disk |= bool(source and source.slow and source.slow.disk > 1)
                    paced = to_disk and source is None
                    arbiter.add(
                        record, target, reason, instead_of=source, to_disk=to_disk, paced=paced
                    )
                elif source is not None:
                    arbiter.drop(record, source, reason)

    def _latest(
        self, unseen: list[records.Result], guards_blocks: bool, share: float
    ) -> list[records.Result]:
        """As many as one cycle has time for, or a share of that."""
        latest, most = unseen[-ceil(share * MOST_CHANGED) :], ceil(share * MOST_AT_STAKE)
        if len(latest) > most and len(dear := self._dear(latest, guards_blocks)) > most:
            return latest[dear[-most] :]
        return latest

    def _dear(self, results: list[records.Result], guards_blocks: bool) -> list[int]:
        """The positions of those that `Safeguard` looks at closely."""
        kept = self._cluster.checkpointed
        return [
            at
            for at, each in enumerate(results)
            if each.holds
            or each.group.seconds >= COSTLY_SECONDS
            or each in kept
            or (guards_blocks and exchange_of(each))
        ]

    def _add_unseen(self, changed: list[records.Result]) -> None:
        """None that still exists is dropped, however far behind a policy is."""
        for policy in self.policies:
            (unseen := self._unseen.setdefault(id(policy), [])).extend(changed)
            if len(unseen) > 2 * MOST_CHANGED:
                copies = sum(len(worker.held) for worker in self._cluster.workers.values())
                if len(unseen) > 2 * copies:
                    unseen[:] = dict.fromkeys(each for each in unseen if each.holders)

    def offered(self, worker: Worker, offer: Offer) -> None:
        arbiter, record = self._arbiter, worker.held.get(offer.key)
        if offer.disk_full:
            worker.disk_failed_at = self._cluster.now
        if record is None or record.holders is None or len(record.holders) < 2:
            self._cluster.tell(worker, Keep(offer.key))
            return
        view = View(self._cluster, arbiter, self.checkpoints, ())
        result, reasons = Result(record, arbiter), []

        def consult(policy: Policy) -> None:
            if answer := policy.offered(view, result, Node(worker, arbiter)):
                reasons.append(str(answer))

        for policy in self._available():
            if not reasons and type(policy).offered is not Policy.offered:
                self._contain(policy, partial(consult, policy))
        if not reasons:
            arbiter.keep(record, worker, "spilling it is the better way to free its space")
        elif not arbiter.drop(record, worker, reasons[0]):
            arbiter.keep(record, worker, "no other copy can stand in for it")

    def _ask(self, policy: Policy, view: View, decisions: list[_Decision]) -> None:
        decisions.extend(map(self._unwrap, islice(policy.suggest(view), MOST_SUGGESTIONS)))

    def failing(self) -> list[str]:
        """The policies that are suspended, or were too lately to have shown that they work."""
        lately = self._cluster.now - SUSPENDED_SECONDS
        failed = (each for each in self.policies if self._suspended.get(id(each), lately) > lately)
        return [type(each).__name__ for each in failed]

    def _available(self) -> list[Policy]:
        now = self._cluster.now
        return [each for each in self.policies if self._suspended.get(id(each), now) <= now]

    def _contain(self, policy: Policy, work: Callable[[], None]) -> bool:
        """Returns whether the work came to its end."""
        try:
            self._guard(work)
        except BaseException as error:  # even SystemExit: no policy ends the scheduler
            self._suspended[id(policy)] = self._cluster.now + SUSPENDED_SECONDS
            self._cluster.totals.policy_errors += 1
            self._cluster.note("policy-error", None, None, f"{type(policy).__name__}: {error!r}")
            return False
        return True

    @staticmethod
    def _unwrap(suggestion: object) -> _Decision:
        match suggestion:
            case Add(Result(record), Node(target), reason, to_disk):
                return record, None, target, str(reason), bool(to_disk)
            case Drop(Result(record), Node(source), reason):
                return record, source, None, str(reason), False
            case Move(Result(record), Node(source), Node(target), reason):
                return record, source, target, str(reason), False
            case Checkpoint(Exposure() as found, reason):
                return Checkpoint(found, str(reason))
            case Store(Result() as result, reason):
                return Store(result, str(reason))
        raise TypeError(f"{suggestion!r} is not an Add, Drop or Move of a result on a node")
