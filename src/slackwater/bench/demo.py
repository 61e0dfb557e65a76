"""`slackwater demo`: a night's job on a local cluster, with more to keep than fits in memory."""

from __future__ import annotations

import contextlib
import shutil
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn
from rich.table import Table

from slackwater import LocalCluster
from slackwater.bench.audit import Audit, Usage
from slackwater.bench.options import check_memory, cluster_parser, free_memory
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.client import Client, ClusterError
from slackwater.config.limits import HEARTBEAT_SECONDS, MIB
from slackwater.config.settings import SettingError
from slackwater.deploy import machine
from slackwater.deploy.scratch import scratch_folder
from slackwater.protocol.views import Status, Totals

MOST_NODES = 16
CLIENT_AND_SCHEDULER_BYTES = 512 * MIB
LEAST_KEEP_MIB = 16
REFRESH_SECONDS = 0.2


def main(argv: Sequence[str]) -> int:
    """Returns 1 unless the answer is right and every node kept to its cap."""
    description = "Run a nightly job on a local cluster, and check its answer."
    options = cluster_parser("slackwater demo", description, "as the machine allows").parse_args(
        argv
    )
    console = Console(markup=False, highlight=False)
    with scratch_folder(options.spill_dir) as folder:
        spill_dir, free_disk = folder.parent, shutil.disk_usage(folder).free
    job = Nightly(size_for(options.nodes, options.seed, machine.cores(), free_memory(), free_disk))
    size, cap = job.size, job.memory_limit
    check_memory("the demo", size.nodes, cap)
    console.print(
        f"{len(job.graph[0]):,} tasks must keep {_mib(size.nodes * size.keep_mib * MIB)} at once, "
        f"on {size.nodes} x {_mib(cap)} of memory."
    )
    try:
        answer, seconds, usage, totals = _run(job, spill_dir, console)
    except ClusterError as error:
        console.print(f"The job failed: {error}")
        return 1
    with console.status("Working out the answer again without the cluster"):
        expected = job.reference()

    right, over = answer == expected, usage.nodes_over(cap)
    verdict = "the same as on a single machine" if right else f"WRONG: it should be {expected}"
    summary = Table.grid(padding=(0, 2))
    summary.add_row("Answer", f"{answer}, {verdict}")
    summary.add_row("Time", f"{seconds:.1f} s, {len(job.graph[0]) / seconds:,.0f} tasks a second")
    held = f"{over} over the cap" if over else "none over the cap"
    summary.add_row("Peak memory", f"{_mib(usage.peak)} of {_mib(cap)} on the fullest node, {held}")
    summary.add_row("Spilled", f"{_mib(totals.bytes_spilled)} to disk")
    summary.add_row("Copied", f"{_mib(totals.bytes_copied)} between nodes")
    console.print(summary)
    return 0 if right and not over else 1


def size_for(nodes: int | None, seed: int, cores: int, memory: int, disk: int) -> Size:
    """A node a core, within the free memory, keeping no more than half the free disk."""
    fitting = (memory - CLIENT_AND_SCHEDULER_BYTES) // Nightly(Size()).memory_limit
    nodes = nodes or max(1, min(max(2, cores), MOST_NODES, fitting))
    keep_mib = min(Size.keep_mib, disk // (2 * nodes * MIB))
    if keep_mib < LEAST_KEEP_MIB:
        raise SettingError(
            f"the demo needs {_mib(2 * nodes * LEAST_KEEP_MIB * MIB)} of free disk, and there is "
            f"{_mib(disk)}; choose another --spill-dir, or lower --nodes"
        )
    return Size(nodes=nodes, seed=seed, keep_mib=keep_mib)


def _run(job: Nightly, spill_dir: Path, console: Console) -> tuple[str, float, Usage, Totals]:
    with contextlib.ExitStack() as stack:
        with console.status("Starting the cluster"):
            cluster = stack.enter_context(
                LocalCluster(
                    n_workers=job.size.nodes,
                    threads_per_worker=job.slots,
                    memory_limit=job.memory_limit,
                    local_directory=spill_dir,
                )
            )
            client = stack.enter_context(Client(cluster, set_as_default=False))
            job.warm_up(client, list(cluster.workers))
        pids = [process.pid for process in cluster.workers.values()]
        with (
            Audit(pids, job.memory_limit) as audit,
            _progress_bar(client, len(job.graph[0]), console),
        ):
            started = time.perf_counter()
            answer = job.run(client)
            seconds, usage = time.perf_counter() - started, audit.usage()
        time.sleep(2 * HEARTBEAT_SECONDS)  # workers report what they spilled in heartbeats
        return answer, seconds, usage, _totals(client)


@contextlib.contextmanager
def _progress_bar(client: Client, tasks: int, console: Console) -> Iterator[None]:
    columns = BarColumn(), MofNCompleteColumn(), TimeElapsedColumn()
    progress = Progress(*columns, TextColumn("{task.description}"), console=console)
    bar, before = progress.add_task("", total=tasks), _totals(client).tasks_finished
    done = threading.Event()

    def refresh() -> None:
        totals = _totals(client)
        moved = f"{_mib(totals.bytes_spilled)} spilled"
        progress.update(bar, completed=totals.tasks_finished - before, description=moved)

    def keep_refreshing() -> None:
        # If the cluster fails, the job says so.
        with contextlib.suppress(ClusterError, OSError):
            while not done.wait(REFRESH_SECONDS):
                refresh()

    with progress:
        threading.Thread(target=keep_refreshing, daemon=True).start()
        try:
            yield
        finally:
            done.set()
        refresh()


def _totals(client: Client) -> Totals:
    return msgspec.convert(client.ask("status"), Status).totals


def _mib(size: int) -> str:
    return f"{size / MIB:,.0f} MiB"
