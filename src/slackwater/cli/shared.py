"""`slackwater shared`: the locks, events, variables and queues that are in use."""

from __future__ import annotations

import argparse
import shlex

import msgspec

from slackwater.cli import CommandError
from slackwater.cli.questions import connected, printed_as_json
from slackwater.observe.text import printable
from slackwater.protocol import coordination as steps


def shared(options: argparse.Namespace) -> None:
    with connected(options) as client:

        def do(step: steps.Step) -> steps.Outcome:
            return msgspec.convert(client.session.coordinate(step, None)[1].result(), steps.Outcome)

        if name := " ".join(options.clear or ()):
            do(steps.Clear(_meant(name, [each.name for each in do(steps.List()).listed])))
        listed = do(steps.List()).listed
    if not printed_as_json(options, [msgspec.structs.asdict(each) for each in listed]):
        for each in listed:
            what = (
                f"held by {', '.join(each.holders)}" if each.holders else f"{each.items:,} value(s)"
            )
            print(printable(f"{each.name}: {what}"))


def _meant(typed: str, names: list[str]) -> str:
    """A name that has lost its quotes will do, unless it could be either of two."""
    if typed.strip() in names:
        return typed.strip()
    alike = [name for name in names if _bare(name) == _bare(typed)]
    if not alike:
        raise CommandError(f"nothing in use is called {typed!r}; see `slackwater shared`")
    if len(alike) > 1:
        choices = " or ".join(shlex.quote(printable(name)) for name in alike)
        raise CommandError(f"{typed!r} could be more than one thing: give {choices}")
    return alike[0]


def _bare(name: str) -> str:
    """A shell takes the quotes off a name that is pasted into it."""
    return name.replace("'", "").replace('"', "").strip()
