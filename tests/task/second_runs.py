"""Runs a function twice, as after a loss, and checks that the world stays as it was."""

import os
import pickle
import sys
import tempfile
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import cloudpickle
import pytest
from task.fake_worker import Died, FakeWorker

from slackwater.config.limits import MIB
from slackwater.protocol.base import Fence

STOPPED = "stopped"


@contextmanager
def new_process():
    with tempfile.TemporaryDirectory() as folder, closing(FakeWorker(folder, 2_000 * MIB)) as it:
        yield it


@pytest.fixture(scope="module")
def worker():
    """For first runs."""
    with new_process() as worker:
        yield worker


def outcome(worker, deed, fence):
    """Its value, its exception, or STOPPED."""
    modules = [each for name, each in sys.modules.items() if "task.test_" in name]
    with ExitStack() as stack:
        for each in modules:  # the task process can't import them
            cloudpickle.register_pickle_by_value(each)
            stack.callback(cloudpickle.unregister_pickle_by_value, each)
        pickled = cloudpickle.dumps(deed)
    try:
        return worker.run(lambda: pickle.loads(pickled)(), fence=fence)
    except Died:
        assert worker.gate.overreached
        return STOPPED


def first_run(worker, deed):
    """Its value, and the fence of its second run."""
    value = outcome(worker, deed, Fence.NONE)
    assert not isinstance(value, Exception), value
    if not worker.end.left_files:
        return value, Fence.ON
    return value, Fence.REPLAY if worker.end.had_effect else Fence.QUIET


def files_in(folder):
    """With times and inodes, so that a rewrite with the same bytes shows."""
    found = {}
    for path in Path(folder).rglob("*"):
        status = path.lstat()
        found[path] = [status.st_mode, status.st_ino]
        if path.is_symlink() or not path.is_dir():
            content = os.readlink(path) if path.is_symlink() else path.read_bytes()
            found[path] += content, status.st_mtime_ns, status.st_nlink
    return found


def second_run(deed, fence, look):
    """Its outcome, in a new process. `look` must see the same before and after."""
    before = look()
    with new_process() as worker:
        value = outcome(worker, deed, fence)
    assert look() == before
    return value
