"""Dask's private names are used in one package, for the versions that are declared."""

import re
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from slackwater.dask_compat import version
from tests.deploy.processes import free_port

ROOT = Path(__file__).parents[2]


def test_only_one_package_imports_private_names():
    private = re.compile(r"^\s*(from|import) (dask|distributed|joblib)\S*(\._| import .*\b_)", re.M)
    users = {path for path in (ROOT / "src").rglob("*.py") if private.search(path.read_text())}
    assert {path.relative_to(ROOT).parts[2] for path in users} == {"dask_compat"}


def test_the_declared_versions_are_the_checked_ones():
    needs = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    (year, month), oldest = version.NEWEST, version.OLDEST
    assert f"dask>={oldest[0]}.{oldest[1]},<{year}.{month + 1}" in needs


@pytest.mark.parametrize("found", ["2025.12.0", "2099.1.0", "0+unknown.1"])
@pytest.mark.parametrize("use", ["slackwater.Client({!r})", "sys.exit(main(['worker', {!r}]))"])
def test_another_version_is_refused_by_name(tmp_path, found, use):
    """Clients go by the module, and workers by what is installed."""
    (tmp_path / f"dask-{found}.dist-info").mkdir()
    script = f"import sys, dask; dask.__version__ = {found!r}; sys.path.insert(0, '.')\n"
    script += "import slackwater; from slackwater.cli import main\n"
    script += use.format(f"tcp://127.0.0.1:{free_port()}")
    done = subprocess.run(
        [sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True, timeout=60
    )
    refusal = done.stderr.splitlines()[-1]
    assert done.returncode and f"can't work with dask {found} " in refusal, done.stderr
    assert "pip install 'dask=={}.{}.*'".format(*version.NEWEST) in refusal


def test_dasks_cache_of_divisions_can_be_counted_and_emptied(client):
    import dask.dataframe as dd
    from dask.dataframe.dask_expr._shuffle import divisions_lru

    divisions_lru.data = type(divisions_lru.data)()
    assert len(divisions_lru) == 0
    with client.as_current():
        assert dd.from_dict({"x": [3, 1, 4, 2]}, 2).set_index("x").divisions
    assert len(divisions_lru) == len(divisions_lru.data) == 1
