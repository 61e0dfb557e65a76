"""Groups the copies that one of the spill file's threads takes, and those that one call moves.

On busy cores a thread waits longer to run again, after each call, than the disk takes for a MiB.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import MOST_PACKED, RUN_BYTES, packed_size, whole_pages

BATCH_BYTES = 9 * MIB  # for less, the hand-over to a thread takes more of a core than the disk does
LONGEST_GAP = 32 * KIB  # between small copies that one read fetches; a second read costs more
MOST_JOINED = 2 * MIB  # a larger copy takes longer to pass through a buffer than to wait for


def runs(copies: list[Copy], most: int, may_join: Callable[[Copy], bool]) -> Iterator[list[Copy]]:
    """Large copies in their order, joined while they lie end to end on disk and fit a buffer."""
    run: list[Copy] = []
    end = -1
    for copy in copies:
        joins, stop = (
            copy.size <= MOST_JOINED and may_join(copy),
            copy.disk + whole_pages(copy.size),
        )
        if run and not (joins and copy.disk == end and stop - run[0].disk <= most):
            yield run
            run = []
        run.append(copy)
        end = stop if joins else -1
    if run:
        yield run


def batches(copies: list[Copy], writing: bool) -> Iterator[list[Copy]]:
    """Groups copies for one thread each: large ones, or small ones that lie together on disk.

    Copies that share a page are never parted for writing.
    """
    batch: list[Copy] = []
    size = 0
    for copy in copies:
        if copy.size > MOST_PACKED:
            if batch and size + copy.size > BATCH_BYTES:
                yield batch
                batch, size = [], 0
            batch.append(copy)
            size += copy.size
    if batch:
        yield batch
    batch, end = [], 0
    for copy in sorted((c for c in copies if c.size <= MOST_PACKED), key=lambda each: each.disk):
        far = copy.disk > (whole_pages(end) if writing else end + LONGEST_GAP)
        may_part = not writing or not copy.disk % PAGE
        if batch and (far or (may_part and copy.disk - batch[0].disk >= RUN_BYTES)):
            yield batch
            batch = []
        batch.append(copy)
        end = copy.disk + packed_size(copy.size)
    if batch:
        yield batch
