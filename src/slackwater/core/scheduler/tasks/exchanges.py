"""Runs exchange tasks, whose results are sections of blocks that stay where they were made.

The scheduler keeps no record of a piece. It asks each holder once for the summed sizes of its
blocks' sections, and tells each reader where the blocks are: see `blocks.py`.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from heapq import heapify, heappop, heapreplace
from itertools import count, filterfalse
from math import inf
from statistics import median

from slackwater.config.limits import MIB
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.tuning import ORDER_SECONDS
from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.base.tuning import NEARLY_FULL
from slackwater.core.scheduler.tasks.blocks import Measurement, Sources, is_readable, is_sound
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.proxies import Proxies, to_read_by_range
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import DONE, WAITING, Result, Task, Worker
from slackwater.exchange.blocks import GATHERED_HEAD
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.exchanges import Assemble, SectionSizes, Stalled
from slackwater.protocol.workers import Locate

LARGEST_OUTPUT = 0.8  # of a cap, for one that no worker could gather on its disk
SKEWED = 3  # times the median output
FILLED = 0.4  # of all capacity, below which no exchange is blamed for a full cluster
MARGIN = 1.5  # times all capacity, that an exchange's blocks must point to for it to fail at once
REST_SECONDS_A_BLOCK = 2e-5  # between two reviews of an exchange, each of which looks at them all
SEARCH_SECONDS_A_WORKER = 2.5e-3  # between searches for one that is too large
MEASURED_AT_ONCE = 4_000  # results, each of which takes about 8 µs to finish
QUEUEING_SECONDS = 0.1  # for which reports wait, past which no more are measured until those are
BLOCKS_A_TASK = 4  # that a review looks at in the time of a chore's one task


@dataclass(slots=True, eq=False)
class _Open:
    """An exchange whose blocks have all been made, though some may have been lost since."""

    task: Task
    measurement: Measurement
    proxies: Proxies
    lost: set[Result]  # blocks that are being made again, or fetched
    has_news: bool = False  # of those, since the last review
    sources: Sources | None = None  # once it has a reader
    rests_until: float = inf  # at first, until it is its turn to be measured


class Exchanges:
    """An exchange stays open when it loses a block. Only the results that may have a part in that
    block wait for it. It starts over if the block fails, or comes back as other bytes.
    """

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
        self._rounds = count(1)
        self._away: dict[str, tuple[float, int]] = {}  # when each worker left, and its most room
        self._is_reviewing = False
        self._unasked: deque[_Open] = deque()
        self._awaited = 0  # results whose sizes were lately asked for, and have yet to come
        self._was_answered = False  # in this cycle
        self._next_search = 0.0

    def fetch_blocks(self, task: Task) -> bool:
        """Asks workers for those that can be had only from the state folder or the store.

        False if some have no holder, and none of its own workers is fetching any of them.
        """
        cluster, coming = self._cluster, self._arbiter.coming
        environment = task.group.session.environment
        kept = (e for e in task.deps if e.ready and (e.is_at_scheduler or cluster.objects.of(e)))
        stranded = [each for each in kept if all(w.unreachable for w in each.holders or ())]
        if stranded and (by_range := set(to_read_by_range(cluster, task))):
            stranded = [each for each in stranded if each not in by_range]
        if wanted := [e for e in stranded if all(w.silent for w in coming.get(e.key, ()))]:
            self._spread(wanted, environment)
        unheld = [each for each in stranded if not each.holders]
        fetchers = (worker for each in unheld for worker in coming.get(each.key, ()))
        return not unheld or any(each.environment == environment for each in fetchers)

    def _spread(self, blocks: list[Result], environment: str) -> None:
        """Each to the worker that then has most room left, unless it has lately declined."""
        cluster, reason = self._cluster, "a shuffle reads only from workers"
        able = (w for w in cluster.workers.values() if w.open and w.environment == environment)
        heap = [(self._fullness(worker), at, worker) for at, worker in enumerate(able)]
        heapify(heap)
        for block in blocks if heap else ():
            _, at, worker = heap[0]
            if self._arbiter.add(block, worker, reason, to_disk=True):
                heapreplace(heap, (self._fullness(worker), at, worker))
            elif heappop(heap) and not heap:
                return

    def _fullness(self, worker: Worker) -> tuple[bool, int]:
        has_declined = self._cluster.now - worker.declined_at < ORDER_SECONDS
        return has_declined, worker.stored + worker.asked_bytes - worker.capacity

    def start(self, task: Task) -> None:
        (proxies := Proxies(self._cluster, task)).review()
        measurement = Measurement(self._cluster, task, self._rounds, proxies.of)
        self._open[task.key] = exchange = _Open(
            task, measurement, proxies, _lost_blocks(task, proxies)
        )
        self._unasked.append(exchange)
        self._ask_more()

    def _ask_more(self) -> None:
        """All of a wide shuffle's last exchanges open at once, and their answers would queue."""
        while self._unasked and self._awaited < MEASURED_AT_ONCE:
            exchange = self._unasked.popleft()
            if self._open.get(exchange.task.key) is exchange:
                exchange.rests_until = 0.0
                exchange.measurement.ask()
                self._awaited += len(exchange.task.results)

    def lose(self, task: Task, block: Result) -> None:
        exchange = self._open[task.key]
        exchange.lost.add(block)
        exchange.has_news = True

    def end(self, task: Task) -> None:
        if exchange := self._open.pop(task.key, None):
            exchange.proxies.close()
        if exchange and exchange.sources:
            exchange.sources.close()
            if not task.needed:
                self.used_up(task)

    def measured(self, worker: Worker, answer: SectionSizes) -> None:
        if (exchange := self._open.get(answer.exchange)) and exchange.task.state != DONE:
            self._was_answered = True
            exchange.measurement.take(worker, answer)
            if exchange.measurement.is_complete:
                self._awaited = max(self._awaited - len(exchange.task.results), 0)
                self._finish(exchange)
                self._ask_more()

    def locate(self, worker: Worker, locate: Locate) -> bool:
        """Tells a worker how to put a result together. False if no open exchange has it.

        One that has begun to may go on, even while the result lacks a block.
        """
        cluster = self._cluster
        result = cluster.result(locate.key) if self._open else None
        if result is None or result.checksum != locate.checksum:
            return False
        task, exchange = result.task, self._open.get(result.task.key)
        if (
            exchange is None
            or task.state != DONE
            or not (result.ready or locate.failed is not None)
        ):
            return False
        if exchange.sources is None:
            checksums = exchange.measurement.checksums
            exchange.sources = Sources(cluster, task.key, checksums, exchange.proxies.of)
        elif locate.failed is not None and exchange.sources.is_outdated(locate.failed):
            exchange.sources.revise()
            exchange.has_news = True
        if exchange.sources.tell(worker):
            exchange.has_news |= bool(_lost_blocks(task, exchange.proxies))
        section = task.sections[result.key - task.key]
        cluster.tell(worker, Assemble(result.key, task.key, section))
        if locate.failed is None:
            if foreign := int(result.size * exchange.sources.foreign(worker)):
                cluster.totals.bytes_between_zones += foreign
                task.group.report.bytes_between_zones += foreign
            cluster.totals.bytes_exchanged += result.size
            task.group.report.bytes_exchanged += result.size
            reason = f"a task there takes it, so it is gathered from {len(task.deps):,} blocks"
            cluster.note("gather", result, worker, reason)
        return True

    def stalled(self, worker: Worker, stalled: Stalled) -> None:
        """They give up their places in its window, and go back if they have reserved more."""
        for task in filter(None, map(worker.assigned.get, stalled.keys)):
            if task.reserves:
                self._states.recall(task, stop=False)
            else:
                self._states.secede(task, worker)

    def left(self, worker: Worker) -> None:
        self._away[worker.name] = self._cluster.now, _most_room(worker)
        for exchange in self._open.values():
            if exchange.sources:
                exchange.has_news |= exchange.sources.left(worker)

    def tick(self) -> None:
        if not (self._was_answered and self._cluster.unread > QUEUEING_SECONDS):
            self._awaited = 0  # so that a silent holder holds up no other exchange
        self._was_answered = False
        self._ask_more()
        if self._open and not self._is_reviewing:
            self._states.chores.start(self._review_all())
        if self._away and not self._failures.absences.may_bring_room:
            lately = self._cluster.now - self._cluster.settings.full_timeout
            self._away = {name: each for name, each in self._away.items() if each[0] > lately}
        cluster = self._cluster
        if cluster.stored > FILLED * cluster.capacity > 0 and cluster.now >= self._next_search:
            self._next_search = cluster.now + SEARCH_SECONDS_A_WORKER * len(cluster.workers)
            self._fail_any_too_large()

    def _fail_any_too_large(self) -> None:
        """Looks at the exchanges that some worker's oldest and latest results are blocks of.
        The latest may be of a team that has only just begun."""
        held = [w.held.values() for w in self._cluster.workers.values() if w.held]
        for ends in (next(iter(each)) for each in held), (next(reversed(each)) for each in held):
            users = (each.dependents[0] for each in ends if each.dependents)
            if task := next((t for t in users if t.sections and t.state == WAITING), None):
                self._fail_if_too_large(task)

    def _fail_if_too_large(self, task: Task) -> None:
        """Room that may come back counts: that of workers which have left, and of full disks."""
        cluster = self._cluster
        if cluster.settings.store and not task.group.session.principal.kept_quota:
            return  # its blocks overflow there
        made = [block.size for block in task.deps if block.ready]
        teams = task.options.team[1] if task.options and task.options.team else 1
        size = teams * sum(made)
        capacity = sum(map(_most_room, cluster.workers.values()))
        capacity += sum(each[1] for name, each in self._away.items() if name not in cluster.workers)
        # The partitions to come may be empty, so no estimate counts until its job fills the room.
        # Workers that have run out show that too, as tasks take some of what counts as room.
        has_run_out = all(each.health.out_of_room for each in cluster.workers.values())
        is_full = (
            min(size, task.group.job.held) > (FILLED if has_run_out else NEARLY_FULL) * capacity
        )
        if is_full and size * len(task.deps) > MARGIN * capacity * len(made):
            text = f"is a shuffle of about {size * len(task.deps) // len(made) // MIB:,} MiB, and "
            text += f"the workers' memory and disks hold {capacity // MIB:,} MiB"
            self._failures.fail(task, Failure(Cause.NO_ROOM, text))

    def _review_all(self) -> Chore:
        """A lost worker had blocks of hundreds of a wide shuffle's exchanges."""
        cluster, self._is_reviewing = self._cluster, True
        unsound = set(filterfalse(is_sound, cluster.workers.values()))
        for key, exchange in list(self._open.items()):
            if cluster.now < exchange.rests_until:
                continue
            is_due = _has_news(exchange)
            suspects = exchange.sources.among(unsound) if exchange.sources and unsound else set()
            blocks = exchange.task.degree if is_due or suspects else 0
            yield from self._states.chores.spend(1 + blocks // BLOCKS_A_TASK)
            if self._open.get(key) is not exchange:
                continue
            if is_due or any(each.unreachable for each in suspects):
                self._review(exchange)
            elif exchange.sources and suspects:
                exchange.sources.revise(suspects)
        self._is_reviewing = False

    def _review(self, exchange: _Open) -> None:
        task, sources = exchange.task, exchange.sources
        exchange.proxies.review()
        exchange.lost, exchange.has_news = _lost_blocks(task, exchange.proxies), False
        exchange.rests_until = self._cluster.now + REST_SECONDS_A_BLOCK * len(task.deps)
        has_failed = any(block.task.failure for block in exchange.lost)
        if has_failed or not (exchange.measurement.is_current and self.fetch_blocks(task)):
            self._states.wait_again(task)  # it then fails with its block, or for lack of room
        elif task.state != DONE:
            exchange.measurement.ask()
        else:
            self._update_results(exchange)
            if sources:
                sources.revise()

    def _update_results(self, exchange: _Open) -> None:
        """Those that the lost blocks' holders had no bytes for are ready all the same."""
        task, lacking = exchange.task, exchange.measurement.filled_by(exchange.lost)
        for result, section in zip(task.results, task.sections, strict=True):
            self._states.set_ready(result, section >= len(lacking) or not lacking[section])

    def _finish(self, exchange: _Open) -> None:
        task, by_section = exchange.task, exchange.measurement.sizes.by_section()
        if not exchange.measurement.is_current:
            self._states.wait_again(task)
            return
        if max(task.sections) >= len(by_section):
            self._failures.fail(task, Failure(Cause.REFUSED, "names a section that no block has"))
            return
        sizes = [GATHERED_HEAD + by_section[section] for section in task.sections]
        workers, most = self._cluster.workers.values(), max(sizes)
        if all(most > max(LARGEST_OUTPUT * w.memory_limit, _most_disk(w)) for w in workers):
            output, cap = _describe(most, by_section), max(w.memory_limit for w in workers)
            text = f"{output}, and fits no worker's disk, or cap of {cap // MIB:,} MiB"
            self._failures.fail(task, Failure(Cause.MEMORY, text))
        else:
            self._generations.finish_exchange(task, sizes)
            if exchange.lost:
                self._update_results(exchange)


def _has_news(exchange: _Open) -> bool:
    """Of a lost block, that it is back, has failed, or is to be fetched. Or it lacks sizes."""
    is_back = any(each.ready or each.task.failure for each in exchange.lost)
    lacks_sizes = exchange.task.state != DONE and (
        exchange.lost or exchange.measurement.needs_asking
    )
    return exchange.has_news or is_back or bool(lacks_sizes) or exchange.proxies.are_outdated


def _lost_blocks(task: Task, proxies: Proxies) -> set[Result]:
    return {block for block in task.deps if not is_readable(block, proxies.of)}


def _most_room(worker: Worker) -> int:
    return worker.health.room + _most_disk(worker)


def _most_disk(worker: Worker) -> int:
    return max(worker.health.on_disk + worker.health.disk_room, worker.health.disk_size)


def with_skew_named(task: Task, failure: Failure) -> Failure:
    """Adds to a task's shortage of memory that it took a skewed output, if it did."""
    for taken in task.deps if failure.cause is Cause.MEMORY else ():
        if taken.task.sections:
            sizes = [each.size for each in taken.task.results]
            if taken.size > SKEWED * median(sizes):
                failure.text += f"; its shuffle {_describe(taken.size, sizes)}"
                break
    return failure


def _describe(size: int, sizes: list[int]) -> str:
    usual = median(sizes)
    output = f"has an output of {size / MIB:,.0f} MiB"
    if size > SKEWED * usual:
        return f"{output} where the median is {usual / MIB:,.1f} (skew: a few keys have most rows)"
    return f"{output} (there is no skew, so ask for more partitions)"
