"""Ordinary programs that a guard stops, though they do nothing that it is there to prevent."""

import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import wait
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(40)})


def test_a_jobs_profile_is_in_its_own_credentials_file(default, tmp_path):
    (file := tmp_path / "keys").write_text("[etl]\naws_access_key_id=a\naws_secret_access_key=b\n")
    variables = {"AWS_SHARED_CREDENTIALS_FILE": str(file), "AWS_PROFILE": "etl"}
    with S3() as s3, default.job_environment(variables):
        s3.objects["t/0.parquet"] = ROWS.to_parquet()
        options = {name: each for name, each in s3.options.items() if name not in ("key", "secret")}
        assert len(dd.read_parquet("s3://bucket/t", storage_options=options).compute()) == 40


@pytest.mark.xfail(strict=True, reason="journal/bugs/unused-partition-fails-an-overwrite.md")
def test_an_overwrite_needs_only_the_persisted_partitions_that_it_writes(default, tmp_path):
    def day(number):
        if number == 3:
            raise OSError("this day's file is damaged")
        return pd.DataFrame({"a": [number]})

    wait(days := dd.from_map(day, range(4), meta={"a": int}).persist())
    days.partitions[:3].to_parquet(tmp_path, overwrite=True)
    assert len(pd.read_parquet(tmp_path)) == 3
