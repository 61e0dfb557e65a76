"""What a release left on disk, killed with jobs unfinished, opens whole."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import zlib
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from slackwater import Client, Event, LocalCluster, Lock, Queue, Semaphore, Variable
from slackwater.net import scheduler_file
from slackwater.net.tokens import user_token
from tests.cluster.rig import eventually

TOKEN = "the token of the old folders"
TABLE = pd.DataFrame({"key": np.arange(600) % 7, "value": np.arange(600.0)})


def is_shuffled(client, frame):
    parts = client.gather(client.compute(frame.to_delayed()))
    apart = sum(part.key.nunique() for part in parts) == 7
    return apart and pd.concat(parts).sort_index().equals(TABLE)


def since_format_1(client, datasets):
    get = client.get_dataset
    assert len(client.list_datasets()) == datasets and "gone" not in client.list_datasets()
    assert get("prices").result() == "tuesday"
    assert np.array_equal(get("large").result(), np.arange(20_000))
    assert np.array_equal(get("seen").result(), 2 * np.arange(20_000))
    assert get("seen_frame").result().equals(TABLE.cumsum())
    with pytest.raises(ZeroDivisionError):
        get("failed").result()

    assert is_shuffled(client, get("shuffled")) and is_shuffled(client, get("staged"))
    assert get("sums").compute().to_dict() == (2 * TABLE.groupby("key").value.sum()).to_dict()
    joined = get("joined").compute().sort_values("value", ignore_index=True)
    assert joined.equals(TABLE.merge(TABLE, on="value"))
    assert np.array_equal(get("rechunked").compute(), np.arange(3600).reshape(60, 60))
    groups = {digit: sorted(members) for digit, members in get("grouped").compute()}
    assert groups == {digit: list(range(digit, 100, 10)) for digit in range(10)}
    assert get("total").result() == 5050
    assert get("chain").result() == 45
    assert client.gather(get("mapped")) == [0, 3, 6, 9, 12]
    assert client.submit(eval, "__import__('old_helpers').triple(7)").result() == 21


def since_format_2(client, cluster):
    assert client.get_dataset("plain_graph").result() == 26
    assert is_shuffled(client, client.get_dataset("half_cut"))

    assert Variable("plain").get() == {"day": "tuesday"}
    assert np.array_equal(Variable("future").get().result(), np.arange(1, 20_001))
    with pytest.raises(TimeoutError):
        Variable("deleted").get(timeout=0.05)
    assert (Queue("orders").qsize(), Queue("orders").maxsize) == (3, 5)
    assert Event("started").is_set()
    assert Lock("held").locked() and not Lock("released").locked()
    assert Semaphore(3, "seats").get_value() == 1

    (bob,) = (user for user in client.ask("users") if user["name"] == "bob")
    assert (bob["weight"], bob["kept_quota"], bob["state_quota"]) == (4, 10**9, 10**8)
    Client(cluster.scheduler_address, token=user_token(TOKEN, 11), set_as_default=False).close()
    with pytest.raises(PermissionError):
        Client(cluster.scheduler_address, token=user_token(TOKEN, 12), set_as_default=False)


def check_spilled(client):
    drawn, checksums = client.get_dataset("drawn")
    assert [zlib.crc32(each) for each in client.gather(drawn)] == checksums


def unpack(version, folder):
    with tarfile.open(Path(__file__).with_name(f"format-{version}.tar.xz")) as files:
        files.extractall(folder, filter="data")


@contextlib.contextmanager
def worker(cluster, spill, environment):
    command = [sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address, "--name=0"]
    command += ["--memory-limit=512MiB", "--resources=LATER=1", f"--spill-dir={spill}"]
    with subprocess.Popen(command, env=os.environ | environment) as process:
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)


@pytest.mark.parametrize(
    ("version", "spilled"), [(1, False), *itertools.product(range(2, 8), [False, True])]
)
def test_published_data_and_unfinished_jobs_survive_an_upgrade(version, spilled, tmp_path):
    """Without the spill folder, results that a user has seen must be made again the same."""
    unpack(version, tmp_path)
    if not spilled:
        shutil.rmtree(tmp_path / "spill", ignore_errors=True)
    mark = tmp_path / "mark"
    settings = {"state_dir": str(tmp_path / "state"), "recovery_wait": 60 if spilled else 0.1}
    environment = {"MARK": str(mark), "SLACKWATER_TOKEN": TOKEN}
    with (
        LocalCluster(n_workers=0, env=environment, **settings) as cluster,
        worker(cluster, tmp_path / "spill", environment),
        Client(cluster) as client,
    ):

        def check():
            since_format_1(client, 14 if version == 1 else 17)
            if version >= 2:
                since_format_2(client, cluster)
            if spilled:
                check_spilled(client)

        check()
        eventually(mark.exists)
        cluster.scheduler_process.kill()  # what this version made of the folder must open too
        check()
        if version >= 2:
            first, future, last = Queue("orders").get(batch=True)
            assert (first, future.result(), last) == ("first", 12, b"x" * 100_000)
            Lock("held").reset()
            assert Lock("held").acquire(timeout=30)


def test_an_old_scheduler_file_is_read(tmp_path):
    unpack(2, tmp_path)
    address, token = scheduler_file.read(tmp_path / "scheduler.json", 0)
    assert address.startswith("tcp://127.0.0.1:") and token == TOKEN
