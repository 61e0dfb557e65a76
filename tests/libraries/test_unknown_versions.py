"""A library that is not as Slackwater expects still imports, and is refused where it matters."""

import subprocess
import sys
from types import ModuleType

import pytest

from slackwater import Client
from slackwater.system import imports


@pytest.fixture
def library(tmp_path, monkeypatch):
    """One whose `writing` module relies on a change that does not fit it."""
    monkeypatch.setattr(imports, "_changes", {})
    monkeypatch.setattr(imports, "_misfits", {})
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "oddlib").mkdir()
    call = "def call(client):\n    return client.submit(abs, -1).result()\n"
    (tmp_path / "oddlib/__init__.py").write_text(f"__version__ = '9.9'\n{call}")
    (tmp_path / "oddlib/writing.py").write_text(call)
    imports.after_import("oddlib", lambda module: module.renamed, needed_by="oddlib.writing")
    yield __import__("oddlib.writing")
    del sys.modules["oddlib"], sys.modules["oddlib.writing"]


def test_only_the_calls_that_rely_on_a_change_are_refused(client, library):
    assert library.call(client) == 1
    with pytest.raises(imports.UnknownVersion, match=r"oddlib 9\.9 .*renamed"):
        library.writing.call(client)


def test_every_change_of_ours_bears_a_library_that_has_none_of_its_names(monkeypatch):
    assert Client and {"dask", "dask.array.core", "distributed", "xarray"} <= set(imports._changes)
    ours = {name: each for name, each in imports._changes.items() if "slackwater" not in name}
    only_awaited = {"pandas", "pyarrow.dataset", "pyarrow.parquet"}  # by the bridge
    for name, changes in ours.items():
        monkeypatch.setattr(imports, "_changes", {})
        monkeypatch.setattr(imports, "_misfits", {})
        monkeypatch.setitem(sys.modules, name, ModuleType(name))
        for change, needed_by in changes.items():
            imports.after_import(name, change, needed_by)
        named = [name.partition(".")[0] in each for each in imports._misfits.values()]
        is_bridges = {getattr(each, "__module__", "") for each in changes} == {"slackwater.bridge"}
        assert named == ([] if name in only_awaited and is_bridges else [True]), name
        monkeypatch.undo()


def run(code):
    return subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)


def test_an_unknown_dask_works_until_a_client_is_made():
    done = run("""
import dask
dask.__version__ = "2099.1.0"
from slackwater import Client
import dask.bag
print(dask.bag.range(3, 1).sum().compute(scheduler="sync"))
Client()
""")
    assert done.stdout == "3\n"
    assert "can't work with dask 2099.1.0" in done.stderr.splitlines()[-1]


@pytest.mark.parametrize(("name", "outcome"), [("_get_scheduler", "4.0"), ("other", "xarray 20")])
def test_an_older_xarray_writes_and_an_unknown_one_only_computes(cluster, tmp_path, name, outcome):
    done = run(f"""
import xarray
locks = xarray.backends.locks
locks.{name} = locks.get_dask_scheduler
del locks.get_dask_scheduler
import slackwater
locks.get_dask_scheduler = locks.{name}  # for the rest of this xarray
with slackwater.Client({cluster.scheduler_address!r}):
    data = xarray.Dataset({{"x": ("t", [1.0, 3.0])}}).chunk(1)
    print(float(data.x.mean()))
    try:
        data.to_netcdf("{tmp_path}/x.nc", compute=False).compute()
        print(float(xarray.load_dataset("{tmp_path}/x.nc").x.sum()))
    except RuntimeError as error:
        print(error)
""")
    computed, written = done.stdout.splitlines()
    assert computed == "2.0" and outcome in written
