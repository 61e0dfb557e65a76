import random

from slackwater.runtime.recent import ENTRIES, MEMBERS_BYTES, Recent


def test_the_ring_keeps_the_latest_entries(tmp_path):
    ring, rng, made = Recent(str(tmp_path)), random.Random(0), []
    for count in (0, 5, ENTRIES - 5, 1, ENTRIES - 2, 7, ENTRIES + 3):
        entries = [(len(made) + at + 1, rng.getrandbits(63), at, b"") for at in range(count)]
        ring.add(entries)
        made += entries
        assert sorted(Recent(str(tmp_path)).read()) == made[-ENTRIES:]


def test_the_latest_bundles_come_back_with_their_members(tmp_path):
    ring, rng, made = Recent(str(tmp_path)), random.Random(0), []
    for count in (1, 700, 900, 1, 3_000, 800):
        keys = range(len(made) + 1, len(made) + count + 1)
        entries = [(key, key + 7, 0, rng.randbytes(8 * rng.randint(2, 128))) for key in keys]
        ring.add(entries)
        made += entries
        found, sure = sorted(Recent(str(tmp_path)).read()), MEMBERS_BYTES // 1_100
        assert found[-sure:] == made[-sure:]
        assert all(got in (each, (*each[:3], b"")) for got, each in zip(found, made, strict=True))


def test_damaged_members_are_left_out(tmp_path):
    Recent(str(tmp_path)).add([(1, 2, 3, b"a" * 16), (4, 5, 6, b"b" * 16)])
    path = tmp_path / "members-1"
    path.write_bytes(path.read_bytes().replace(b"a" * 16, b"a" * 15 + b"c"))
    assert Recent(str(tmp_path)).read() == [(1, 2, 3, b""), (4, 5, 6, b"b" * 16)]


def test_a_folder_without_the_members_ring_is_read(tmp_path):
    Recent(str(tmp_path)).add([(1, 2, 3, b"")])
    (tmp_path / "members-1").unlink()
    assert Recent(str(tmp_path)).read() == [(1, 2, 3, b"")]
