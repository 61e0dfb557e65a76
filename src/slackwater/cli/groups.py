"""`slackwater up` and `slackwater nodes`."""

from __future__ import annotations

import argparse
import contextlib
import logging
import os
import re
import signal
import time
from dataclasses import asdict, replace
from pathlib import Path

from slackwater.cli import standbys
from slackwater.cli.locate import find_scheduler
from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.deploy import machine
from slackwater.deploy import nodes as node_group
from slackwater.deploy.outcome import RESULTS_LEFT
from slackwater.deploy.sources import load
from slackwater.deploy.supervisor import POLL_SECONDS, Supervisor
from slackwater.net.addresses import contact_of
from slackwater.net.tokens import TOKEN_VARIABLE
from slackwater.observe.text import size_text
from slackwater.runtime import StartError
from slackwater.runtime.worker.spill.merging import merge
from slackwater.runtime.worker.spill.owners import owner_of

log = logging.getLogger(__name__)

FROZEN_SECONDS = 10.0
IN_MEMORY = "/dev/shm"


def up(options: argparse.Namespace) -> None:
    from slackwater.client import LocalCluster  # it imports Dask, which `nodes` does not need

    scheduler = load(SchedulerSettings, vars(options), options.config, {"state_dir": os.devnull})
    worker = load(
        WorkerSettings, vars(options) | {"port": 0, "contact_address": ""}, options.config
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.standbys:
        with contextlib.suppress(KeyboardInterrupt):
            standbys.up(scheduler, worker, options.nodes, options.standbys)
        return
    settings = asdict(worker) | asdict(scheduler)
    del settings["name"], settings["port"]
    settings["memory_limit"] = worker.memory_limit or "auto"
    if scheduler.state_dir == os.devnull:
        del settings["state_dir"]
    with (
        contextlib.suppress(KeyboardInterrupt),
        LocalCluster(
            n_workers=options.nodes,
            scheduler_port=scheduler.port,
            silence_logs=logging.root.level,
            config=options.config,
            **settings,
        ) as cluster,
    ):
        each = size_text(cluster.worker_settings.memory_limit)
        print(f"Scheduler at {cluster.scheduler_address}")
        print(f"Workers: {len(cluster.workers)} of {each}")
        print("`slackwater status` shows the dashboard's link. Ctrl-C stops all.", flush=True)
        while cluster.is_serving:
            time.sleep(POLL_SECONDS)
            cluster._supervisor.reap_orphans()


def nodes(options: argparse.Namespace) -> None:
    settings = load(WorkerSettings, vars(options), options.config)
    count = node_group.default_count(settings) if options.nodes is None else options.nodes
    if not count:
        raise SettingError("nodes must be at least 1")
    node_group.check_count(count)
    host = os.uname().nodename.partition(".")[0]
    prefix = settings.name or f"{host}-{os.getpid()}"
    earlier_prefixes = re.escape(settings.name) or rf"{re.escape(host)}-\d+"
    node_group.with_memory_share(settings, count)  # refuses too many, before anything is moved
    settings = replace(settings, name=prefix)
    if count > 1 and len({contact_of(settings.contact_address, "", n) for n in (1, 2)}) == 1:
        raise SettingError("several workers can't share a port: give contact_address a host alone")
    address, token = find_scheduler(options, settings)
    if settings.scheduler_file and not options.address:
        address = ""  # so that each worker follows the file
    machine.raise_file_limit()
    environment = node_group.child_environment(
        {TOKEN_VARIABLE: token, "SLACKWATER_LOG_LEVEL": str(logging.root.level)}
    )
    terminated: list[int] = []
    for each in signal.SIGTERM, signal.SIGUSR1:
        signal.signal(each, lambda number, _: terminated.append(number))
    with contextlib.ExitStack() as stack:
        folders = _lasting_folders(settings, earlier_prefixes, count) if settings.spill_dir else {}
        for lasting in folders.values():
            stack.callback(_remove_if_empty, lasting)
        # With those it keeps only a few words from each worker, which need no disk.
        supervisor = stack.enter_context(
            contextlib.closing(Supervisor(IN_MEMORY if folders else ""))
        )
        settings = node_group.with_memory_share(settings, len(folders) or count)
        for index in folders or range(count):
            node_group.start_node(
                *(supervisor, address, settings, index, environment),
                folder=folders.get(index),
                may_resume=False,
            )
        while supervisor.names() and not terminated:
            time.sleep(POLL_SECONDS)
            supervisor.check()
            supervisor.reap_orphans()
        _await_exits(supervisor, terminated, time.monotonic() + settings.handover_timeout)
    if supervisor.any_left_results:
        raise SystemExit(RESULTS_LEFT)


def _await_exits(supervisor: Supervisor, signals: list[int], deadline: float) -> None:
    """Each worker gives up by itself on a disk that makes no progress, unless it is frozen."""
    seen, seen_at = list[str](), deadline
    while supervisor.names():
        while signals:
            supervisor.drain(supervisor.names(), signals.pop(0))
        time.sleep(POLL_SECONDS)
        if (now := time.monotonic()) < deadline:
            continue
        if seen != (seen := [_switches(each.pid) for each in supervisor.processes().values()]):
            seen_at = now
        elif now > seen_at + FROZEN_SECONDS:
            return log.warning("%s did not drain: frozen", ", ".join(supervisor.names()))


def _switches(pid: int) -> str:
    """Changes whenever the process has run."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/status").read_text().partition("voluntary_ctxt_switches")[2]
    return ""


def _lasting_folders(settings: WorkerSettings, prefixes: str, count: int) -> dict[int, Path]:
    """The workers to start, by index. A full disk may make them fewer than `count`, or more."""
    wanted = [_lasting_folder(settings, index) for index in range(count)]
    folders, refusal = _take_over_surplus(settings, prefixes, wanted), ""
    for index, folder in enumerate(wanted):
        try:
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            folders[index] = folder
        except OSError as error:
            refusal = f"can't write to the spill folder {folder.parent}: {error.strerror}"
    if not folders:
        raise StartError(refusal)
    if refusal:
        log.error("starting only the %d workers that have folders: %s", len(folders), refusal)
    return dict(sorted(folders.items()))


def _lasting_folder(settings: WorkerSettings, index: int) -> Path:
    """Found at the next start by its worker's name or else by the host's, as either may change."""
    place = Path(settings.spill_dir).absolute()
    files = sorted(place.glob(f"*-{index}/spill-*"))
    own = (file.parent for file in files if owner_of(file) == f"{settings.name}-{index}")
    return next(own, place / f"{os.uname().nodename}-{index}")


def _take_over_surplus(
    settings: WorkerSettings, prefixes: str, folders: list[Path]
) -> dict[int, Path]:
    """Deals out the results of the workers that an earlier start had beyond this one's.

    Returns the folders that can't be emptied, by index: those workers must run again.
    """
    kept = {}
    for file in sorted(Path(settings.spill_dir).absolute().glob("*-*/spill-*")):
        if owner := owner_of(file):
            own = re.fullmatch(rf"{prefixes}-(\d+)", owner)
        else:  # version 0.3 noted none, and named its folders after the host
            own = re.fullmatch(rf"{re.escape(os.uname().nodename)}-(\d+)", file.parent.name)
        if own and int(own[1]) >= len(folders) and file.parent.name.endswith(f"-{own[1]}"):
            heir = int(own[1]) % len(folders)
            try:
                merge(file, folders[heir], f"{settings.name}-{heir}")
            except OSError as error:
                log.error("%s gets a worker of its own, as it can't be moved: %s", file, error)
                kept[int(own[1])] = file.parent
            _remove_if_empty(file.parent)
    return kept


def _remove_if_empty(folder: Path) -> None:
    with contextlib.suppress(OSError):
        folder.rmdir()
