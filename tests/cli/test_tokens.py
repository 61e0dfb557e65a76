"""What a user's code can find, and changing the token of a cluster that is in use."""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import cloudpickle
import pytest

from slackwater import Client, LocalCluster, get_client, secede
from slackwater.net.links import WrongToken
from slackwater.protocol.tokens import workers_token
from tests.cluster.fleet import TOKEN
from tests.deploy.processes import descendants, eventually

cloudpickle.register_pickle_by_value(sys.modules[__name__])


def printed(fleet, *words, token=TOKEN):
    done = fleet.command(*words, "--timeout=60", token=token)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def read(path):
    return Path(path).read_bytes()


def nested_until(folder):
    """Its client was made before the change, and uploads after it."""
    client = get_client()
    secede()
    before = client.submit(bytes, 200_000)
    (folder / "began").touch()
    while not (folder / "go").exists():
        time.sleep(0.02)
    after = client.scatter(os.urandom(200_000))
    return client.submit(lambda a, b: len(a + b), before, after).result(), len(before.result())


def test_a_users_code_finds_no_token(fleet):
    fleet.scheduler()
    fleet.spawn("nodes", "nodes", fleet.address, "--nodes=1", "--memory-limit=256MiB")
    root = fleet.client()
    root.wait_for_workers(1, timeout=120)
    ann = fleet.client(token=printed(fleet, "user", "add", "ann"))
    assert ann.submit(os.getenv, "SLACKWATER_TOKEN").result(60) is None
    top, workers = fleet.processes["nodes"].pid, printed(fleet, "token", "workers")
    for pid in top, *descendants(top):
        try:
            seen = read(f"/proc/{pid}/environ")
        except (FileNotFoundError, ProcessLookupError):
            continue
        assert TOKEN.encode() not in seen and workers.encode() not in seen
    with pytest.raises(PermissionError, match="no use to a client"):
        fleet.client(token=workers)
    assert "not a user's" in fleet.command("backup", "copy", token=workers).stderr

    state = next(each for each in fleet.state.iterdir() if each.is_file())
    for secret in f"/proc/{fleet.processes['scheduler'].pid}/environ", state:
        root.run_on_scheduler(read, secret)
        for run in ann.run_on_scheduler, ann.run_in_shared_sidecar:
            with pytest.raises(PermissionError):
                run(read, secret)
    with pytest.raises(PermissionError):
        ann.run_on_scheduler(Path.touch, fleet.folder / "sitecustomize.py")


def test_the_token_changes_under_running_work(fleet, tmp_path):
    root = fleet.start(workers=2)
    hers = printed(fleet, "user", "add", "ann")
    ann = fleet.client(token=hers)
    running = ann.submit(nested_until, tmp_path)
    table = ann.submit(os.urandom, 300_000, workers=["w0"])
    eventually((tmp_path / "began").exists)
    new = printed(fleet, "token", "change")
    assert "still depend" in fleet.command("token", "finish", "--timeout=60", token=new).stderr
    root.close()
    eventually(lambda: not fleet.command("token", "finish", "--timeout=60", token=new).returncode)

    fleet.restart("scheduler")  # with the former token in its environment
    (tmp_path / "go").touch()
    assert running.result(120) == (400_000, 200_000)
    fleet.environment["SLACKWATER_TOKEN"] = workers_token(new)
    fleet.worker("w2", machine=2)
    assert ann.submit(len, table, workers=["w2"]).result(120) == len(table.result(60))
    assert "w2" in printed(fleet, "status", "--all", token=hers)
    with pytest.raises(WrongToken):
        fleet.client()
    fleet.environment["SLACKWATER_TOKEN"] = workers_token(TOKEN)
    assert fleet.worker("w3", machine=3).wait(120) and "wrong token" in fleet.log("w3")


def changed(fleet, token):
    new = printed(fleet, "token", "change", token=token)
    eventually(lambda: not fleet.command("token", "finish", "--timeout=60", token=new).returncode)
    return new


def test_nodes_replaces_a_worker_after_the_finish(fleet):
    fleet.scheduler()
    top = fleet.spawn("nodes", "nodes", fleet.address, "--nodes=1", "--memory-limit=256MiB").pid
    with fleet.client() as root:
        root.wait_for_workers(1, timeout=120)
    root = fleet.client(token=changed(fleet, TOKEN))
    for pid in descendants(top):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if b"--token-socket" in read(f"/proc/{pid}/cmdline"):
                os.kill(pid, signal.SIGKILL)
    eventually(lambda: "starting it again" in fleet.log("nodes"))
    assert root.submit(abs, -1).result(120) == 1


def test_a_local_cluster_with_no_worker_follows_the_change(fleet):
    with LocalCluster(n_workers=0, memory_limit="256MiB") as cluster:
        fleet.address = cluster.scheduler_address
        new = changed(fleet, cluster.token)
        assert cluster.token == new
        cluster.scale(1)
        with Client(cluster, set_as_default=False) as client:
            assert cluster.dashboard_link == client.dashboard_link
            assert client.submit(abs, -1).result(120) == 1
