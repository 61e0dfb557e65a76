"""Runs exchange tasks, whose results are sections of blocks that stay where they were made.

The scheduler keeps no record of a piece. It asks each holder once for the summed sizes of its
blocks' sections, and tells each reader once where the blocks are.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count, cycle
from statistics import median

from slackwater.config.limits import MIB
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.scheduler.again.generations import Generations
from slackwater.core.scheduler.running.failures import Failures
from slackwater.core.scheduler.running.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import WAITING, Result, Task, Worker
from slackwater.exchange.blocks import GATHERED_HEAD, Sizes
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.exchanges import (
    Assemble,
    Blocks,
    Directory,
    MeasureSections,
    SectionSizes,
)
from slackwater.protocol.workers import Locate

LARGEST_OUTPUT = 0.8  # of a cap. It is gathered whole, though a merge can then read it in slices
SKEWED = 3  # times the median output
# An exchange fails early once its blocks take FILLED of all capacity, and point to MARGIN times it.
FILLED, MARGIN = 0.4, 1.5


@dataclass(slots=True, eq=False)
class _Open:
    """An exchange whose blocks all exist."""

    task: Task
    round: int = 0
    awaited: set[Worker] = field(default_factory=set)  # yet to give their sizes in this round
    sizes: Sizes = field(default_factory=Sizes)
    directory: Directory | None = None
    told: dict[Worker, Directory] = field(default_factory=dict)


class Exchanges:
    """An exchange starts with a holder for every block, and starts over if one is left without."""

    used_up: Callable[[Task], None]  # see Checkpoints

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        generations: Generations,
        failures: Failures,
        arbiter: Arbiter,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._arbiter = arbiter
        self._generations = generations
        self._failures = failures
        self._open: dict[int, _Open] = {}
        self._to_measure_again: dict[int, _Open] = {}
        self._rounds = count(1)
        self._away: dict[str, tuple[float, int]] = {}  # when each worker left, and its most room

    def fetch_blocks(self, task: Task) -> None:
        """Asks workers for those that are only in the state folder or the store."""
        environment, arbiter = task.group.session.environment, self._arbiter
        able = [w for w in self._cluster.workers.values() if w.environment == environment]
        unheld = (each for each in task.deps if not (each.holders or each.key in arbiter.coming))
        able = sorted((w for w in able if w.open), key=lambda w: (w.declined_at, w.load))
        for block, worker in zip(unheld, cycle(able)):
            arbiter.add(block, worker, "an exchange reads only from workers", to_disk=True)

    def start(self, task: Task) -> None:
        self._open[task.key] = exchange = _Open(task)
        self._measure(exchange)

    def end(self, task: Task) -> None:
        self._to_measure_again.pop(task.key, None)
        if exchange := self._open.pop(task.key, None):
            for worker in exchange.told:
                self._cluster.tell(worker, Directory(task.key, []))
            if exchange.told and not task.needed:
                self.used_up(task)

    def measured(self, worker: Worker, answer: SectionSizes) -> None:
        exchange = self._open.get(answer.exchange)
        if exchange is None or exchange.round != answer.round or worker not in exchange.awaited:
            return
        if not answer.ends:  # a block has moved, or is about to be reported as damaged
            self._to_measure_again[answer.exchange] = exchange
            return
        exchange.awaited.remove(worker)
        exchange.sizes.add(answer.ends)
        if not exchange.awaited:
            self._finish(exchange)

    def locate(self, worker: Worker, locate: Locate) -> bool:
        """Tells a worker how to put a result together. False if no open exchange has it."""
        result = self._cluster.result(locate.key) if self._open else None
        if result is None or not result.ready or result.checksum != locate.checksum:
            return False
        if (exchange := self._open.get((task := result.task).key)) is None:
            return False
        if exchange.directory is None or locate.failed is not None:
            if self._starts_over(task):
                return False
            holders = [(each.address, blocks) for each, blocks in _by_holder(task).items()]
            if exchange.directory is None or holders != exchange.directory.holders:
                exchange.directory = Directory(task.key, holders)
        if exchange.told.get(worker) is not exchange.directory:
            exchange.told[worker] = exchange.directory
            self._cluster.tell(worker, exchange.directory)
        section = task.sections[result.key - task.key]
        self._cluster.tell(worker, Assemble(result.key, task.key, section))
        if locate.failed is None:
            self._cluster.totals.bytes_exchanged += result.size
            task.group.report.bytes_exchanged += result.size
            reason = f"a task there takes it, so it is gathered from {len(task.deps):,} blocks"
            self._cluster.note("gather", result, worker, reason)
        return True

    def left(self, worker: Worker) -> None:
        self._away[worker.name] = self._cluster.now, _most_room(worker)
        for key, exchange in self._open.items():
            exchange.told.pop(worker, None)
            exchange.directory = None
            if worker in exchange.awaited:
                self._to_measure_again[key] = exchange

    def tick(self) -> None:
        again, self._to_measure_again = self._to_measure_again, {}
        for exchange in again.values():
            self._measure(exchange)
        if self._away and not self._failures.absences.may_bring_room:
            lately = self._cluster.now - self._cluster.settings.full_timeout
            self._away = {name: each for name, each in self._away.items() if each[0] > lately}
        if self._cluster.stored > FILLED * self._cluster.capacity > 0:
            self._fail_if_too_large()

    def _fail_if_too_large(self) -> None:
        """Looks at the exchange that some worker's latest result is a block of.

        Room that may come back counts: that of workers which have just left, and of full disks.
        """
        cluster = self._cluster
        latest = (next(reversed(w.held.values())) for w in cluster.workers.values() if w.held)
        users = (each.dependents[0] for each in latest if each.dependents)
        if (task := next((t for t in users if t.sections and t.state == WAITING), None)) is None:
            return
        made = [block.size for block in task.deps if block.ready]
        teams = task.options.team[1] if task.options and task.options.team else 1
        size = teams * sum(made)
        capacity = sum(map(_most_room, cluster.workers.values()))
        capacity += sum(each[1] for name, each in self._away.items() if name not in cluster.workers)
        # Partitions are uneven, so only a wide margin is believed. The rest fail once disks fill.
        if size > FILLED * capacity and len(made) < FILLED / MARGIN * len(task.deps):
            text = (
                f"is an exchange of about {size * len(task.deps) // len(made) // MIB:,} MiB, and "
            )
            text += f"the workers' memory and disks hold {capacity // MIB:,} MiB"
            self._failures.fail(task, Failure(Cause.NO_ROOM, text))

    def _starts_over(self, task: Task) -> bool:
        """A block that the scheduler has too stays ready when its last holder goes."""
        if lacks_block := not all(block.holders for block in task.deps):
            self._states.wait_again(task)
        return lacks_block

    def _measure(self, exchange: _Open) -> None:
        if self._starts_over(exchange.task):
            return
        holders = _by_holder(exchange.task)
        exchange.round, exchange.awaited = next(self._rounds), set(holders)
        exchange.sizes = Sizes()
        for worker, blocks in holders.items():
            self._cluster.tell(worker, MeasureSections(exchange.task.key, exchange.round, blocks))

    def _finish(self, exchange: _Open) -> None:
        task, by_section = exchange.task, exchange.sizes.by_section()
        exchange.sizes = Sizes()
        if max(task.sections) >= len(by_section):
            self._failures.fail(task, Failure(Cause.REFUSED, "names a section that no block has"))
            return
        sizes = [GATHERED_HEAD + by_section[section] for section in task.sections]
        cap = max(worker.memory_limit for worker in self._cluster.workers.values())
        if max(sizes) > LARGEST_OUTPUT * cap:
            output = _describe(max(sizes), by_section)
            text = f"{output}, and fits no worker's cap of {cap // MIB:,} MiB"
            self._failures.fail(task, Failure(Cause.MEMORY, text))
        else:
            self._generations.finish_exchange(task, sizes)


def _most_room(worker: Worker) -> int:
    health = worker.health
    return health.room + max(health.on_disk + health.disk_room, health.disk_size)


def with_skew_named(task: Task, failure: Failure) -> Failure:
    """Adds to a task's shortage of memory that it took a skewed output, if it did."""
    for taken in task.deps if failure.cause is Cause.MEMORY else ():
        if taken.task.sections:
            sizes = [each.size for each in taken.task.results]
            if taken.size > SKEWED * median(sizes):
                failure.text += f"; its exchange {_describe(taken.size, sizes)}"
                break
    return failure


def _describe(size: int, sizes: list[int]) -> str:
    usual = median(sizes)
    output = f"has an output of {size / MIB:,.0f} MiB"
    if size > SKEWED * usual:
        return f"{output} where the median is {usual / MIB:,.1f} (skew: a few keys have most rows)"
    return f"{output} (there is no skew, so ask for more partitions)"


def _by_holder(task: Task) -> dict[Worker, Blocks]:
    holders: dict[Worker, Blocks] = {}
    for block in task.deps:
        holders.setdefault(_best_holder(block), []).append((block.key, block.checksum))
    return holders


def _best_holder(block: Result) -> Worker:
    assert block.holders
    if len(block.holders) == 1:
        return next(iter(block.holders))
    return min(block.holders, key=lambda each: (each.unreachable, bool(each.slow), each.retiring))
