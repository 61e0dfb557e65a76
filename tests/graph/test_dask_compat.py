"""Dask's private names are used in one package, for the versions that are declared."""

import re
import tomllib
from pathlib import Path

import pytest

from slackwater.dask_compat import version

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
def test_another_version_is_refused(found):
    with pytest.raises(ValueError, match="pip install"):
        version.check_version(found)
