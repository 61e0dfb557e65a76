"""A scheduler's life: it opens its state folder, is a standby if it must be, and then serves."""

from __future__ import annotations

import asyncio
import contextlib
import gc
import logging
import signal
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import uvloop

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.native import use_huge_pages
from slackwater.core.state.stored import Row
from slackwater.net.listener import bind
from slackwater.runtime.health import answering_probes
from slackwater.runtime.scheduler.failover.candidacy import opening
from slackwater.runtime.scheduler.failover.standby import Standby
from slackwater.runtime.scheduler.failover.standing import begin_alone
from slackwater.runtime.scheduler.main import Scheduler, now
from slackwater.runtime.scheduler.policies import TimeLimit, load_policies
from slackwater.runtime.scheduler.state.journal import RETRY_SECONDS, DiskFailing, Journal
from slackwater.runtime.scheduler.store_keeper import load_library
from slackwater.runtime.serving import cannot_listen, end, stop_on_error

log = logging.getLogger(__name__)


def run_scheduler(
    settings: SchedulerSettings,
    token: str,
    ready: Callable[[int, int], None],
    address: str,
    publish: Callable[[int, str], None],
    health_port: int = 0,
) -> None:
    """`ready` gets the two ports once it serves. `address` is for other schedulers.

    `publish` gets the port and the newest token before that, and after each change.
    """
    # Tasks are untracked, but their lists are not, so only the young are collected routinely.
    sys.setswitchinterval(0.0005)  # a commit takes the GIL back a dozen times, and results wait
    gc.set_threshold(2_000, 1 << 30, 1 << 30)
    use_huge_pages()
    policies = load_policies(settings.policies)

    def build(rows: Iterable[Row]) -> SchedulerMachine:
        return SchedulerMachine(settings, now(), rows, policies, TimeLimit(), standby=True)

    standby: Standby | None = None  # while it is one
    is_serving = False

    def serving(port: int, dashboard_port: int) -> None:
        nonlocal is_serving
        is_serving = True
        ready(port, dashboard_port)

    def obstacle() -> str:
        if is_serving or (standby and standby.has_caught_up):
            return ""
        return "catching up, or waiting for a leader" if standby else "starting"

    async def main(journal: Journal) -> None:
        async with answering_probes(settings.host, health_port, obstacle):
            await serve(journal)

    async def serve(journal: Journal) -> None:
        nonlocal standby
        loop = asyncio.get_running_loop()
        stopped: asyncio.Future[None] = loop.create_future()
        stop_on_error(stopped)
        journal.watch(partial(end, stopped))
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, end, stopped, None)
        porter = await load_library(settings.store)
        if not settings.etcd:
            begin_alone(settings, journal)
            machine = build(journal.load())
            return await Scheduler(settings, token, journal, machine, stopped).run(
                serving, porter, publish
            )
        _check_ports(settings)
        standby = Standby(settings, address, token, journal, build, now)
        winning: asyncio.Future[Any] = asyncio.create_task(standby.win(partial(end, stopped)))
        await asyncio.wait([winning, stopped], return_when=asyncio.FIRST_COMPLETED)
        if not winning.done():
            return stopped.result()
        (machine, leading), standby = winning.result(), None
        with contextlib.closing(leading):
            await Scheduler(settings, token, journal, machine, stopped, leading).run(
                serving, porter, publish
            )

    with opening(settings, address):
        journal = _open_journal(settings)
    with contextlib.closing(journal):
        uvloop.run(main(journal))


def _open_journal(settings: SchedulerSettings) -> Journal:
    """A standby waits for its disk: it may have just handed over because that is full."""
    said = ""
    while True:
        try:
            return Journal(settings.state_dir)
        except DiskFailing as error:
            if not settings.etcd:
                raise
            if said != (said := str(error)):
                log.error("%s; trying again until it works", said)
        time.sleep(RETRY_SECONDS)


def _check_ports(settings: SchedulerSettings) -> None:
    """A standby listens only once it leads, which is too late to find a port taken."""
    for port in filter(None, (settings.port, settings.dashboard_port)):
        try:
            bind(settings.host, port).close()
        except OSError as error:
            raise cannot_listen(settings.host, port, error) from None
