"""A task's side of `protocol.families`: how its gate learns what the rest of its family owns."""

from __future__ import annotations

import ctypes
import os
from contextlib import suppress

from slackwater.protocol.families import MOST_SHARED, Author, Bequest, Heritage, row_of, words_in
from slackwater.system import writes
from slackwater.system.gate_page import MOST_OWN, Page

_MADE, _TAKEN_OVER = 0, 6  # the lowest bits of such keys: see fence.c

is_child = False
_is_again = False  # in a second run, or one of its tasks
_stamps: list[int] = []  # of the family's files, as the page had them at first
_told = 0  # how much of the page's `own` the scheduler has heard of


def author() -> Author | None:
    return writes.author()


def begin_task(page: Page, key: int, heritage: Heritage | None, folder: str) -> None:
    """Comes after the page has been given what the task itself owns."""
    global is_child, _is_again, _told
    page.task, page.lapsing_end, _told = key, 0, 0
    is_child = heritage is not None and heritage.is_child
    _is_again = bool(page.spares_files or (heritage and heritage.mark))
    _stamps.clear()
    if heritage is None or not _is_again:
        return
    _stamps.extend(words_in(heritage.stamps))
    own = [*page.own[: page.own_count], *words_in(heritage.keys)]
    start = 0 if heritage.is_built_on else len(own)
    own[start:start] = _stamps
    page.own[: len(own)], page.own_count = own, len(own)
    # One task may read a file and another replace it, which is an update and must not be repeated.
    page.lapsing, page.lapsing_end = start, start + len(_stamps)
    page.keeps_own += len(_stamps) * heritage.is_built_on
    _told = len(own) if heritage.keys else 0
    if (
        heritage.mark and page.spares_files
    ):  # a mark is the start of this name, so siblings share it
        page.keys_path = os.fsencode(f"{folder}/.own-{heritage.mark}--{key}")


def news() -> Heritage | None:
    """What a second run has made, taken over or read since this was last called."""
    global _told
    if (page := writes.tasks_page()) is None or not (_is_again or page.spares_files):
        return None
    start, _told = _told, min(page.own_count, MOST_OWN)
    keys = [each for each in page.own[start:_told] if each and each & 7 in (_MADE, _TAKEN_OVER)]
    lapsed, left = set[int](), page.own[page.lapsing : page.lapsing_end]
    if left != _stamps:
        lapsed, _stamps[:] = set(_stamps) - {0, *left}, left
    if not (keys or lapsed):
        return None
    return Heritage(keys=row_of(keys[-MOST_SHARED:]), lapsed=row_of(sorted(lapsed)))


def inherit(bequest: Bequest) -> None:
    if (page := writes.tasks_page()) is None or page.task != bequest.task:
        return
    for word in words_in(bequest.heritage.keys):
        ctypes.PyDLL(None).slackwater_own(ctypes.c_int64(word))
    writes.disown(set(words_in(bequest.heritage.lapsed)))


def stamp(path: str) -> None:
    """For a file that was written under a name that the gate ignores."""
    if is_child:
        with suppress(OSError):
            os.close(os.open(path, os.O_WRONLY))
