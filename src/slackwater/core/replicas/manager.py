"""The policy loop: asks each policy, within a time budget, and takes its ideas to the arbiter."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from itertools import islice

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.interface import Add, Drop, Move, Node, Policy, Result, View
from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.records import Task, Worker
from slackwater.protocol.workers import Keep, Offer

MOST_SUGGESTIONS = 2_000  # from one policy in one cycle
MOST_CHANGED = 20_000
BENCH_SECONDS = 5.0  # for which a policy that raised or overran is left out

# Entered around each call into a policy. The real scheduler's interrupts one that overruns.
Guard = Callable[[], AbstractContextManager[object]]


class Manager:
    def __init__(
        self,
        cluster: Cluster,
        arbiter: Arbiter,
        policies: list[Policy],
        guard: Guard = nullcontext,
    ) -> None:
        self.policies = policies
        self.changed: deque[Task] = deque(maxlen=MOST_CHANGED)
        self._cluster = cluster
        self._arbiter = arbiter
        self._guard = guard
        self._benched: dict[int, float] = {}

    def cycle(self) -> None:
        arbiter = self._arbiter
        view = View(self._cluster, arbiter, list(self.changed))
        self.changed.clear()
        for policy in self._available():
            decisions = []
            with self._contained(policy):
                for each in islice(policy.suggest(view), MOST_SUGGESTIONS):
                    decisions.append(self._unwrap(each))
            for task, source, target, reason in decisions:
                if target is not None:
                    arbiter.add(task, target, reason, instead_of=source)
                elif source is not None:
                    arbiter.drop(task, source, reason)

    def offered(self, worker: Worker, offer: Offer) -> None:
        arbiter, task = self._arbiter, worker.held.get(offer.key)
        if task is None or task.holders is None or len(task.holders) < 2:
            self._cluster.tell(worker, Keep(offer.key))
            return
        view, reason = View(self._cluster, arbiter, ()), None
        for policy in self._available():
            if reason is None and type(policy).offered is not Policy.offered:
                with self._contained(policy):
                    answer = policy.offered(view, Result(task, arbiter), Node(worker, arbiter))
                    reason = str(answer) if answer else None
        if reason is None:
            arbiter.keep(task, worker, "spilling it is the better way to free its space")
        elif not arbiter.drop(task, worker, reason):
            arbiter.keep(task, worker, "no other copy can stand in for it")

    def _available(self) -> list[Policy]:
        now = self._cluster.now
        return [each for each in self.policies if self._benched.get(id(each), now) <= now]

    @contextmanager
    def _contained(self, policy: Policy) -> Iterator[None]:
        try:
            with self._guard():
                yield
        except BaseException as error:  # even SystemExit: no policy ends the scheduler
            self._benched[id(policy)] = self._cluster.now + BENCH_SECONDS
            self._cluster.totals.policy_errors += 1
            self._cluster.note("policy-error", None, None, f"{type(policy).__name__}: {error!r}")

    @staticmethod
    def _unwrap(suggestion: object) -> tuple[Task, Worker | None, Worker | None, str]:
        match suggestion:
            case Add(Result(task), Node(target), reason):
                return task, None, target, str(reason)
            case Drop(Result(task), Node(source), reason):
                return task, source, None, str(reason)
            case Move(Result(task), Node(source), Node(target), reason):
                return task, source, target, str(reason)
        raise TypeError(f"{suggestion!r} is not an Add, Drop or Move of a result on a node")
