"""Passes a client's question about tasks on to workers, and gathers their answers."""

from __future__ import annotations

from itertools import count
from typing import Any
from weakref import WeakValueDictionary

from slackwater.config.limits import MIB
from slackwater.core.replicas.orders import Order
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session, Worker
from slackwater.protocol import questions
from slackwater.protocol.observing import Probe, Probed

PATIENCE_SECONDS = 3.0  # after which a worker is left out of the answer
MOST_BYTES = 16 * MIB  # from all workers together
MOST_BYTES_EACH = MIB


class _Answers(dict[Worker, list[tuple[float, int, str]]]):
    """Unlike a plain dict, it can be weakly referred to, and so goes when its client does."""


class Probes:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._numbers = count(1)
        self._open = WeakValueDictionary[int, _Answers]()

    def ask(self, question: questions.Probe, workers: list[Worker], asker: Session) -> Order:
        """Returns each worker's entries by its address. A stack's also has its task's name."""
        cluster, number = self._cluster, next(self._numbers)
        most = min(MOST_BYTES // max(len(workers), 1), MOST_BYTES_EACH)
        probe = Probe(number, question.what, most, self._groups(question, asker))
        probe.seconds_ago = question.seconds_ago
        answers = self._open[number] = _Answers()
        for worker in workers:
            cluster.tell(worker, probe)
        deadline = cluster.now + PATIENCE_SECONDS
        while cluster.now < deadline and any(w.alive and w not in answers for w in workers):
            yield
        found: dict[str, list[Any]] = {w.address: entries for w, entries in answers.items()}
        if question.what == "stacks":
            for address, entries in found.items():
                tasks = ((cluster.tasks.get(key), text) for _, key, text in entries)
                found[address] = [(task.key, task.name, text) for task, text in tasks if task]
        return found

    def answered(self, worker: Worker, answer: Probed) -> None:
        if (answers := self._open.get(answer.number)) is not None:
            answers[worker] = answer.entries

    def _groups(self, question: questions.Probe, asker: Session) -> list[int] | None:
        if question.group is None and not question.own:
            return None
        jobs = (asker.jobs if question.own else self._cluster.jobs).values()
        return [
            group.number
            for job in jobs
            for name, group in job.groups.items()
            if question.group in (None, name, *name.split("+"))
        ]
