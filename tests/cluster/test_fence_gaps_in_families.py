"""What a second run and its tasks still change, though they should be stopped."""

import pytest

from slackwater import Event, Queue
from tests.cluster.test_fenced_families import failures_of_second_runs


def _open_bug(name):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=name)


@_open_bug("family-repeats-an-update")
@pytest.mark.parametrize("how", ["to a running child", "from a running child", "in an error"])
def test_an_update_that_two_tasks_share_is_made_once(fleet, how):
    (path := fleet.folder / "count").write_text("x")

    def fail():
        raise ValueError(path.read_text())

    def step(own):
        event, queue = Event(), Queue()
        if how == "to a running child":
            child = own.submit(lambda: (event.set(), path.write_text(queue.get() + "x")))
            event.wait()
            queue.put(path.read_text())
            child.result()
        elif how == "from a running child":
            child = own.submit(lambda: (queue.put(path.read_text()), event.wait()))
            path.write_text(queue.get() + "x")
            event.set()
            child.result()
        else:
            path.write_text(own.submit(fail, pure=False).exception().args[0] + "x")

    def update(*_):
        yield step

    failures_of_second_runs(fleet, [update])
    if (text := path.read_text()) != "xx":
        pytest.fail(f"the file holds {text!r}")
