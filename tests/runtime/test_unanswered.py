"""Which tasks a worker says may start elsewhere, as their packets get no answer."""

import os
import time

import pytest

from slackwater.protocol.changes import OBJECTS
from slackwater.runtime.worker.unanswered import Dialling, Watched
from slackwater.system.gate_page import Page

ROW = "   1: 0100007F:A2C4 0200090A:208D {} 000000D9:00000000 01:00000134 {:08X}  0  0 {} 2 0\n"
OPEN, CONNECTING = "01", "02"


def reported(tmp_path, state=OPEN, resent=4, inode=77, age=3.0, changed=(), **noted):
    (tmp_path / "net").mkdir()
    (tmp_path / "net/tcp").write_text("sl local_address\n" + ROW.format(state, resent, inode))
    (tmp_path / "5/fd").mkdir(parents=True)
    os.symlink("socket:[77]", tmp_path / "5/fd/9")
    page, said = Page(**{"sent_to": 8333} | noted), []
    text = b"".join(each.encode() + b"\0" for each in changed)
    page.changed.text[: len(text)], page.changed.size = text, len(text)
    Dialling(said.append, tmp_path).look([Watched(1, time.monotonic() - age, 5, page)])
    return [(each.keys, each.storing) for each in said]


@pytest.fixture(autouse=True)
def still_clock(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 1000.0)


@pytest.mark.parametrize("change", [{}, dict(state=CONNECTING, resent=2, sent_to=0, dialled=8333)])
def test_one_that_has_changed_nothing_may(tmp_path, change):
    assert reported(tmp_path, **change) == [([1], [])]


def test_one_that_has_changed_only_objects_is_told_apart(tmp_path):
    assert reported(tmp_path, effects=1, changed=[OBJECTS, "bucket/part"]) == [([], [1])]


@pytest.mark.parametrize(
    "change",
    [
        {"resent": 3},
        {"inode": 78},  # another process's
        {"age": 60.0},  # more would be thrown away than has been lost
        {"sent_to": -1},
        {"sent_to": 6379, "dialled": 8333},
        {"effects": 1},
        {"changed": ["+"]},  # a request that no hook reads
        {"effects": 1, "changed": [OBJECTS, "/data/file"]},
        {"effects": 1, "changed": [OBJECTS], "has_sent": 1},
    ],
)
def test_no_other_may(tmp_path, change):
    assert not reported(tmp_path, **change)


@pytest.mark.parametrize("is_cpu", [False, True])
def test_a_look_that_takes_long_does_not_make_each_wait_a_new_one(tmp_path, monkeypatch, is_cpu):
    reported(tmp_path)
    clock, said, read = {"now": 1000.0, "cpu": 0.0}, [], Dialling._unanswered

    def read_slowly(dialling):
        clock["now"] += 0.2
        clock["cpu"] += 0.2 * is_cpu
        return read(dialling)

    monkeypatch.setattr(time, "monotonic", lambda: clock["now"])
    monkeypatch.setattr(time, "thread_time", lambda: clock["cpu"])
    monkeypatch.setattr(Dialling, "_unanswered", read_slowly)
    dialling, task = Dialling(said.append, tmp_path), Watched(1, 990.0, 5, Page(sent_to=8333))
    for _ in range(15):
        dialling.look([task])
        clock["now"] += 1
    assert said
