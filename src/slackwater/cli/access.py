"""`slackwater token` and `slackwater environment`."""

from __future__ import annotations

import argparse
import sys

from slackwater.cli import CommandError
from slackwater.cli.locate import scheduler_address
from slackwater.cli.questions import connected, printed_as_json
from slackwater.config.settings import SettingError, check_environment_name
from slackwater.net.addresses import first_port
from slackwater.net.tokens import TOKEN_VARIABLE, find_token, new_token
from slackwater.observe.text import printable
from slackwater.protocol.tokens import is_operators, workers_token

NEXT_STEP = (
    "slackwater: both tokens now work. Give the new one to operators, and what `slackwater token "
    "workers` makes of it to whatever starts workers. Then run `slackwater token finish` with it"
)


def token(options: argparse.Namespace) -> None:
    if options.force and options.action != "finish":
        raise SettingError("--force goes with `slackwater token finish`")
    if options.action == "finish":
        with connected(options) as client:
            has_ended = client.ask("finish_change", force=options.force)
        if not printed_as_json(options, has_ended):
            print("The former token has ended." if has_ended else "No change is under way.")
        return
    if options.action == "workers":
        own = find_token(first_port(scheduler_address(options.address)))
        if not (own and is_operators(own)):
            raise CommandError(f"set {TOKEN_VARIABLE} to the cluster's own token")
        made = workers_token(own)
    else:
        with connected(options) as client:
            client.ask("change_token", token=(made := new_token()))
        print(NEXT_STEP, file=sys.stderr)
    if not printed_as_json(options, {"token": made}):
        print(made)


def environment(options: argparse.Namespace) -> None:
    name, users = (options.name or "").strip(), None
    check_environment_name(name)
    if options.users is not None:
        users = sorted({e.strip() for text in options.users for e in text.split(",")} - {""})
        if not (name and users):
            raise SettingError("give both, as in `slackwater environment risk --users ann bob`")
    elif options.open and not name:
        raise SettingError("give a name, as in `slackwater environment risk --open`")
    with connected(options) as client:
        is_change = users or options.open
        kept = client.ask("keep_environment", name=name if is_change else "", users=users)
    kept = {each: its for each, its in kept.items() if name in ("", each)}
    if not printed_as_json(options, kept):
        lines = [printable(f"{each} is kept for {', '.join(its)}") for each, its in kept.items()]
        print("\n".join(lines) or f"{name or 'Every environment'} is open to all users")
