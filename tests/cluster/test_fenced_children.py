"""The fence covers what a second run does through its client, and writers in a restored backup."""

import dask
import dask.array as da
import dask.dataframe as dd
import pandas as pd
import pytest
import zarr

from slackwater import DataLost, Event, Lock, Variable, wait, worker_client
from tests.cluster.backing_up import back_up, restore, resumed


@pytest.mark.parametrize("is_saved", [True, False])
@pytest.mark.parametrize("how", ["child", "once", "variable", "dataset"])
def test_a_parent_whose_worker_is_lost_undoes_nothing_through_its_client(fleet, how, is_saved):
    client, path = fleet.start(1, *["--saved-per-user=0"] * (not is_saved)), fleet.folder / "out"

    def add(text):
        with path.open("a") as file:
            file.write(text)

    def parent():
        with worker_client() as own:
            if how == "child":
                own.submit(path.write_text, "first").result()
            elif how == "once":
                with dask.annotate(once=True):
                    own.submit(add, "first").result()
            elif how == "variable":
                Variable("out").set("first")
            else:
                own.publish_dataset(out="first", override=True)
        return bytes(1_000_000)

    wait(large := client.submit(parent), timeout=60)
    path.write_text("later")
    Variable("out", client).set("later")
    client.publish_dataset(out="later", override=True)
    fleet.restart("w0")
    if is_saved or how == "child":
        assert len(large.result(60)) == 1_000_000
    else:
        cause = {"once": "submitted"}.get(how, how)
        with pytest.raises(DataLost, match=f"was stopped before.*{cause}"):
            large.result(60)
    assert path.read_text() == Variable("out", client).get() == client.get_dataset("out") == "later"


def test_a_second_run_that_changes_nothing_may_use_its_client(fleet):
    client = fleet.start(1)
    Variable("state", client).set("ready"), client.publish_dataset(state="ready")

    def parent():
        with worker_client() as own, Lock("shared"):
            assert Variable("state").get() == own.get_dataset("state")
            return bytes(sum(own.gather(own.map(abs, [-400_000, 600_000]))))

    wait(large := client.submit(parent), timeout=60)
    fleet.restart("w0")
    assert len(large.result(60)) == 1_000_000


def test_a_second_run_does_not_wait_for_a_child_that_was_stopped(fleet):
    def parent():
        with worker_client() as own:
            child = own.submit((done := Event()).set)
            return done.wait(), child.result(), bytes(1_000_000)

    wait(large := fleet.start(1, "--saved-per-user=0").submit(parent), timeout=60)
    fleet.restart("w0")
    with pytest.raises(DataLost, match="was stopped before"):
        large.result(60)


@pytest.mark.parametrize("kind", ["csv", "zarr"])
def test_a_restored_writer_adds_files_but_replaces_none_until_it_is_retried(fleet, kind):
    client, out = fleet.start(workers=0), fleet.folder / "out"
    if kind == "csv":
        frame = dd.from_pandas(pd.DataFrame({"n": [1, 2]}), 2)
        steps, paths = frame.to_csv(f"{out}/*", compute=False), [out / "0", out / "1"]
    else:
        arrays = [zarr.create_array(out / name, shape=2, dtype=float) for name in "01"]
        steps = [da.ones(2).to_zarr(each, compute=False) for each in arrays]
        paths = [out / name / "c" / "0" for name in "01"]
    client.publish_dataset(export=client.compute(steps))
    client.close()
    back_up(fleet, "backup")
    paths[0].parent.mkdir(exist_ok=True)
    paths[0].write_bytes(b"later")
    restore(fleet, "backup")
    fleet.worker("w0", "1GiB")
    stopped, harmless = resumed(fleet.client()).get_dataset("export")
    harmless.result(60)
    with pytest.raises(DataLost, match="was stopped before"):
        stopped.result(60)
    assert paths[0].read_bytes() == b"later" and paths[1].exists()
    stopped.retry()
    stopped.result(60)
    assert paths[0].read_bytes() != b"later"
