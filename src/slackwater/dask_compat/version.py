"""The releases of Dask that the tests have passed with. pyproject.toml states the same range."""

from __future__ import annotations

OLDEST = (2026, 8)
NEWEST = (2027, 1)


def check_version(version: str) -> None:
    year, month, *_ = f"{version}.".split(".")
    if not (year.isdigit() and month.isdigit() and OLDEST <= (int(year), int(month)) <= NEWEST):
        oldest, newest = (f"{year}.{month}" for year, month in (OLDEST, NEWEST))
        raise ValueError(f"it needs {oldest} to {newest}: run pip install 'dask=={newest}.*'")
