"""A spill file gains the members of its bundles once, wherever that is cut short."""

import errno
import itertools
import os
import struct
from random import Random

import lz4.block
import pytest

from slackwater.config.limits import MIB, PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import whole_pages
from slackwater.former.tiles import stand_in
from slackwater.runtime import StartError
from slackwater.runtime.worker.spill import spill_claims
from slackwater.runtime.worker.spill.catalogue import FORMER_MARK, Catalogue, is_former
from slackwater.serialization import Bundle, Packed, serialize

KEY, RECORDER = 100, 9
SIZES = {0: 9, 1: 3 * MIB, 3: 70_000, 4: 500}
VALUES = {KEY + at: serialize(Random(at).randbytes(1) * size) for at, size in SIZES.items()}
PACKED = {key: Packed(value.parts, value.size) for key, value in VALUES.items()}
BUNDLE = serialize(Bundle(PACKED.get(KEY + at, Packed([], 0)) for at in range(5)))
MEMBERS = {(key, RECORDER): value.tobytes() for key, value in VALUES.items()}


def compressed(value):
    """As releases with `compress=spill` wrote it."""
    data, step, body = value.tobytes(), 256 * 1024, b""
    for start in range(0, len(data), step):
        plain = data[start : start + step]
        piece = min(plain, lz4.block.compress(plain, store_size=False), key=len)
        body += struct.pack("<I", len(piece)) + piece
    head = struct.pack("<16sqq", b"slackwater lz4 1", value.checksum(), len(body))
    assert len(body) < 0.8 * len(data)
    return head.ljust(whole_pages(1), b"\0") + body


def old_file(folder, is_compressed=False, others=()):
    folder.mkdir(exist_ok=True)
    path, values, disk = folder / "spill-0", [(KEY, BUNDLE), *others], 0
    spill_claims.catalogue_of(path).write_bytes(FORMER_MARK)
    (catalogue := Catalogue(spill_claims.catalogue_of(path))).load()
    with path.open("wb", buffering=0) as file:
        for key, value in values:
            os.pwrite(file.fileno(), compressed(value) if is_compressed else value.tobytes(), disk)
            catalogue.add(Copy(key, value.size, value.checksum()), disk, RECORDER)
            disk += whole_pages(value.size)
    catalogue.close(keep=True)
    return path


def listed(path):
    """The bytes of each copy but the bundle, by its key and recorder. No two may overlap."""
    copies = sorted(Catalogue(spill_claims.catalogue_of(path)).load(), key=lambda each: each.disk)
    assert all(a.disk + a.size <= b.disk for a, b in itertools.pairwise(copies))
    assert (copies[0].checksum, copies[0].disk) == (BUNDLE.checksum(), 0)
    data = path.read_bytes()
    found = {(e.key, e.recorded_by): data[e.disk : e.disk + e.size] for e in copies[1:]}
    assert len(found) == len(copies) - 1
    return found


@pytest.mark.parametrize("is_compressed", [False, True])
def test_every_member_is_stored_by_itself(tmp_path, is_compressed):
    spill_claims.upgrade(path := old_file(tmp_path, is_compressed))
    assert listed(path) == MEMBERS and not is_former(spill_claims.catalogue_of(path))
    members = (each for each in Catalogue(spill_claims.catalogue_of(path)).load() if each.disk)
    assert {each.basis for each in members} == {~stand_in(BUNDLE.checksum())}


def test_a_result_that_is_there_already_is_not_hidden(tmp_path):
    later = serialize("made again")
    spill_claims.upgrade(path := old_file(tmp_path, others=[(KEY + 3, later)]))
    assert listed(path) == MEMBERS | {(KEY + 3, RECORDER): later.tobytes()}


@pytest.mark.parametrize("call", ["pwrite", "pread", "fsync"])
def test_it_can_be_cut_short_at_any_call_and_repeated(tmp_path, monkeypatch, call):
    real = getattr(os, call)
    for allowed in itertools.count():
        path, calls = old_file(tmp_path / str(allowed)), itertools.count()

        def failing(*arguments, allowed=allowed, calls=calls):
            if next(calls) >= allowed:
                raise OSError(errno.EIO, "the disk has failed")
            return real(*arguments)

        with monkeypatch.context() as patches:
            patches.setattr(os, call, failing)
            try:
                spill_claims.upgrade(path)
            except StartError as error:
                assert "Nothing is lost" in str(error)
        spill_claims.upgrade(path)
        assert listed(path) == MEMBERS
        path.unlink()
        if next(calls) <= allowed:
            break
    assert allowed > 2


def test_a_damaged_bundle_gives_nothing(tmp_path):
    with (path := old_file(tmp_path)).open("r+b") as file:
        os.pwrite(file.fileno(), b"damage", PAGE)
    spill_claims.upgrade(path)
    assert not listed(path)
