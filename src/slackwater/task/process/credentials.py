"""Gives a job's variables to the clients of object stores, which read them only once."""

from __future__ import annotations

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from slackwater.objects.settings import settings_with

FSSPEC_SETTINGS = "fsspec.config"


@contextmanager
def fsspec_settings(variables: dict[str, str]) -> Iterator[None]:
    """Entered before they are set, or an import would make them the process's own."""
    from fsspec import config

    before, changed = dict(config.conf), settings_with(variables)
    config.conf.clear()
    config.conf.update(changed)
    try:
        yield
    finally:
        config.conf.clear()
        config.conf.update(before)


@contextmanager
def own_clients() -> Iterator[None]:
    """No cached client of the process's serves the job, and none of the job's outlasts it."""
    session = _swap_clients(None)
    try:
        yield
    finally:
        _swap_clients(session)


def _swap_clients(session: Any) -> Any:
    """Forgets fsspec's file systems. Replaces boto3's default session, and returns the last."""
    kinds = [spec.AbstractFileSystem] if (spec := sys.modules.get("fsspec.spec")) else []
    for kind in kinds:  # grows as we go
        kind.clear_instance_cache()
        kinds += kind.__subclasses__()
    if boto3 := sys.modules.get("boto3"):
        session, vars(boto3)["DEFAULT_SESSION"] = boto3.DEFAULT_SESSION, session
        return session
    return None
