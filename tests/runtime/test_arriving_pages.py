"""A broadcast's pages are made a little ahead of its pieces, and not all at once."""

import os

from slackwater.config.limits import MIB, PAGE
from slackwater.runtime.worker.arena import WARM_BYTES, Arena

OFFSET, SIZE = 3 * PAGE, 100 * MIB + 5


def test_pages_are_made_ahead_of_what_has_come_and_that_is_kept():
    arena = Arena(256 * MIB)
    arena.claim(OFFSET, SIZE)
    keep_ahead, view = arena.warmer(OFFSET, SIZE), arena.view(OFFSET, SIZE)
    for filled in range(0, SIZE, MIB):
        keep_ahead(filled)
        for *_, work in arena._warming:
            work.result()
        assert min(filled + WARM_BYTES, SIZE) <= arena.resident < 1.5 * filled + 2 * WARM_BYTES
        view[filled] = 1
    assert all(view[::MIB]) and arena.resident < SIZE + PAGE
    arena.punch(0, arena.span)
    os.close(arena.descriptor)
