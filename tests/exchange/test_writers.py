"""Writers that spare memory give the bytes that Dask's own give."""

import contextlib

import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.io.json import write_json_partition

from slackwater.dask_compat.exchanges import declaring, writers


def table():
    n = np.random.default_rng(0).integers(0, 7, 500)
    columns = {
        "number": n,
        "float": np.where(n == 3, np.nan, n / 7),
        "text": pd.array(np.where(n == 2, None, np.char.add("é\n", n.astype(str))), "str"),
        "category": pd.Categorical(n % 3, [2, 1, 0, 5]),
        "nullable": pd.array(np.where(n == 1, None, n), "Int64"),
        "time": pd.to_datetime(n * 10**9 + 1).tz_localize("Europe/Paris"),
        "naive": pd.to_datetime(n * 10**9),
        "row": np.arange(500),
    }
    return pd.DataFrame(columns)


def files_in(folder):
    return {f.relative_to(folder): f.read_bytes() for f in folder.rglob("*") if f.is_file()}


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
@pytest.mark.parametrize("frame", [table(), table()[:0], table().text])
def test_json_in_slices(monkeypatch, tmp_path, frame, encoding, indent):
    monkeypatch.setattr(writers, "JSON_CELLS", 50)
    options = {"orient": "records", "lines": True, "date_format": "iso", "force_ascii": False}
    options["indent"] = indent
    for name, write in ("ours", writers.write_json_partition), ("dask's", write_json_partition):
        write(frame, fsspec.open(tmp_path / name, "wt", encoding=encoding), options)
    assert (tmp_path / "ours").read_bytes() == (tmp_path / "dask's").read_bytes()


@pytest.mark.parametrize("write_index", [True, False])
@pytest.mark.parametrize("by", ["number", "float", "nullable", "category", ["category", "number"]])
def test_parquet_in_folders(tmp_path, by, write_index):
    for name, context in ("ours", declaring), ("dask's", contextlib.nullcontext):
        with context():
            options = {"write_index": write_index, "compute_kwargs": {"scheduler": "sync"}}
            dd.from_pandas(table(), 2).to_parquet(tmp_path / name, partition_on=by, **options)
    assert files_in(tmp_path / "ours") == files_in(tmp_path / "dask's") != {}
