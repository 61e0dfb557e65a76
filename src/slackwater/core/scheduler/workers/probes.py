"""Passes a client's question about tasks on to workers, and gathers their answers."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection, Generator
from itertools import count

from slackwater.config.limits import MIB
from slackwater.core.replicas.orders import Order
from slackwater.core.scheduler.accounts import plain_name
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session, Task, Worker
from slackwater.protocol import questions
from slackwater.protocol.observing import Probe, Probed

PATIENCE_SECONDS = 3.0  # after which a worker is left out of the answer
MOST_BYTES = 16 * MIB  # from all workers together
MOST_BYTES_EACH = MIB
MOST_FOLLOWED = 20_000
MOST_SAMPLED = 8  # workers, for their packages

_Answers = dict[Worker, list[tuple[float, int, str]]]


class Probes:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._numbers = count(1)
        self._open: dict[int, _Answers] = {}

    def ask(self, question: questions.Probe, workers: list[Worker], asker: Session) -> Order:
        """Returns each worker's entries by its address. A stack's also has its task's name."""
        cluster, number = self._cluster, next(self._numbers)
        most = min(MOST_BYTES // max(len(workers), 1), MOST_BYTES_EACH)
        probe = Probe(number, question.what, most, self._groups(question, asker))
        probe.seconds_ago = question.seconds_ago
        answers = yield from self._gather(probe, workers)
        if question.what != "stacks":
            return {worker.address: entries for worker, entries in answers.items()}
        is_wanted, found = self._stacks_wanted(question), {}
        for worker, entries in answers.items():
            tasks = ((cluster.tasks.get(key), text) for _, key, text in entries)
            found[worker.address] = [
                (t.key, t.name, text) for t, text in tasks if t and is_wanted(t)
            ]
        return found

    def packages(self, workers: Collection[Worker]) -> Order:
        """Returns the distinct digests of a few of them, on as many machines as can be."""
        met, ranked = Counter[str](), []
        for worker in sorted((w for w in workers if not w.silent), key=lambda each: each.name):
            met[worker.host] += 1
            ranked.append((met[worker.host], worker))
        sample = [each for _, each in sorted(ranked, key=lambda each: each[0])[:MOST_SAMPLED]]
        probe = Probe(next(self._numbers), "packages", MOST_BYTES_EACH)
        answers = yield from self._gather(probe, sample)
        return sorted({digest for entries in answers.values() for _, digest, _ in entries})

    def _gather(self, probe: Probe, workers: list[Worker]) -> Generator[None, None, _Answers]:
        cluster, answers = self._cluster, self._open.setdefault(probe.number, {})
        for worker in workers:
            cluster.tell(worker, probe)
        deadline = cluster.now + PATIENCE_SECONDS
        try:
            while cluster.now < deadline and any(w.alive and w not in answers for w in workers):
                yield
        finally:  # also if its client has gone
            del self._open[probe.number]
        return answers

    def answered(self, worker: Worker, answer: Probed) -> None:
        if (answers := self._open.get(answer.number)) is not None:
            answers[worker] = answer.entries

    def _groups(self, question: questions.Probe, asker: Session) -> list[int] | None:
        if question.group is None and question.job is None and not question.own:
            return None
        jobs = list((asker.jobs if question.own else self._cluster.jobs).values())
        return [
            group.number
            for job in jobs
            if question.job in (None, job.id)
            for name, group in job.groups.items()
            if question.group in (None, plain_name(name), *plain_name(name).split("+"))
        ]

    def _stacks_wanted(self, question: questions.Probe) -> Callable[[Task], bool]:
        """Past MOST_FOLLOWED tasks, the whole jobs of the rest stand for what they wait for."""
        if question.keys is None:
            return lambda _: True
        unfollowed = [each.task for each in map(self._cluster.result, question.keys) if each]
        tasks = set(unfollowed)
        while unfollowed and len(tasks) < MOST_FOLLOWED:
            awaited = {dep.task for dep in unfollowed.pop().deps if dep.task.active} - tasks
            tasks |= awaited
            unfollowed += awaited
        jobs, names = {task.group.job for task in unfollowed}, set(question.names)
        return lambda task: task in tasks or task.group.job in jobs or task.name in names
