"""`slackwater scheduler` and `slackwater worker`."""

from __future__ import annotations

import argparse
import contextlib
import logging
import os
import sys
from dataclasses import replace
from functools import partial

from slackwater.cli.locate import find_scheduler
from slackwater.config.limits import GIB, SCRIPT_PLACES, SLOTS
from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.config.versions import versions
from slackwater.dask_compat.version import check_version
from slackwater.deploy import machine
from slackwater.deploy.outcome import RESULTS_LEFT, Outcome, report_token
from slackwater.deploy.rendezvous import keep_token, kept_token
from slackwater.deploy.sources import as_flags, load
from slackwater.net import scheduler_file
from slackwater.net.addresses import contact_of
from slackwater.net.interfaces import listening_host, reachable_name
from slackwater.net.schedulers import NoScheduler
from slackwater.net.tokens import TOKEN_VARIABLE, given_token, published_token
from slackwater.protocol.plugins import PluginState
from slackwater.protocol.tokens import is_operators
from slackwater.runtime import StartError


def _let_inherit(descriptor: int | None, is_inherited: bool) -> None:
    if descriptor is not None:
        os.set_inheritable(descriptor, is_inherited)


def scheduler(options: argparse.Namespace) -> None:
    _let_inherit(options.token_socket, False)
    settings = load(SchedulerSettings, vars(options), options.config)
    if settings.etcd and not given_token():
        raise SettingError(f"with etcd, give every scheduler the same {TOKEN_VARIABLE}")
    if settings.etcd and settings.scheduler_file:
        raise SettingError("a scheduler_file names one scheduler; with etcd, give every address")
    from slackwater.runtime.scheduler.failover.leading import Deposed
    from slackwater.runtime.scheduler.start import run_scheduler

    machine.raise_file_limit()
    token = given_token() or kept_token(settings.state_dir)
    if not is_operators(token):
        raise SettingError(f"{TOKEN_VARIABLE} must be the cluster's own token for a scheduler")
    name = reachable_name(settings.host)
    flags = [f for f in (*as_flags(settings), f"--config={os.devnull}") if f not in sys.orig_argv]
    settings = replace(settings, host=listening_host(settings.host))
    with contextlib.ExitStack() as stack:

        def address_of(port: int) -> str:
            return f"tcp://{contact_of(settings.contact_address, name, port)}"

        def publish(port: int, newest: str) -> None:
            report_token(options.token_socket, newest)
            if not given_token():
                stack.enter_context(published_token(port, newest))
                if newest != token:
                    keep_token(settings.state_dir, newest)
            if path := settings.scheduler_file:
                stack.enter_context(scheduler_file.written(path, address_of(port), newest))

        def ready(port: int, dashboard_port: int) -> None:
            address = address_of(port)
            if options.outcome_file:
                Outcome(port, dashboard_port).write(options.outcome_file)
            else:
                with contextlib.suppress(OSError):  # a full or closed log must not end a takeover
                    os.write(sys.stdout.fileno(), f"Scheduler at {address}\n".encode())

        try:
            contact = contact_of(settings.contact_address, name, settings.port or 1)
            run_scheduler(settings, token, ready, contact, publish, options.health_port)
        except Deposed as reason:
            # A new program in the same process, since the collector never frees task records.
            logging.getLogger(__name__).warning("starting again as a standby: %s", reason)
            _let_inherit(options.token_socket, True)
            # Its settings are spelt out, since their file may have changed, or been a pipe.
            os.execv(sys.executable, [*sys.orig_argv, *flags])


def _abandon(left: int) -> None:
    os._exit(RESULTS_LEFT if left else 0)


def worker(options: argparse.Namespace) -> None:
    _let_inherit(options.token_socket, False)
    settings = load(WorkerSettings, vars(options), options.config)
    settings = replace(settings, host=listening_host(settings.host))
    from slackwater.runtime.worker.main import run_worker

    if found := versions().get("dask"):
        try:
            check_version(found)
        except ValueError as error:
            raise StartError(f"Slackwater can't work with dask {found} ({error})") from None
    machine.raise_file_limit()
    if not settings.memory_limit:
        settings = replace(settings, memory_limit=machine.default_cap())
    places = max(settings.memory_limit // GIB, 1)  # unless its own resources say otherwise
    own = f"{SCRIPT_PLACES}={places} {SLOTS}={settings.slots}"
    settings = replace(settings, resources=f"{own} {settings.resources}")
    if options.address:  # the file may be another cluster's
        settings = replace(settings, scheduler_file="")
    address, token = find_scheduler(options, settings)

    def note_losses(lost: list[PluginState]) -> None:
        if options.outcome_file:
            Outcome(lost_teardowns=lost).write(options.outcome_file)

    note_token = partial(report_token, options.token_socket)
    folder_lasts = bool(settings.spill_dir) and not options.temporary_folder
    with contextlib.ExitStack() as stack:
        if not settings.spill_dir:
            from slackwater.deploy.scratch import scratch_folder

            settings = replace(settings, spill_dir=str(stack.enter_context(scratch_folder())))
        try:
            reports = note_token, note_losses, folder_lasts, _abandon
            if run_worker(address, settings, token, *reports, options.health_port):
                raise SystemExit(RESULTS_LEFT)
        except NoScheduler as error:
            if not options.outcome_file:
                raise
            # Its supervisor would start it again after any status but 0.
            logging.getLogger(__name__).warning("%r is stopping: %s", settings.name, error)
