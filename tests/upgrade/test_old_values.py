"""Checksums and blocks that a release stored are of use, though values are now stored otherwise."""

import contextlib
import shutil
import tarfile
from pathlib import Path

import pandas as pd
import pytest

from slackwater import Client, LocalCluster, ResultDiverged

from . import old_values, write_columns
from .test_old_folders import worker


@contextlib.contextmanager
def upgraded(version, folder, spilled, name="values"):
    with tarfile.open(Path(__file__).with_name(f"{name}-{version}.tar.xz")) as files:
        files.extractall(folder, filter="data")
    if not spilled:
        shutil.rmtree(folder / "spill", ignore_errors=True)
    settings = {"state_dir": str(folder / "state"), "recovery_wait": 60 if spilled else 0.1}
    environment = {"SLACKWATER_TOKEN": "the token of the old values"}
    with (
        LocalCluster(n_workers=0, env=environment, **settings) as cluster,
        worker(cluster, folder / "spill", environment),
        Client(cluster) as client,
    ):
        yield client


def in_order(frame):
    return frame.sort_values([name for name in ("v", "k") if name in frame])


@pytest.mark.parametrize("version", [2, 3])
def test_what_a_user_has_seen_is_made_again_unless_it_really_differs(version, tmp_path):
    with upgraded(version, tmp_path, spilled=False) as client:
        for name, build in old_values.COLLECTIONS.items():
            got, expected = client.get_dataset(name).compute(), build().compute(scheduler="sync")
            is_renumbered = name == "merged"
            pair = (in_order(each).reset_index(drop=is_renumbered) for each in (got, expected))
            pd.testing.assert_frame_equal(*pair)
        assert (client.get_dataset("view").result() == old_values.view()).all()
        assert client.get_dataset("total").result() == old_values.view().copy().sum()
        assert client.get_dataset("masked").result().tolist() == old_values.masked().tolist()
        with pytest.raises(ResultDiverged):
            client.get_dataset("drawn").result()


@pytest.mark.parametrize("version", [2, 3])
def test_rows_that_were_cut_before_an_upgrade_keep_their_index(version, tmp_path):
    with upgraded(version, tmp_path, spilled=True) as client:
        for kind in old_values.INDEXES:
            expected = pd.concat(old_values.indexed(kind, at) for at in range(3))
            pd.testing.assert_frame_equal(in_order(client.get_dataset(kind).compute()), expected)


def test_what_0_1_stored_as_it_lay_in_memory_is_made_again(tmp_path):
    lazy = write_columns.collections()
    expected = {name: each.compute(scheduler="sync") for name, each in lazy.items()}
    with upgraded(1, tmp_path, spilled=False, name="columns") as client:
        frame, means = (client.get_dataset(name).compute() for name in ("frame", "means"))
    pd.testing.assert_frame_equal(in_order(frame), in_order(expected["frame"]))
    assert (means == expected["means"]).all()
