import mmap
import os
import random

from slackwater.config.limits import PAGE
from slackwater.system.pages import address_of
from slackwater.system.ranges import read_ranges


def test_a_range_that_cannot_be_read_is_left_and_spoils_no_other(tmp_path):
    pages = [random.Random(n).randbytes(PAGE) for n in range(100)]
    (path := tmp_path / "file").write_bytes(b"".join(pages))
    places = [*range(99, 50, -1), -1, 500, *range(40)]
    buffer = memoryview(mmap.mmap(-1, PAGE * len(places)))
    start, descriptor = address_of(buffer), os.open(path, os.O_RDONLY | os.O_DIRECT)
    ranges = [(start + at * PAGE, PAGE, place * PAGE) for at, place in enumerate(places)]
    read_ranges(descriptor, [number for each in ranges for number in each])
    os.close(descriptor)
    assert buffer == b"".join(pages[n] if 0 <= n < 100 else bytes(PAGE) for n in places)
