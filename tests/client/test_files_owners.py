"""A file that a writer replaces stays with those who could read it."""

import os

import dask.dataframe as dd
import pandas as pd
import pytest

OWNER, GROUP = 6500, 7000


@pytest.mark.skipif(os.getuid() != 0, reason="only root can give a file away")
def test_a_rewritten_file_keeps_its_owner_and_group(client, tmp_path):
    (path := tmp_path / "report.csv").touch(0o640)
    os.chown(path, OWNER, GROUP)
    with client.as_current():
        dd.from_pandas(pd.DataFrame({"a": [1]})).to_csv(path, single_file=True)
    assert (path.stat().st_uid, path.stat().st_gid) == (OWNER, GROUP)
