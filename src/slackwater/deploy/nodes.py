"""Many workers on one machine, each with its own name, spill folder and share of memory."""

from __future__ import annotations

import logging
import os
import sys
from collections.abc import Mapping
from dataclasses import replace
from itertools import cycle
from math import ceil
from pathlib import Path

from slackwater.config.limits import GPUS, MIB, MIN_MEMORY_LIMIT
from slackwater.config.settings import SettingError, WorkerSettings
from slackwater.deploy import machine
from slackwater.deploy.dask_settings import with_dask_settings
from slackwater.deploy.sources import as_flags
from slackwater.deploy.supervisor import Supervisor
from slackwater.system.gpus import GPU_VARIABLE, named

log = logging.getLogger(__name__)

WORKERS_SHARE = 0.8  # of the machine; the rest is for the system, a scheduler and clients
COMFORTABLE_MEMORY = 512 * MIB
MOST_NODES = 4096
EXIT_SECONDS = 10.0  # allowed for a worker to exit, after its time to drain


def default_count(settings: WorkerSettings) -> int:
    """As many workers as both the cores and the memory allow."""
    by_memory = _memory_for_workers() // (settings.memory_limit or COMFORTABLE_MEMORY)
    return max(1, min(machine.cores() // settings.slots, by_memory))


def check_count(count: int) -> None:
    if not 0 <= count <= MOST_NODES:
        raise SettingError(f"the number of workers must be from 0 to {MOST_NODES}, not {count}")


def with_memory_share(settings: WorkerSettings, count: int) -> WorkerSettings:
    """Divides the machine among `count` workers, unless their cap is given."""
    if settings.memory_limit:
        return settings
    share = _memory_for_workers() // max(count, 1)
    if share < MIN_MEMORY_LIMIT:
        raise SettingError(
            f"{count} workers would get {share // MIB} MiB each of this machine's memory, and "
            f"need at least {MIN_MEMORY_LIMIT // MIB} MiB; start fewer, or set memory_limit"
        )
    return replace(settings, memory_limit=share)


def child_environment(extra: Mapping[str, str]) -> dict[str, str]:
    """Lets children import whatever this process can, and gives them its Dask settings."""
    path = os.pathsep.join(os.path.abspath(entry) for entry in sys.path)
    return {**with_dask_settings(os.environ), "PYTHONPATH": path, **extra}


def start_node(
    supervisor: Supervisor,
    address: str,
    settings: WorkerSettings,
    index: int,
    environment: Mapping[str, str],
    restart: bool = True,
    folder: Path | None = None,
    may_resume: bool = True,
) -> str:
    """Starts worker number `index`, and returns its name. Its folder is temporary by default.

    What it leaves in such a folder is lost, unless the caller `may_resume` it: see `to_resume`.
    """
    own = replace(
        settings,
        name=_name(settings, index),
        port=settings.port and settings.port + index,
        spill_dir=str(folder or _temporary_folder(supervisor, index)),
    )
    arguments = ["worker", *filter(None, [address]), *as_flags(own)]
    if not (folder or may_resume):
        arguments.append("--temporary-folder")
    if count := ceil(settings.resource_amounts.get(GPUS, 0)):
        devices = named(range(index * count, (index + 1) * count), environment.get(GPU_VARIABLE))
        environment = {**environment, GPU_VARIABLE: devices}
    supervisor.start(own.name, arguments, environment, restart)
    return own.name


def to_resume(supervisor: Supervisor, settings: WorkerSettings, most: int) -> list[int]:
    """The indexes of stopped workers that have results in their temporary folders.

    If there are more than `most`, the results of the others are dealt out among these.
    """
    running, left = set(supervisor.names()), dict[int, list[Path]]()
    for file in supervisor.folder.glob("spill-*/spill-*"):
        if _name(settings, index := int(file.parent.name.removeprefix("spill-"))) not in running:
            left.setdefault(index, []).append(file)
    heirs, others = sorted(left)[:most], sorted(left)[most:]
    for index, heir in zip(others, cycle(heirs)):
        for file in left[index]:
            try:
                from slackwater.runtime.worker.spill.merging import (
                    merge,  # would slow every client's import
                )

                merge(file, _temporary_folder(supervisor, heir), _name(settings, heir))
            except OSError as error:
                log.error("%s waits for a further worker, as it can't be moved: %s", file, error)
    return heirs


def _name(settings: WorkerSettings, index: int) -> str:
    return f"{settings.name}-{index}" if settings.name else str(index)


def _temporary_folder(supervisor: Supervisor, index: int) -> Path:
    return supervisor.folder / f"spill-{index}"


def _memory_for_workers() -> int:
    return int(machine.memory_limit() * WORKERS_SHARE)
