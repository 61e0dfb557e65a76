"""Ordinary programs that a guard stops, though they do nothing that it is there to prevent."""

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater import Event, wait
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(40)})


def test_a_jobs_profile_is_in_its_own_credentials_file(default, tmp_path):
    (file := tmp_path / "keys").write_text("[etl]\naws_access_key_id=a\naws_secret_access_key=b\n")
    variables = {"AWS_SHARED_CREDENTIALS_FILE": str(file), "AWS_PROFILE": "etl"}
    with S3() as s3, default.job_environment(variables):
        s3.objects["t/0.parquet"] = ROWS.to_parquet()
        options = {name: each for name, each in s3.options.items() if name not in ("key", "secret")}
        assert len(dd.read_parquet("s3://bucket/t", storage_options=options).compute()) == 40


def test_an_overwrite_needs_only_the_persisted_partitions_that_it_writes(default, tmp_path):
    def day(number):
        if number == 3:
            raise OSError("this day's file is damaged")
        return pd.DataFrame({"a": [number]})

    wait(days := dd.from_map(day, range(4), meta={"a": int}).persist())
    days.partitions[:3].to_parquet(tmp_path, overwrite=True)
    assert len(pd.read_parquet(tmp_path)) == 3


def test_nor_does_that_of_an_array_wait_for_other_chunks(default, tmp_path):
    def chunk(block):
        if block[0] == 3:
            Event("the last chunk may end").wait(60)
            raise OSError("this chunk is damaged")
        return block

    values = da.arange(4, chunks=1).map_blocks(chunk, meta=np.array([0])).persist()
    try:
        values[:3].to_zarr(str(tmp_path), mode="w")
    finally:
        Event("the last chunk may end").set()
    with pytest.raises(OSError, match="damaged"):
        values.to_zarr(str(tmp_path), mode="w")
    assert da.from_zarr(str(tmp_path)).compute().tolist() == [0, 1, 2]
