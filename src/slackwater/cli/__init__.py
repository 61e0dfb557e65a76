"""The `slackwater` command. A subcommand's module is imported only when it runs."""

from __future__ import annotations

import importlib
import io
import logging
import os
import signal
import sys
from collections.abc import Sequence

from slackwater.cli.parser import build_parser
from slackwater.config.settings import SettingError
from slackwater.deploy.outcome import Outcome
from slackwater.runtime import StartError
from slackwater.system.portable import IS_LINUX, NEEDS_LINUX

# Commands that read their own arguments.
DELEGATED = {
    "demo": "slackwater.bench.demo",
    "run-etcd": "slackwater.cli.standbys",
}
LINUX_ONLY = ("scheduler", "worker", "nodes", "up", "backup", *DELEGATED)
BAD_SETUP, FAILED, INTERRUPTED = 2, 1, 130


class CommandError(Exception):
    """A command could not do what was asked. The message says why."""


def main(argv: Sequence[str] | None = None) -> int:
    arguments = list(sys.argv[1:] if argv is None else argv)
    # A shell starts background jobs with SIGINT ignored, and we are stopped by it.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if os.getpid() == 1:  # as in a container, where a signal with no handler is dropped
        signal.signal(signal.SIGTERM, lambda number, _: os._exit(128 + number))
    if isinstance(sys.stdout, io.TextIOWrapper):  # others' text may not be in its encoding
        sys.stdout.reconfigure(errors="backslashreplace")
    outcome_file, is_server = None, False
    try:
        if arguments and arguments[0] in LINUX_ONLY and not IS_LINUX:
            raise StartError(NEEDS_LINUX.format(f"`slackwater {arguments[0]}`"))
        if arguments and arguments[0] in DELEGATED:
            return int(importlib.import_module(DELEGATED[arguments[0]]).main(arguments[1:]))
        options = build_parser().parse_args(arguments)
        outcome_file, is_server = options.outcome_file, options.module in ("servers", "groups")
        if argv is None and options.command in ("worker", "nodes"):
            importlib.import_module("slackwater.cli.hiding").hide_token()
        _start_logging(options.log_level or os.environ.get("SLACKWATER_LOG_LEVEL") or "warning")
        module = importlib.import_module(f"slackwater.cli.{options.module}")
        status = getattr(module, options.command)(options)
        sys.stdout.flush()
    except KeyboardInterrupt:
        if outcome_file:  # its supervisor has stopped it, and what was half made would complain
            os._exit(INTERRUPTED)
        return INTERRUPTED
    except (CommandError, SettingError, StartError, OSError) as error:
        if isinstance(error, BrokenPipeError) and not is_server:  # as in `slackwater status | head`
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
            return 0
        message = " ".join(str(error).splitlines())
        if outcome_file:
            Outcome(error=message).write(outcome_file)
        else:
            print(f"slackwater: {message}", file=sys.stderr)
        return BAD_SETUP if isinstance(error, SettingError | StartError) else FAILED
    return int(status or 0)


def _start_logging(level: str) -> None:
    name = level.strip().upper()
    number = int(name) if name.isdecimal() else logging.getLevelNamesMapping().get(name)
    if number is None:
        raise SettingError(f"log_level must be debug, info, warning or error, not {level!r}")
    logging.basicConfig(level=number, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
