"""The fence covers what a second run does through its client, and writers in a restored backup."""

import dask
import dask.array as da
import dask.dataframe as dd
import pandas as pd
import pytest
import zarr

from slackwater import DataLost, Variable, wait, worker_client
from tests.cluster.backing_up import back_up, restore


@pytest.mark.parametrize("how", ["child", "once", "variable", "dataset"])
def test_a_second_run_undoes_nothing_through_its_client(fleet, how):
    client, path = fleet.start(1), fleet.folder / "out"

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
    cause = {"child": "file", "once": "submitted"}.get(how, how)
    with pytest.raises(DataLost, match=f"was stopped before.*{cause}"):
        large.result(60)
    assert path.read_text() == Variable("out", client).get() == client.get_dataset("out") == "later"


def test_a_second_run_that_harms_nothing_may_use_its_client(fleet):
    def parent():
        with worker_client() as own:
            (count := Variable()).set(1), count.set(2), count.delete()
            own.publish_dataset(scratch=1), own.unpublish_dataset("scratch")
            Variable("state").set({"is": "ready"})
            own.publish_dataset(state="ready", override=True)
            return bytes(sum(own.gather(own.map(abs, [-400_000, 600_000]))))

    wait(large := fleet.start(1).submit(parent), timeout=60)
    fleet.restart("w0")
    assert len(large.result(60)) == 1_000_000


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
    stopped, harmless = fleet.client().get_dataset("export")
    harmless.result(60)
    with pytest.raises(DataLost, match="was stopped before"):
        stopped.result(60)
    assert paths[0].read_bytes() == b"later" and paths[1].exists()
    stopped.retry()
    stopped.result(60)
    assert paths[0].read_bytes() != b"later"
