"""Finds the scheduler's address and the cluster's token."""

from __future__ import annotations

import argparse
import asyncio
import logging
import os
import time

from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.deploy.sources import load
from slackwater.net import scheduler_file
from slackwater.net.addresses import address_from_environment, first_port, normal_addresses
from slackwater.net.interfaces import reachable_name
from slackwater.net.links import (
    WrongToken,
    WrongVersion,
    format_address,
)
from slackwater.net.schedulers import Schedulers, giving_up_after
from slackwater.net.tokens import TOKEN_VARIABLE, find_token, given_token, new_token
from slackwater.protocol.tokens import workers_token
from slackwater.runtime import StartError

log = logging.getLogger(__name__)

PUBLISH_SECONDS = 2.0  # a scheduler listens a moment before it publishes its token
QUIET_SECONDS = 5.0


def scheduler_address(given: str | None, config: str | None = None) -> str:
    """As "host:port", or several. By default, as this machine's settings have it."""
    text = given or address_from_environment()
    if not text:
        settings = load(SchedulerSettings, {}, config)
        text = format_address(reachable_name(settings.host), settings.port)
    try:
        return normal_addresses(text)
    except ValueError as error:
        raise SettingError(str(error)) from None


def find_scheduler(options: argparse.Namespace, settings: WorkerSettings) -> tuple[str, str]:
    """The address and the workers' token. It waits for whichever a scheduler must write."""

    async def find() -> tuple[str, str]:
        async with giving_up_after(settings.death_timeout):
            if settings.scheduler_file and not options.address:
                return await _written(settings.scheduler_file)
            address = scheduler_address(options.address, options.config)
            return address, given_token() or await _published_token(address)

    address, token = asyncio.run(find())
    return address, workers_token(token)


async def _written(path: str) -> tuple[str, str]:
    """Waits for a file whose scheduler answers: a killed one leaves its own behind."""
    warn_at = time.monotonic() + QUIET_SECONDS
    while True:
        try:
            address, token = scheduler_file.read(path, 0)
            (await Schedulers(address := scheduler_address(address)).connect(token)).close()
        except WrongVersion as error:
            raise StartError(str(error)) from None
        except OSError as error:
            why = (
                f", as the one that it names is of no use: {error}" if os.path.exists(path) else ""
            )
        else:
            return address, token
        if time.monotonic() > warn_at:
            log.warning("waiting for a scheduler to write %s%s", path, why)
            warn_at = float("inf")
        await asyncio.sleep(scheduler_file.POLL_SECONDS)


async def _published_token(address: str) -> str:
    """Waits for a token that the scheduler accepts: a killed one leaves its own behind."""
    port = first_port(address)
    warn_at, refuse_at = time.monotonic() + QUIET_SECONDS, None
    while True:
        token = find_token(port) or new_token()
        try:
            (await Schedulers(address).connect(token)).close()
        except WrongVersion as error:
            raise StartError(str(error)) from None
        except WrongToken:
            if refuse_at:
                raise StartError(
                    f"no token for the scheduler at {address}: set {TOKEN_VARIABLE} to what "
                    "`slackwater token workers` prints on the scheduler's machine"
                ) from None
            refuse_at = time.monotonic() + PUBLISH_SECONDS
            while time.monotonic() < refuse_at and find_token(port) in (None, token):
                await asyncio.sleep(0.05)
        except OSError as error:
            if time.monotonic() > warn_at:
                log.warning("waiting for the scheduler at %s: %s", address, error)
                warn_at = float("inf")
            await asyncio.sleep(0.2)
        else:
            return token
