"""What the loss of one machine would cost a client, and what a checkpoint against it would.

Both are estimated from a sample of one worker's results, so no task pays for them.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice
from statistics import fmean

from slackwater.core.replicas.tuning import (
    ASSUMED_DISK_RATE,
    COPY_SECONDS,
    LEAST_WORKING,
    LINEAGE_VISITED,
    LINEAGE_WIDTH,
    SAMPLED_RESULTS,
    SPILLING_LOAD,
    STEPS_BETWEEN_EXCHANGES,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Result, Session, Task, Worker

Sample = dict[Result, float]  # with how many of the machine's results each stands for


@dataclass(frozen=True, slots=True)
class Exposure:
    """Of a client's needed results, or of all but the largest groups. Seconds are of one slot."""

    redo_seconds: float  # that a checkpoint of them would save, if a machine were lost now
    copy_seconds: float  # that it would take from the cluster
    size: int  # bytes that it would copy
    age: float  # of the checkpoint that it would replace, or else of the job
    _session: Session
    _without: frozenset[Group] = frozenset()


def can_be_kept(result: Result) -> bool:
    """A `repeatable` one may stand for something that is gone by the time it is used again."""
    is_elsewhere = result.is_at_scheduler or result.stays
    return result.ready and not (is_elsewhere or result.task.is_repeatable)


def sample_of(cluster: Cluster, worker: Worker, session: Session) -> Sample:
    """The needed results that would be lost with its machine: the newest, and some of the rest."""
    held, workers = worker.held.values(), cluster.hosts[worker.host]
    older = max(len(held) - SAMPLED_RESULTS, 0)
    step = older // SAMPLED_RESULTS + 1
    found = dict.fromkeys(islice(held, 0, older, step), step * workers)
    found |= dict.fromkeys(islice(reversed(held), SAMPLED_RESULTS), workers)
    return {
        each: count
        for each, count in found.items()
        if each.group.session is session and each.refs and can_be_kept(each)
        if not (_survives(each, worker.host) or cluster.objects.of(each))
    }


def size_of(cluster: Cluster, sample: Sample) -> int:
    return int(len(cluster.hosts) * sum(each.size * count for each, count in sample.items()))


def copy_seconds(cluster: Cluster, worker: Worker, sample: Sample) -> float:
    disk_rate = worker.health.disk_rate or ASSUMED_DISK_RATE
    seconds = _moving_seconds(cluster, size_of(cluster, sample), disk_rate)
    return seconds + COPY_SECONDS * len(cluster.hosts) * sum(sample.values())


def _moving_seconds(cluster: Cluster, size: int, disk_rate: float) -> float:
    """A machine's slots share its link and its disk, so all of them are taken to wait."""
    seconds = size / cluster.network_rate
    if cluster.stored + 2 * size > SPILLING_LOAD * cluster.room:  # both copies outlast their use
        seconds += 2 * size / disk_rate
    return seconds * cluster.slots / max(len(cluster.hosts), 1)


def exchange_of(block: Result) -> Task | None:
    """The one that takes it, if it is a block."""
    users = block.dependents
    return users[0] if users and users[0].sections else None


def feeds_another(exchange: Task) -> bool:
    """Whether what is made from its first output soon goes into a later exchange."""
    result = exchange.result
    for _ in range(STEPS_BETWEEN_EXCHANGES):
        if not (users := result.dependents):
            return False
        if users[0].sections:
            return True
        result = users[0].result
    return False


def of_blocks(cluster: Cluster, group: Group, exchange: Task, loss_rate: float) -> Exposure | None:
    """Of a group's, for which one exchange stands. `age` is the time that they have left.

    A loss stops every reader until it has been noticed, and a machine's blocks have been made
    again. That leaves more time for further losses. A first hop's blocks are soon regrouped, so
    they are never worth a copy.
    """
    readers = (each.options for each in exchange.result.dependents or ())
    if any(each and each.regroups for each in readers):
        return None
    slots, machines = max(cluster.slots, 1), len(cluster.hosts)
    size = group.size * group.live
    copy = _moving_seconds(cluster, size, ASSUMED_DISK_RATE) + COPY_SECONDS * group.live
    stage = max(group.live * group.seconds, copy) / slots  # to make them all, or to read them
    stages = group.active / max(group.live, 1) + _share(exchange.results, lambda it: it.refs > 0)
    remake = max(group.seconds, (cluster.now - group.job.started) / max(machines, 1))
    stall = cluster.settings.worker_timeout + remake
    left = (stage * stages + stall) / max(1 - loss_rate * stall, LEAST_WORKING)
    unsafe = _share(exchange.deps, lambda block: not is_safe(block))
    return Exposure(stall * slots, copy * unsafe, int(size * unsafe), left, group.session)


def is_safe(result: Result) -> bool:
    """In two domains, on workers that are not silent."""
    domains = (each.domain for each in result.holders or () if not each.silent)
    first = next(domains, None)
    return any(each != first for each in domains)


def _share(results: Sequence[Result], test: Callable[[Result], bool]) -> float:
    return fmean(map(test, results[:: len(results) // SAMPLED_RESULTS + 1]))


def largest_groups(sample: Sample) -> frozenset[Group]:
    """The fewest that have nine tenths of its bytes."""
    sizes = Counter[Group]()
    for each, count in sample.items():
        sizes[each.group] += int(each.size * count)
    found, left = [], sizes.total()
    for group, size in sizes.most_common():
        if 10 * left > sizes.total():
            found.append(group)
            left -= size
    return frozenset(found)


def redo_seconds(sample: Sample, host: str, spared_by: set[Result]) -> float:
    """Walks back to what would survive, which is added to `spared_by`.

    A wide level is cut to a run of neighbours that stand for all of it. That counts shared
    ancestors many times, so no group counts for more tasks than it has run.
    """
    level = {each.task: count for each, count in sample.items()}
    seen, counts, left = set(level), defaultdict[Group, float](float), LINEAGE_VISITED
    while level and left > 0:
        earlier: dict[Task, float] = {}
        for task, count in level.items():
            counts[task.group] += count * (task.exchange is None)
        stands_for = len(level) / min(len(level), LINEAGE_WIDTH)
        for task, count in islice(level.items(), LINEAGE_WIDTH):
            deps = task.deps
            some = deps[:: len(deps) // (4 * LINEAGE_WIDTH) + 1]
            left -= 1 + len(some)
            for dep in (each for each in some if each.task not in seen):
                if _survives(dep, host):
                    spared_by.add(dep)
                else:
                    earlier[dep.task] = count * stands_for * len(deps) / len(some)
        seen.update(level := earlier)
    return sum(min(count, group.report.runs) * group.seconds for group, count in counts.items())


def _survives(result: Result, host: str) -> bool:
    if result.kept or result.literal:
        return True
    is_elsewhere = result.data is not None or any(w.host != host for w in result.holders or ())
    return result.ready and is_elsewhere
