"""`slackwater cache`: what the cache keeps, and how often it has had what was looked for."""

from __future__ import annotations

import argparse
import time

import msgspec

from slackwater.cli.questions import connected, printed_as_json
from slackwater.observe.job_report import cache_text
from slackwater.observe.text import count_text, printable, seconds_text, size_text, table_text
from slackwater.protocol import recall as steps


def cache(options: argparse.Namespace) -> None:
    user = options.user.strip()
    with connected(options) as client:
        step = steps.Clear(user) if options.action == "clear" else steps.List()
        answer, user = client.ask("recall", step=step), user or client.name
    if options.action == "clear":
        if not printed_as_json(options, {"user": user, "results": answer}):
            print(
                f"Cleared the cache of {printable(user)}, with {count_text(answer, 'result')} kept"
            )
        return
    answer = [each for each in answer if each["user"] == user or not options.user]
    if not printed_as_json(options, answer):
        views = msgspec.convert(answer, list[steps.CacheView])
        print("\n\n".join(map(_text, views)) or "Nothing has been cached.")


def _text(view: steps.CacheView) -> str:
    kept = f"{size_text(view.size)} of {size_text(view.limit)} kept in the store"
    lines = [f"{printable(view.user)}: {kept if view.limit else 'only results in use are shared'}"]
    if view.outcomes:
        lines.append(f"Since the scheduler started: {cache_text(view.outcomes)}")
    rows = [
        (e.job, printable(e.name), f"{e.results:,}", size_text(e.size), seconds_text(left))
        for e in view.kept
        for left in [max(e.expires - time.time(), 0)]
    ]
    if rows:
        lines.append(table_text(["JOB", "NAME", "RESULTS", "SIZE", "EXPIRES IN"], rows))
    return "\n".join(lines)
