"""Real schedulers on a real etcd: whatever befalls the leader, nothing acknowledged is lost."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from operator import neg

import numpy as np
import pytest

from slackwater import Client, Lock, Queue
from slackwater.core.state.stored import Head
from slackwater.runtime.scheduler.failover.etcd import Etcd
from tests.cluster.rig import eventually
from tests.standby.pair import TOKEN, Pair


def test_standbys_take_over_and_catch_up(etcd, tmp_path):
    pair = Pair(etcd, tmp_path)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(2)
        first = pair.protected(client)
        noise = client.submit(os.urandom, 100_000)
        seen = noise.result()
        client.publish_dataset(prices=client.scatter(np.zeros(100_000)))
        shutil.copytree(tmp_path / str(first), tmp_path / "backup", ignore_dangling_symlinks=True)
        (tmp_path / "backup" / "written").unlink()
        pair.signal("etcd-0", signal.SIGSTOP)
        client.publish_dataset(prices=client.scatter(np.ones(100_000)), override=True)
        running = client.map(time.sleep, [0.2] * 20, pure=False)

        pair.signal(first, signal.SIGSTOP)  # as silent as a machine that is gone
        assert client.gather(running) == [None] * 20 and noise.result() == seen
        assert client.ask("status")["standbys"]["in_step"] == []
        assert client.ask("status")["totals"]["tasks_recomputed"] == 0
        client.publish_dataset(later=client.submit(neg, 1))
        pair.signal(first, signal.SIGCONT)
        assert pair.protected(client) == 1 - first
        assert len(eventually(lambda: client.ask("status")["standbys"]["etcd_down"])) == 1

        for index in range(2):
            pair.signal(index, signal.SIGKILL)
            pair.signal(f"worker {index}", signal.SIGKILL)  # so that none remembers or holds
        shutil.rmtree(tmp_path / str(first))
        (tmp_path / "backup").rename(tmp_path / str(first))
        pair.start(first)
        with pytest.raises(TimeoutError):
            Client(pair.address, token=TOKEN, timeout=5.5)
        pair.start(1 - first)
        pair.run("worker", "worker", pair.address, "--memory-limit=256MiB")
        assert pair.protected(client) == 1 - first

        pair.signal(1 - first, signal.SIGTERM)
        eventually(lambda: str(1 - first) not in etcd.names())
        assert client.get_dataset("prices").result().sum() == 100_000
        assert client.get_dataset("later").result() == -1


def test_a_task_goes_on_throughout_a_takeover(etcd, tmp_path):
    pair, beats, gate = Pair(etcd, tmp_path), tmp_path / "beats", tmp_path / "gate"

    def beat():
        while not gate.exists():
            with beats.open("a") as file:
                print(os.getpid(), file=file)
            time.sleep(0.1)

    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(2)
        first = pair.protected(client)
        client.publish_dataset(beating=(future := client.submit(beat)))
        eventually(beats.exists)
        pair.signal(first, signal.SIGSTOP)
        eventually(lambda: len(beats.read_text().split()) > 80)  # for twice a lease
        gate.touch()
        future.result(60)
        pair.signal(first, signal.SIGCONT)
    assert len(set(beats.read_text().split())) == 1


def test_a_standby_that_nobody_was_given_is_found_and_keeps_the_locks(etcd, tmp_path):
    pair = Pair(etcd, tmp_path, started=1)
    with Client(pair.address.partition(",")[0], token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(1)
        noise, queue, lock = (
            client.submit(os.urandom, 100_000),
            Queue("q", client),
            Lock("l", client),
        )
        seen = noise.result()
        queue.put(noise), lock.acquire()
        pair.start(1)
        pair.protected(client)
        queue.put(2), noise.release()
        pair.signal(0, signal.SIGKILL)
        assert not Lock("l", client).acquire(blocking=False) and lock.release()
        future, two = queue.get(batch=True)
        assert (client.submit(bytes, future).result(), two) == (seen, 2)


def test_only_the_holder_of_the_lease_moves_the_mark_and_only_forward(etcd):
    with contextlib.closing(Etcd(etcd.urls, "test")) as store:
        eventually(lambda: not store.unhealthy())
        vacant = store.look()
        lease, began = store.campaign("a:1", vacant)
        assert store.campaign("b:1", store.look()) is None
        assert store.mark(began, Head(5, 17, 9)) and store.mark(began, Head(5, 17, 9))
        assert not store.mark(began, Head(5, 2, 9))
        store.resign(lease)
        assert not store.renew(lease) and not store.mark(began, Head(5, 18, 9))
        assert store.campaign("b:1", vacant) is None  # it judged itself by an older mark
        assert store.campaign("b:1", store.look())
        assert not store.mark(began, Head(5, 18, 9))
        assert (store.look().leader, store.look().mark) == ("b:1", Head(5, 17, 9))


def test_one_command_starts_it_all(monkeypatch):
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    line = "-m slackwater up --standbys 1 --nodes 1 --port 0 --memory-limit 256MiB"
    with subprocess.Popen([sys.executable, *line.split()], stdout=subprocess.PIPE, text=True) as up:
        try:
            with Client(up.stdout.readline().split()[-1], set_as_default=False) as client:
                assert client.submit(neg, 1).result() == -1
                assert len(client.ask("status")["standbys"]["in_step"]) == 1
        finally:
            up.terminate()
    assert up.returncode == 0
