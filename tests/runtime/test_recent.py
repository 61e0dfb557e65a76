import random
import struct

from slackwater.runtime.scheduler.state.recent import ENTRIES, Recent


def test_the_ring_keeps_the_latest_entries(tmp_path):
    ring, rng, made = Recent(str(tmp_path)), random.Random(0), []
    for count in (0, 5, ENTRIES - 5, 1, ENTRIES - 2, 7, ENTRIES + 3):
        entries = [(len(made) + at + 1, rng.getrandbits(63), at, count) for at in range(count)]
        ring.add(b"".join(struct.pack("4q", *each) for each in entries))
        made += entries
        assert sorted(Recent(str(tmp_path)).read()) == made[-ENTRIES:]
