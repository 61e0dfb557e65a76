"""The releases of Dask that the tests have passed with. pyproject.toml states the same range."""

from __future__ import annotations

from typing import Any

OLDEST = (2026, 8)
NEWEST = (2027, 1)


def check_version(dask: Any) -> None:
    version: str = dask.__version__
    year, month, *_ = version.split(".")
    if not (year.isdigit() and month.isdigit() and OLDEST <= (int(year), int(month)) <= NEWEST):
        oldest, newest = (f"{year}.{month}" for year, month in (OLDEST, NEWEST))
        raise ImportError(
            f"Slackwater needs a Dask from {oldest} to {newest}, and this is {version}. "
            f"Run: pip install 'dask=={newest}.*'"
        )
