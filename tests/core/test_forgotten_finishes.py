"""Finishes that the state folder lacks, and that have left their worker's latest reports."""

import pytest

from slackwater.protocol import workers


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


def sent(desk):
    return [run.key for run in desk.heard("a", workers.Run)]
