"""A state folder that a release left, killed with jobs unfinished, opens whole."""

import tarfile
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from slackwater import Client, LocalCluster
from tests.cluster.rig import eventually

TABLE = pd.DataFrame({"key": np.arange(600) % 7, "value": np.arange(600.0)})


def check(client):
    get = client.get_dataset
    assert len(client.list_datasets()) == 14 and "gone" not in client.list_datasets()
    assert get("prices").result() == "tuesday"
    assert np.array_equal(get("large").result(), np.arange(20_000))
    assert np.array_equal(get("seen").result(), 2 * np.arange(20_000))
    assert get("seen_frame").result().equals(TABLE.cumsum())
    with pytest.raises(ZeroDivisionError):
        get("failed").result()

    for name in ("shuffled", "staged"):
        parts = client.gather(client.compute(get(name).to_delayed()))
        assert pd.concat(parts).sort_index().equals(TABLE)
        assert sum(part.key.nunique() for part in parts) == 7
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


@pytest.mark.parametrize("archive", sorted(Path(__file__).parent.glob("format-*.tar.xz")))
def test_published_data_and_unfinished_jobs_survive_an_upgrade(archive, tmp_path):
    with tarfile.open(archive) as files:
        files.extractall(tmp_path, filter="data")
    mark = tmp_path / "mark"
    settings = {"state_dir": str(tmp_path / "state"), "recovery_wait": 0.1, "env": {"MARK": mark}}
    with (
        LocalCluster(n_workers=1, memory_limit="512MiB", **settings) as cluster,
        Client(cluster) as client,
    ):
        check(client)
        eventually(mark.exists)
        cluster.scheduler_process.kill()  # what this version made of the folder must open too
        check(client)
