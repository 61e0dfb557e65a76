"""`slackwater backup`."""

from __future__ import annotations

import argparse
import asyncio
import logging
import math
import os
import signal
import tempfile
import time
from pathlib import Path

from slackwater.cli import CommandError
from slackwater.cli.locate import scheduler_address
from slackwater.config.settings import SettingError
from slackwater.net.addresses import first_port
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose, WrongToken, WrongVersion
from slackwater.net.schedulers import PROBE_SECONDS, Schedulers
from slackwater.net.tokens import TOKEN_VARIABLE, find_token, new_token
from slackwater.runtime import StartError
from slackwater.runtime.scheduler import backups
from slackwater.system.folders import sync_folder


def backup(options: argparse.Namespace) -> None:
    """The copy is made out of sight, and takes its name only once it is whole."""
    address = scheduler_address(options.address)
    if not 0 < options.timeout < math.inf:
        raise SettingError(f"timeout must be a number of seconds above 0, not {options.timeout}")
    if not options.folder.strip() or "://" in options.folder:
        raise SettingError("give a new folder on this machine, and copy it elsewhere afterwards")
    target = Path(os.path.realpath(os.path.expanduser(options.folder)))
    if state := next((each for each in target.parents if (each / "journal.sqlite").exists()), None):
        raise CommandError(f"{target} is inside the state folder or backup {state}")
    if os.path.lexists(target) and (not target.is_dir() or target.is_mount() or os.listdir(target)):
        raise CommandError(f"{target} is in use: give the name of a new folder")
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:  # as under nohup
            signal.signal(number, lambda *_: signal.raise_signal(signal.SIGINT))
    logging.getLogger(
        "slackwater.runtime.scheduler.state.journal"
    ).disabled = True  # its errors end the command

    async def copy() -> None:
        channel = await _connect(address, options.timeout)
        new = [each for each in target.parents if not each.exists()]
        target.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".unfinished-", dir=target.parent) as scratch:
            await backups.receive(channel, draft := Path(scratch, "draft"))
            draft.rename(target)
        for each in (target, *new):
            sync_folder(each.parent)

    try:
        asyncio.run(copy())
    except (OSError, StartError) as error:
        raise CommandError(f"the backup failed: {error}") from None
    print(f"Backed up to {target}")


async def _connect(address: str, timeout: float) -> Channel:
    deadline, schedulers = time.monotonic() + timeout, Schedulers(address)
    while True:
        token = find_token(first_port(address))
        try:
            return await schedulers.first_to_answer(
                schedulers.addresses, token or new_token(), Purpose.BACKUP, timeout
            )
        except (WrongToken, WrongVersion):
            if token:
                raise
            raise OSError(f"set {TOKEN_VARIABLE} to the cluster's own token") from None
        except OSError as error:
            if time.monotonic() > deadline:
                raise OSError(f"no scheduler answers at {address}: {error}") from None
        await asyncio.sleep(PROBE_SECONDS)
