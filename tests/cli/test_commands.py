import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import CancelledError, ThreadPoolExecutor
from pathlib import Path

import pytest

from slackwater import Client, LocalCluster
from slackwater.cli import main, tables
from slackwater.net.tokens import find_token, published_token, token_path
from tests.deploy.processes import descendants, eventually, free_port, is_running
from tests.observe.snapshots import AWKWARD, make_status


@pytest.fixture
def start(tmp_path, monkeypatch):
    """Starts a command whose output and temporary files go under tmp_path."""
    monkeypatch.delenv("SLACKWATER_TOKEN", raising=False)
    (tmp_path / "tmp").mkdir()
    with contextlib.ExitStack() as stack:
        log = stack.enter_context(open(tmp_path / "log", "ab"))

        def start(*arguments):
            process = subprocess.Popen(
                [sys.executable, "-m", "slackwater", *map(str, arguments)],
                stdout=log,
                stderr=log,
                env={**os.environ, "TMPDIR": str(tmp_path / "tmp")},
                cwd=tmp_path,
            )
            stack.enter_context(process)
            stack.callback(process.send_signal, signal.SIGINT)
            return process

        yield start


@pytest.fixture
def say(capsys):
    def say(*arguments):
        assert main(arguments) == 0, capsys.readouterr().err
        return capsys.readouterr().out

    return say


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("", "COMMAND"),
        ("stats", "invalid choice"),
        ("worker --memory-limt 1GB", "did you mean --memory-limit?"),
        ("worker --memory-limit 10MiB", "memory_limit must be at least"),
        ("worker http://localhost:1", "scheme"),
        ("up --spill-at 0.9 --pause-at 0.5", "spill_at must be below pause_at"),
        ("up --nodes -1", "number of workers"),
        ("nodes --nodes many", "--nodes"),
        ("scheduler --config missing.toml", "missing.toml"),
        ("scheduler --log-level loud", "log_level"),
        ("scheduler --state-dir /dev/null/state", "/dev/null/state"),
        ("status --timeout nan", "timeout"),
    ],
)
def test_a_mistake_gets_one_line(capsys, line, message):
    assert main(line.split()) == 2
    (error,) = capsys.readouterr().err.splitlines()
    assert message in error


def test_no_scheduler_gets_one_line(capsys):
    address = f"127.0.0.1:{free_port()}"
    assert main(["status", "--address", address, "--timeout", "0.2"]) == 1
    (error,) = capsys.readouterr().err.splitlines()
    assert address in error


def test_a_worker_imports_nothing_heavy():
    script = (
        "import sys, slackwater.cli.servers, slackwater.deploy.scratch\n"
        "import slackwater.runtime.worker.main\n"
        "print(*{name.partition('.')[0] for name in sys.modules})"
    )
    loaded = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "slackwater" in loaded
    assert not loaded & {"numpy", "dask", "cloudpickle", "rich", "aiohttp", "cryptography"}


def test_a_worker_waits_for_a_token_that_survives_a_restart(start, tmp_path):
    port = free_port()
    with published_token(port, "left by a scheduler that was killed"):
        worker = start("worker", f"tcp://127.0.0.1:{port}", "--memory-limit", "256MiB")
        scheduler = start("scheduler", "--port", port)
        eventually(lambda: "Scheduler at" in (tmp_path / "log").read_text())
    token = find_token(port)
    with Client(f"127.0.0.1:{port}", set_as_default=False) as client:
        assert client.submit(abs, -1).result() == 1
        scheduler.kill()
        scheduler.wait()
        scheduler = start("scheduler", "--port", port)
        assert client.submit(abs, -2).result() == 2
    assert (tmp_path / "slackwater-state/token").stat().st_mode & 0o077 == 0
    for process in (worker, scheduler):
        assert token not in Path(f"/proc/{process.pid}/cmdline").read_text()
        process.send_signal(signal.SIGINT)
        process.wait(60)
    assert token not in (tmp_path / "log").read_text()
    assert not token_path(port).exists()
    assert not list((tmp_path / "tmp").iterdir())


def test_up_and_nodes_restart_retire_drain_and_clean_up(start, say, tmp_path, monkeypatch):
    port = free_port()
    monkeypatch.setenv("SLACKWATER_ADDRESS", f"tcp://127.0.0.1:{port}")
    monkeypatch.setenv("SLACKWATER_MEMORY_LIMIT", "256MiB")
    up, nodes = start("up", "--nodes", 1, "--port", port), start("nodes", "--nodes=2", "--name=n")
    eventually(lambda: "Ctrl-C" in (tmp_path / "log").read_text())
    with Client(os.environ["SLACKWATER_ADDRESS"], set_as_default=False) as client:

        def names():
            return sorted(worker["name"] for worker in client.ask("workers"))

        def node_group():
            return client.submit(os.getsid, 0, workers=["n-0"], pure=False).result()

        eventually(lambda: names() == ["0", "n-0", "n-1"])
        first = node_group()
        os.kill(first, signal.SIGKILL)
        eventually(lambda: not is_running(first))
        assert node_group() != first

        assert say("retire", "n-1") == "Retired n-1\n"
        assert main(["retire", "n-7"]) == 1
        started = descendants(up.pid) + descendants(nodes.pid)
        nodes.terminate()
        assert nodes.wait(60) == 0
        assert names() == ["0"]
    up.send_signal(signal.SIGINT)
    assert up.wait(60) == 0
    eventually(lambda: not any(map(is_running, started)))
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["log", "tmp"]
    assert "Traceback" not in (tmp_path / "log").read_text()


