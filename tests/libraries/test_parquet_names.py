"""A Parquet writer that starts again adds each row once, though its files get other names."""

import os
import uuid

import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import Event
from tests.deploy.processes import eventually
from tests.libraries.s3 import S3
from tests.libraries.test_updates_in_place import lost_once_written

ROWS = pd.DataFrame({"n": range(4), "batch": "older"})


def in_new_batches(note):
    rows = lost_once_written(dd.from_pandas(ROWS, 2), note)
    return rows.map_partitions(lambda part: part.assign(batch=f"b{uuid.uuid4().hex}"))


@pytest.mark.parametrize(
    "how",
    [
        {"partition_on": "batch"},
        {"partition_on": "batch", "filesystem": "arrow"},
        {"partition_on": "batch", "write_metadata_file": True},
        {"name_function": lambda number: f"{number}-{uuid.uuid4().hex}.parquet"},
    ],
    ids=["folders", "arrow", "metadata", "names"],
)
def test_a_lost_runs_files_are_taken_back(default, tmp_path, how):
    dd.from_pandas(ROWS, 2).to_parquet(folder := tmp_path / "rows", **how)
    in_new_batches(note := tmp_path / "died").to_parquet(folder, **how)
    assert note.exists() and sorted(pd.read_parquet(folder).n) == sorted([*ROWS.n] * 2)
    assert not [name for name in os.listdir(folder) if name.startswith(".")]


def test_a_write_that_ends_leaves_anothers_notes(default, tmp_path):
    def hold_the_second_run(part):
        if note.exists():
            Event(f"{note} again").set()
            Event(f"{note} go on").wait()
        return part

    note, folder = tmp_path / "died", tmp_path / "rows"
    rows = dd.from_pandas(ROWS, 1).map_partitions(hold_the_second_run, meta=ROWS)
    rows = lost_once_written(rows, note).map_partitions(
        lambda p: p.assign(batch=f"b{uuid.uuid4()}")
    )
    first = default.compute(rows.to_parquet(folder, partition_on="batch", compute=False))
    Event(f"{note} again").wait()
    dd.from_pandas(ROWS, 1).to_parquet(folder, partition_on="batch")
    Event(f"{note} go on").set()
    first.result()
    assert sorted(pd.read_parquet(folder).n) == sorted([*ROWS.n] * 2)


def test_a_finished_writer_whose_result_is_lost_writes_again(fleet):
    def part(number):
        if number:
            Event("second").set()
            Event("go on").wait()
        return ROWS

    fleet.scheduler()
    fleet.worker("w0", cap="1GiB", slots=2)
    client, folder = fleet.client(set_as_default=True), fleet.folder / "rows"
    large = {"write_metadata_file": True, "custom_metadata": {"a": os.urandom(400_000).hex()}}
    rows = dd.from_map(part, [0, 1], meta=ROWS)
    written = client.compute(rows.to_parquet(folder, partition_on="n", compute=False, **large))
    Event("second").wait()
    eventually(lambda: "toparquetdata" in str(client.has_what()))
    fleet.processes["w0"].kill()
    fleet.worker("w1", cap="1GiB")
    Event("go on").set()
    written.result(120)
    assert len(pd.read_parquet(folder)) == 2 * len(ROWS)


@pytest.mark.parametrize(
    "how",
    [
        {"name_function": lambda number: f"{number}-{uuid.uuid4().hex}.parquet"},
        {"partition_on": "n"},
    ],
    ids=["names", "same folders"],
)
def test_a_lost_run_leaves_no_other_objects(default, tmp_path, how):
    with S3() as s3:
        rows = in_new_batches(tmp_path / "died")
        rows.to_parquet("s3://bucket/rows", storage_options=s3.options, **how)
        assert len(s3.objects) == (len(ROWS) if "partition_on" in how else rows.npartitions)


def test_a_lost_run_whose_rows_change_folders_fails_before_it_repeats_them(default, tmp_path):
    with S3() as s3:
        rows = in_new_batches(tmp_path / "died").partitions[0]
        with pytest.raises(RuntimeError, match="would be in the dataset twice"):
            rows.to_parquet("s3://bucket/rows", storage_options=s3.options, partition_on="batch")
        assert len(s3.objects) == 1
