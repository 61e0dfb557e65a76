"""A status as Prometheus metrics.

Memory is summed over workers, so that a scrape stays small and quick at 2,000 of them.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator, Mapping

from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from slackwater.observe.findings import used_share
from slackwater.protocol.views import Status, StoreView

LONGEST_LABEL = 200
COUNTERS = {  # field of Totals: (metric, meaning)
    "tasks_finished": ("tasks_finished", "Users' tasks that finished"),
    "tasks_recomputed": ("tasks_recomputed", "Finished tasks that had to run again"),
    "jobs_failed": ("jobs_failed", "Jobs in which a task failed"),
    "tasks_restarted": ("tasks_restarted", "Tasks that were started again for want of memory"),
    "bytes_exchanged": ("exchanged_bytes", "Bytes that shuffles and rechunks moved"),
    "bytes_between_zones": ("between_zones_bytes", "Bytes copied or shuffled between zones"),
    "bytes_copied": ("copied_bytes", "Bytes copied to workers"),
    "bytes_refetched": ("refetched_bytes", "Bytes copied to a worker that had dropped them"),
    "bytes_dropped": ("dropped_bytes", "Bytes of replicas dropped"),
    "bytes_spilled": ("spilled_bytes", "Bytes written to workers' disks"),
    "bytes_read_back": ("read_back_bytes", "Bytes read back from workers' disks"),
    "paused_seconds": ("paused_seconds", "Time paused, summed over workers"),
    "drops_unconfirmed": ("drops_unconfirmed", "Drops refused because no other holder answered"),
    "workers_lost": ("workers_lost", "Workers that fell silent or disconnected"),
    "policy_errors": ("policy_errors", "Times that a policy failed"),
    "slot_seconds_running": ("slot_running_seconds", "Time that slots ran tasks"),
    "slot_seconds_memory": ("slot_memory_wait_seconds", "Time that slots waited for memory"),
    "slot_seconds_disk": ("slot_disk_wait_seconds", "Time that slots waited for a disk"),
    "slot_seconds_copies": ("slot_copy_wait_seconds", "Time that slots waited for copies"),
}


def render(status: Status) -> bytes:
    registry = CollectorRegistry()
    registry.register(_StatusCollector(status))
    return generate_latest(registry)


class _StatusCollector(Collector):
    def __init__(self, status: Status) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status = self._status
        for field, (name, meaning) in COUNTERS.items():
            yield CounterMetricFamily(f"slackwater_{name}", meaning, getattr(status.totals, field))
        for name, meaning, value in _plain_gauges(status):
            yield GaugeMetricFamily(f"slackwater_{name}", meaning, value)
        yield from _labelled_gauges(status)


def _plain_gauges(status: Status) -> list[tuple[str, str, float]]:
    workers, standbys = status.workers, status.standbys
    store = status.store or StoreView("", 0, 0, 0, "", {})
    return [
        ("start_time_seconds", "When the scheduler started", status.started),
        ("recovering", "1 while a restarted scheduler waits for workers", int(status.recovering)),
        ("wanted_workers", "Workers that the backlog and results call for", status.wanted_workers),
        ("clients", "Connected clients", status.clients),
        ("tasks", "Tasks known to the scheduler", status.tasks),
        ("slots", "Slots of all workers", sum(worker.slots for worker in workers)),
        ("memory_limit_bytes", "All workers' caps", sum(each.memory_limit for each in workers)),
        ("disk_bytes", "Results on workers' disks", sum(e.on_disk - e.paged for e in workers)),
        (
            "fullest_worker_ratio",
            "Share of its cap that the fullest worker uses",
            max(map(used_share, workers), default=0),
        ),
        ("longest_policy_cycle_seconds", "The longest policy cycle", status.longest_cycle),
        ("longest_stall_seconds", "The scheduler's longest stall", status.longest_stall),
        ("state_free_bytes", "Free on the state folder's disk", status.storage.free),
        ("state_failing", "1 while the state folder can't be written", bool(status.storage.error)),
        ("state_full", "1 while the state folder's disk is nearly full", status.storage.full),
        (
            "store_failing",
            "1 while the scheduler or a worker can't use the store",
            bool(store.error or store.worker_errors),
        ),
        ("store_results", "Results in the store", store.results),
        ("store_bytes", "The size of the results in the store", store.size),
        ("store_awaited_results", "Published results that the store lacks", store.unstored),
        (
            "unprotected",
            "1 while a cluster that runs with standbys has none in sync",
            bool(standbys and not standbys.in_step),
        ),
        ("standbys", "Standbys that could take over now", len(standbys.in_step) if standbys else 0),
    ]


def _labelled_gauges(status: Status) -> Iterator[Metric]:
    workers = status.workers
    states = Counter({"running": 0, "paused": 0, "retiring": 0, "silent": 0})
    states.update(worker.state for worker in workers)
    yield _gauge("workers", "Connected workers", "state", states)
    memory = {
        "overhead": sum(worker.overhead for worker in workers),
        "tasks": sum(worker.task_memory for worker in workers),
        "results": sum(worker.in_memory for worker in workers),
    }
    yield _gauge("memory_bytes", "Memory in use on all workers", "kind", memory)
    paused = {worker.name: 1 for worker in workers if worker.paused}
    yield _gauge("worker_paused", "1 for each paused worker", "worker", paused)
    absent = [worker.name for worker in workers if worker.silent] + [w.name for w in status.lost]
    meaning = "1 for each worker that is silent, or was lost in the last hour and has not returned"
    yield _gauge("worker_absent", meaning, "worker", dict.fromkeys(absent, 1))
    wanted = {each.id: each.wanted_workers for each in status.environments}
    meaning = "Workers that each environment's backlog and results call for"
    yield _gauge("environment_wanted_workers", meaning, "environment", wanted)
    held = {user.name: user.kept for user in status.users}
    yield _gauge("held_bytes", "Results of each user's jobs, counting every copy", "user", held)
    running = {user.name: user.running_jobs for user in status.users}
    yield _gauge("running_jobs", "Each user's running jobs", "user", running)
    copies = {result.name: result.copies for result in reversed(status.hottest)}
    yield _gauge("hot_result_copies", "Copies of the hottest results", "key", copies)


def _gauge(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"slackwater_{name}", meaning, labels=[label])
    for text, value in {text[:LONGEST_LABEL]: value for text, value in values.items()}.items():
        family.add_metric([text], value)
    return family
