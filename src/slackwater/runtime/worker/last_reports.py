"""Keeps a stopping worker's unrecorded reports beside its spill file, for its successor."""

from __future__ import annotations

import contextlib
import logging
from pathlib import Path

from msgspec import DecodeError, msgpack
from msgspec.structs import astuple

from slackwater.core.worker.reports import Unrecorded

log = logging.getLogger(__name__)


def _path(spill_file: Path) -> Path:
    return spill_file.with_name(f"reports-of-{spill_file.name}")


def load(spill_file: Path) -> Unrecorded:
    """The file stays, since this worker may be killed too. A scheduler takes each report once."""
    with contextlib.suppress(OSError, DecodeError):
        return msgpack.decode(_path(spill_file).read_bytes(), type=Unrecorded)
    return Unrecorded()


def save(spill_file: Path, reports: Unrecorded) -> bool:
    """False if they are lost."""
    if reports == Unrecorded():
        with contextlib.suppress(OSError):
            _path(spill_file).unlink()
        return True
    try:
        _path(spill_file).write_bytes(msgpack.encode(reports))
    except OSError as error:
        log.error("its last tasks may run again, as their ends can't be noted: %s", error)
        return False
    return True


def move(source: Path, target: Path) -> None:
    """Adds one spill file's to another's. A failure loses none of either."""
    if _path(source).exists():
        pairs = zip(astuple(load(target)), astuple(load(source)), strict=True)
        both = Unrecorded(*(own + tuple(e for e in more if e not in own) for own, more in pairs))
        (draft := _path(target).with_suffix(".new")).write_bytes(msgpack.encode(both))
        draft.replace(_path(target))
        _path(source).unlink()