@pytest.mark.parametrize("command", [["worker"], ["nodes", "--nodes", 1]], ids=["worker", "nodes"])
def test_results_that_go_with_a_temporary_spill_folder_give_status_3(start, tmp_path, command):
    with LocalCluster(n_workers=0) as cluster, Client(cluster, set_as_default=False) as client:
        worker = start(*command, cluster.scheduler_address, "--memory-limit", "256MiB")
        (noise := client.submit(os.urandom, 2_000_000)).result()
        worker.send_signal(signal.SIGUSR1)
        assert worker.wait(60) == 3
        assert "temporary spill folder" in (tmp_path / "log").read_text()
        del noise


def test_nodes_that_start_again_in_one_folder_recompute_nothing(start, tmp_path):
    with LocalCluster(n_workers=0) as cluster, Client(cluster, set_as_default=False) as client:
        flags = (
            "--nodes",
            1,
            "--name",
            "n",
            "--memory-limit",
            "256MiB",
            "--spill-dir",
            tmp_path / "d",
        )
        nodes = start("nodes", cluster.scheduler_address, *flags)
        noise = client.submit(os.urandom, 100_000)
        seen = noise.result()
        nodes.send_signal(signal.SIGUSR1)
        assert nodes.wait(60) == 0
        nodes = start("nodes", cluster.scheduler_address, *flags)
        assert client.submit(bytes, noise).result() == seen
        nodes.send_signal(signal.SIGINT)
        nodes.wait(60)
        nodes = start("nodes", cluster.scheduler_address, *flags)
        assert client.submit(bytes, noise, pure=False).result() == seen
        del noise
        eventually(lambda: not any(each["on_disk"] for each in client.ask("workers")))
        nodes.terminate()
        nodes.wait(60)
    assert not [path for path in (tmp_path / "d").rglob("*")]


def test_nodes_that_are_refused_stop_with_one_line(start, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("SLACKWATER_TOKEN", "not the cluster's")
    assert start("nodes", cluster.scheduler_address, "--nodes", 2).wait(60) == 2
    (error,) = (tmp_path / "log").read_text().splitlines()
    assert "wrong token" in error


def test_an_operator_finds_explains_cancels_and_reports(say, cluster, client, monkeypatch):
    monkeypatch.setenv("SLACKWATER_ADDRESS", cluster.scheduler_address)
    held = client.submit(bytes, 40 << 20, key=("lookup", 3))
    held.result()
    eventually(lambda: "('lookup', 3)" in say("status"))
    for spelling in ("('lookup', 3)", '("lookup",3)', " (lookup, 3) "):
        (explanation,) = json.loads(say("explain", spelling, "--json"))
        assert explanation["holders"]
    assert "Held by" in say("explain", "lookup,", "3")

    def jobs():
        return {job["id"]: job for job in json.loads(say("status", "--json"))["jobs"]}

    before = jobs()
    with ThreadPoolExecutor(1) as pool:
        stuck = pool.submit(client.get, {"nap": (time.sleep, 120)}, "nap")
        (job,) = eventually(lambda: jobs().keys() - before.keys())
        say("cancel", job)
        with pytest.raises(CancelledError):
            stuck.result(60)
    assert "cancelled" in say("report", job)
    for mistake in (["explain", "nothing"], ["report", "1-1"], ["cancel", job]):
        assert main(mistake) == 1


def test_the_printed_link_opens_the_metrics(say, cluster):
    assert cluster.dashboard_link in say("status", "--address", cluster.scheduler_address)
    assert cluster.dashboard_link in say("status", cluster.scheduler_address)
    base, key = cluster.dashboard_link.split("#key=")
    request = urllib.request.Request(f"{base}metrics", headers={"Authorization": f"Bearer {key}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        assert b"slackwater_slots 2.0" in response.read()


def test_a_large_cluster_fits_a_screen_and_users_text_stays_text(capsys):
    tables.show_status(make_status(2000, AWKWARD), "link", every_worker=False)
    text = capsys.readouterr().out
    assert text.count("paused: its disk is full") == 20
    assert "--all lists 1,968 more" in text
    assert len(text.splitlines()) < 80
    assert "\x1b" not in text
    assert r"\n\x1b[2J[bold]é表" in text
