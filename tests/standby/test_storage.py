"""Damaged literals, failing disks and etcd's own faults, with real schedulers on a real etcd."""

import contextlib
import os
import resource
import signal
import subprocess

import pytest

from slackwater import Client, Variable
from slackwater.core.state.stored import Head
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.failover.etcd import Etcd
from tests.cluster.rig import eventually
from tests.deploy.processes import free_port
from tests.standby.pair import TOKEN, Pair, go_on


def read(path):
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()


def test_literals_are_repaired_from_whoever_has_them(etcd, tmp_path):
    pair = Pair(etcd, tmp_path, started=1)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(1)
        pair.start(1), pair.protected(client)
        futures = client.scatter([os.urandom(1_500_000) for _ in range(4)])
        whole = {path.name: read(path) for path in (tmp_path / "0" / "blobs").iterdir()}
        leader, standby = ([tmp_path / each / "blobs" / name for name in whole] for each in "01")

        def repaired(paths):
            return eventually(lambda: all(read(path) == whole[path.name] for path in paths))

        leader[0].unlink(), standby[0].write_bytes(b"")  # only the worker has this one
        repaired([leader[0], standby[0]])
        pair.signal("worker 0", signal.SIGKILL), pair.signal(1, signal.SIGKILL)
        leader[1].unlink(), leader[2].write_bytes(bytes(len(whole[leader[2].name])))
        os.truncate(standby[3], 1_000)
        pair.start(1)
        repaired(leader + standby)
        assert len(client.gather(futures)) == 4


def test_a_leader_whose_disk_takes_no_literal_hands_over_before_the_call_fails(etcd, tmp_path):
    pair = Pair(etcd, tmp_path)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(2)
        first, value = pair.protected(client), os.urandom(9 << 20)
        resource.prlimit(etcd.processes()[str(first)].pid, resource.RLIMIT_FSIZE, (8 << 20,) * 2)
        assert client.scatter(value).result() == value
        assert client.link.leader.endswith(str(pair.ports[1 - first]))


def test_a_folder_keeps_what_a_restored_etcd_and_an_old_leader_lack(etcd, tmp_path):
    pair = Pair(etcd, tmp_path, started=1)
    store = Etcd(etcd.urls, "default")
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        pair.start(1), pair.protected(client)
        Variable("v", client).set("old")
        pair.signal(1, signal.SIGSTOP)  # so that the mark stays at a write that it has
        (backup,) = store._call("kv/range", key=store._mark)["kvs"]
        pair.signal(1, signal.SIGKILL)
        Variable("v", client).set("new")
    pair.signal("worker 0", signal.SIGKILL), pair.signal(0, signal.SIGKILL)
    store._call("kv/put", key=store._mark, value=backup["value"])
    store._call("kv/deleterange", key=store._leader)
    store.close()

    pair.start(1, "--cluster-name=without it")
    go_on(pair.ports[1])  # as no worker has kept running
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        pair.start(0, "--cluster-name=without it")
        eventually(lambda: client.ask("status")["standbys"]["parted"])
        eventually(lambda: "0" not in etcd.names())
    pair.signal(1, signal.SIGKILL)
    pair.start(0, "--cluster-name=another")
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        assert Variable("v", client).get() == "new"


def test_only_servers_of_one_etcd_are_used_and_its_alarm_is_named(etcd, tmp_path):
    url, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    flags = f"--listen-client-urls={url}", f"--advertise-client-urls={url}"
    command = ["etcd", f"--data-dir={tmp_path}", f"--listen-peer-urls={peer}", *flags]
    with contextlib.ExitStack() as stack:
        lone = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(lone.kill)

        def opened(*urls):
            return stack.enter_context(contextlib.closing(Etcd(",".join(urls), "test")))

        store = opened(url, etcd.urls)
        eventually(lambda: not store.unhealthy())
        store.survey()
        _, began = store.campaign("a:1", store.look())
        assert (opened(etcd.urls).look().leader, opened(url).look().leader) == ("a:1", "")
        assert store.unhealthy() == [url.removeprefix("http://")]
        with pytest.raises(StartError, match="not members of one cluster"):
            opened(url, etcd.urls.split(",")[0]).survey()
        with pytest.raises(ConnectionError):  # the silent one may be leading a cluster of its own
            opened(url, f"http://127.0.0.1:{free_port()}").survey()

        store._call("maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=1)
        with pytest.raises(ConnectionError, match="NOSPACE"):
            store.mark(began, Head(1, 1, 1))


def test_small_literals_outlast_the_leader_and_the_workers(etcd, tmp_path):
    pair = Pair(etcd, tmp_path)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        client.wait_for_workers(2)
        first, values = pair.protected(client), [os.urandom(70_000) for _ in range(97)]
        futures = client.scatter(values)[::3]
        assert any((tmp_path / str(1 - first) / "blobs").glob("*.pack"))
        for name in "worker 0", "worker 1", first:
            pair.signal(name, signal.SIGKILL)
        assert client.gather(futures) == values[::3]


def test_a_restored_folder_is_no_backup_once_it_has_copied_the_leaders(etcd, tmp_path):
    pair = Pair(etcd, tmp_path, started=1)
    with Client(pair.address, token=TOKEN, set_as_default=False) as client:
        (tmp_path / "1").mkdir()
        (marker := tmp_path / "1" / "restored").touch()
        pair.start(1), pair.protected(client)
        assert not marker.exists()
