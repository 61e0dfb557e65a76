"""Workers that end and start again. The results are random bytes, so none can be recomputed."""

import os
import shutil
import signal
import zlib

import pytest

from slackwater import Client, LocalCluster, wait
from slackwater.runtime.worker.spill.catalogue import Catalogue
from tests.cluster.rig import MIB, eventually

SIZES = [50, 900, 3_000, 15_000, 100_000, 5 * MIB]


@pytest.fixture
def start(tmp_path):
    def start(workers):
        cluster = LocalCluster(
            n_workers=workers,
            threads_per_worker=1,
            memory_limit=256 * MIB,
            local_directory=tmp_path,
        )
        started.extend([Client(cluster, set_as_default=False), cluster])
        return cluster, started[0]

    started = []
    yield start
    for each in started:
        each.close()


def make(client, sizes, **options):
    futures = [client.submit(os.urandom, size, pure=False, **options) for size in sizes]
    return futures, [zlib.crc32(future.result()) for future in futures]


def restart(cluster, client, name, number):
    """Starts it again in the same folder, as systemd would, even after a clean exit."""
    count, former = len(cluster.workers), cluster.workers[name]
    child = cluster._supervisor._children[name]
    child.restart = False
    os.kill(former.pid, number)
    eventually(lambda: name not in cluster._supervisor.names())
    cluster._supervisor.start(name, child.arguments, child.environment, restart=False)
    eventually(lambda: all(each["state"] == "running" for each in client.ask("workers")))
    client.wait_for_workers(count)


def check(client, futures, checksums):
    wait(again := client.map(zlib.crc32, futures, pure=False), timeout=60)
    assert client.gather(again) == checksums
    assert client.ask("status")["totals"]["tasks_recomputed"] == 0


@pytest.mark.parametrize("workers", [1, 2])
def test_restarting_every_worker_in_turn_recomputes_nothing(start, workers):
    cluster, client = start(workers)
    made = make(client, SIZES * 4)
    for name in list(cluster.workers):
        restart(cluster, client, name, signal.SIGTERM if workers > 1 else signal.SIGUSR1)
    check(client, *made)


def test_a_killed_worker_offers_what_it_had_spilled(start, tmp_path):
    def catalogued():
        """`on_disk` counts a copy from before it is written. This reads only a snapshot."""
        (path,) = tmp_path.rglob("catalogue-of-*")
        catalogue = Catalogue(shutil.copy(path, tmp_path / "snapshot"))
        copies = catalogue.load()
        catalogue.close(keep=False)
        return sum(copy.size >= 20 * MIB for copy in copies)

    cluster, client = start(1)
    made = make(client, [20 * MIB] * 3)
    assert client.submit(lambda: len(b"x" * (205 * MIB))).result()
    eventually(lambda: catalogued() == 3)
    restart(cluster, client, "0", signal.SIGKILL)
    check(client, *made)


def test_a_worker_told_to_stop_while_the_scheduler_restarts_hands_over(start):
    cluster, client = start(2)
    made = make(client, SIZES, workers=["0"], allow_other_workers=True)
    leaving = cluster.workers["0"]
    os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
    cluster._supervisor.drain(["0"])
    eventually(lambda: leaving.poll() is not None)
    check(client, *made)
