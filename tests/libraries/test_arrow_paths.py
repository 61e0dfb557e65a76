"""A relative path with an Arrow file system is the client's."""

import dask.dataframe as dd
import pandas as pd
import pytest
from fsspec.implementations.arrow import ArrowFSWrapper
from pyarrow.fs import LocalFileSystem

pytestmark = pytest.mark.parametrize(
    "options",
    [{}, {"filesystem": LocalFileSystem()}, {"filesystem": ArrowFSWrapper(LocalFileSystem())}],
)


@pytest.fixture
def folders(fleet, tmp_path, monkeypatch):
    fleet.start(workers=1, cap="512MiB")
    for folder, owner in ((tmp_path / "client", "client"), (tmp_path, "worker")):
        (folder / "data").mkdir(parents=True)
        pd.DataFrame({"owner": [owner]}).to_parquet(folder / "data" / "part.0.parquet")
    monkeypatch.chdir(tmp_path / "client")
    with fleet.client(set_as_default=True):
        yield


def test_read_parquet_reads_where_the_client_means(folders, options):
    assert dd.read_parquet("data", **options).compute().owner.tolist() == ["client"]


def test_to_parquet_writes_where_the_client_means(folders, options):
    dd.from_pandas(pd.DataFrame({"owner": ["new"]})).to_parquet("data", **options)
    assert pd.read_parquet("data").owner.tolist() == ["new"]


def test_overwriting_spares_the_working_folder(folders, options):
    with pytest.raises(ValueError, match="current working directory"):
        dd.from_pandas(pd.DataFrame({"owner": ["new"]})).to_parquet(".", overwrite=True, **options)
    assert pd.read_parquet("data").owner.tolist() == ["client"]


@pytest.mark.parametrize("source", ["data", "./data/part.0.parquet"])
def test_overwriting_spares_the_folder_that_is_read(folders, options, source):
    with pytest.raises(ValueError, match="that you are reading"):
        frame = dd.read_parquet(source, **options)
        frame.to_parquet("data", overwrite=True, filesystem=LocalFileSystem())
    assert pd.read_parquet("data").owner.tolist() == ["client"]
