"""Packed results in the spill file, as the worker and its task processes read them."""

import asyncio
import os

import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB, PAGE
from slackwater.config.settings import SettingError, WorkerSettings
from slackwater.core.worker.effects import Check, Copy
from slackwater.protocol.base import as_checksum
from slackwater.protocol.slots import Placed
from slackwater.runtime.arena import Arena
from slackwater.runtime.spill import SpillFile
from slackwater.serialization import serialize
from slackwater.system import compression
from slackwater.task import outputs

RANDOM = np.random.default_rng(0)
CODES, NOISE = RANDOM.integers(0, 64, 500_001), RANDOM.integers(0, 1 << 63, 300_001)
VALUES = {"codes": CODES, "noise": NOISE, "mixed": np.concatenate([NOISE, CODES])}
AT = 3 * PAGE


class Spilled:
    def __init__(self, folder, value, index_digest=0):
        self.arena, self.folder = Arena(256 * MIB), str(folder)
        self.file = SpillFile(WorkerSettings(spill_dir=self.folder, compress="spill"), self.arena)
        self.file.find_leftovers()
        self.data = b"".join(serialize(value).parts)
        checksum = as_checksum(xxh3_64_intdigest(self.data))
        self.copy = Copy(1, len(self.data), checksum, offset=0, disk=AT, index_digest=index_digest)
        self.arena.view(0, len(self.data))[:] = self.data
        assert self.file.write([self.copy]).result() == [""]
        self.arena.punch(0, self.arena.span)
        self.share = (self.file.path.stat().st_size - AT) / len(self.data)

    def reads_back(self):
        (intact,) = self.file.read([self.copy]).result()
        assert self.file.check(Check(self.copy, -1, AT)).result() == (True, intact)
        return intact and self.arena.view(0, len(self.data)) == self.data


@pytest.mark.parametrize(("kind", "share"), [("codes", 0.4), ("noise", 1.0), ("mixed", 0.62)])
def test_a_result_is_packed_if_that_pays_and_every_reader_gets_its_bytes(tmp_path, kind, share):
    spilled = Spilled(tmp_path, VALUES[kind])
    copy = spilled.copy

    async def stream():
        return b"".join([bytes(piece) async for piece in spilled.file.stream(copy)])

    assert spilled.share == pytest.approx(share, abs=0.05)
    assert spilled.reads_back()
    assert asyncio.run(stream()) == spilled.data
    in_task = outputs.SpillFile(f"/proc/{os.getpid()}/fd/{spilled.file.descriptor}")
    assert np.array_equal(in_task.load(Placed(1, copy.checksum, copy.size, AT)), VALUES[kind])


def test_a_block_stays_plain(tmp_path):
    assert Spilled(tmp_path, CODES, index_digest=5).share >= 1


def test_one_whose_samples_mislead_is_written_plain_within_its_space(tmp_path, monkeypatch):
    monkeypatch.setattr(compression, "WORTHWHILE", 2)
    spilled = Spilled(tmp_path, NOISE)
    assert 1 <= spilled.share < 1 + PAGE / len(spilled.data)
    assert spilled.reads_back()


@pytest.mark.parametrize("at", [0, 20, 30, PAGE, PAGE + 3, PAGE + 4, MIB])
def test_a_changed_byte_is_found_wherever_it_is(tmp_path, at):
    spilled = Spilled(tmp_path, CODES)
    with open(spilled.file.path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, AT + at)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 0x55]), AT + at)
    assert not spilled.reads_back()


def test_a_worker_that_does_not_compress_reads_what_an_earlier_one_packed(tmp_path):
    spilled = Spilled(tmp_path, CODES)
    spilled.file.catalogue.add(spilled.copy, AT, 1)
    spilled.file.close()
    os.close(spilled.file.descriptor)
    spilled.file = SpillFile(WorkerSettings(spill_dir=spilled.folder), spilled.arena)
    assert len(spilled.file.find_leftovers().copies) == 1
    assert spilled.reads_back()


def test_the_setting_is_taken_as_people_type_it():
    assert WorkerSettings(compress=" Links, spill").compressed == {"links", "spill"}
    assert not WorkerSettings(compress="none").compressed
    with pytest.raises(SettingError, match="compress must be links, spill"):
        WorkerSettings(compress="lz4")
