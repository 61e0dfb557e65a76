"""A lock object outlasts its task, as a module's global does."""

import pytest

from slackwater import Lock, get_worker, wait


@pytest.mark.parametrize("first_raises", [False, True])
def test_a_release_frees_the_lock(fleet, first_raises):
    client = fleet.start(workers=1)

    def use(raises):
        lock = vars(get_worker()).setdefault("lock", Lock("table"))
        lock.acquire()
        if raises:
            raise ValueError("before the release")
        lock.release()
        return lock.locked()

    wait(client.submit(use, first_raises, pure=False))
    assert client.submit(use, False, pure=False).result(60) is False
