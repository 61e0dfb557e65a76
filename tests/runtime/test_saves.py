"""Results share their way to the state folder, and not each other's failures."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
import xxhash

from slackwater.core.scheduler.base.events import Source
from slackwater.core.scheduler.base.tuning import SAVE_BUFFER_BYTES
from slackwater.protocol.base import as_checksum
from slackwater.protocol.transfers import ABSENT, Blob
from slackwater.runtime.scheduler.state import literals as literals_module
from slackwater.runtime.scheduler.state.disk import Disk
from slackwater.runtime.scheduler.state.literals import Literals
from slackwater.runtime.scheduler.state.saves import GIVEN_UP_AT_ONCE, Saves
from slackwater.runtime.scheduler.state.uploads import Uploads

COUNT = 100


class Link:
    def __init__(self, holder):
        self.holder = holder

    def send(self, request):
        self.wanted = iter(request.wanted)

    async def receive(self, decoder, limit):
        self.key, _ = next(self.wanted)
        fault, self.left = self.holder.faults.get(self.key), self.holder.values[self.key]
        if fault == "stalls":
            await self.holder.resumed.wait()
        return Blob(ABSENT if fault == "absent" else len(self.left))

    async def receive_into(self, view):
        if (fault := self.holder.faults.get(self.key)) == "breaks":
            raise ConnectionResetError
        view[:] = bytes(len(view)) if fault == "damaged" else self.left[: len(view)]
        self.left = self.left[len(view) :]


class Holder:
    def __init__(self, folder):
        self.values = {key: bytes([key]) * 2000 for key in range(1, COUNT + 1)}
        self.faults, self.reports, self.blamed = {}, [], []
        self.addresses = ["a", "a"]  # before and after the first report
        self.asked = []
        self.connections = self.refusals = 0
        self.resumed = asyncio.Event()
        self.literals = literals = Literals(folder / "blobs", Disk(folder))
        uploads = Uploads(SimpleNamespace(literals=literals))
        self.saves = Saves(self.source, self.reading, literals, uploads, self.report)

    def source(self, key, checksum):
        return Source(len(self.values[key]), None, False, [self.addresses[bool(self.reports)]])

    @contextlib.asynccontextmanager
    async def reading(self, address, keys):
        self.connections += 1
        self.asked.append(address)
        await asyncio.sleep(0)
        try:
            if 1 < self.connections <= 1 + self.refusals:  # the first is for one result alone
                raise ConnectionRefusedError
            yield Link(self)
        except OSError:
            self.blamed += keys
            raise

    def report(self, copied):
        if copied.whole:
            assert self.literals.read(copied.key, 0, 1 << 30) == self.values[copied.key]
        self.reports.append(copied)
        if len(self.reports) == COUNT - 1:
            self.resumed.set()

    def save_all(self):
        """Returns the keys that were given up."""

        async def run():
            checksums = {
                k: as_checksum(xxhash.xxh3_64_intdigest(v)) for k, v in self.values.items()
            }
            async with asyncio.timeout(60):
                await asyncio.gather(*(self.saves.save(*each) for each in checksums.items()))

        asyncio.run(run())
        assert sorted(each.key for each in self.reports) == list(self.values)
        return [each.key for each in self.reports if not each.whole]


@pytest.fixture
def holder(tmp_path):
    return Holder(tmp_path)


def test_many_results_share_connections_and_syncs(holder, monkeypatch):
    syncs = []
    monkeypatch.setattr(literals_module, "sync_folder", syncs.append)
    assert holder.save_all() == []
    assert holder.connections == 2
    assert 0 < len(syncs) <= COUNT // 10


@pytest.mark.parametrize("fault", ["absent", "damaged", "breaks"])
@pytest.mark.parametrize("key", [1, 50, COUNT])
def test_a_bad_copy_costs_no_other_result_its_save(holder, fault, key):
    holder.faults[key] = fault
    assert holder.save_all() == [key]
    assert holder.blamed == [key] * (fault == "breaks")
    assert key not in holder.literals.stored()


def test_one_refused_connection_costs_few(holder):
    holder.refusals = 1
    assert holder.save_all() == holder.blamed
    assert len(holder.blamed) == GIVEN_UP_AT_ONCE


def test_nothing_waits_for_ever_for_a_holder_that_is_gone(holder):
    holder.refusals = COUNT
    assert len(holder.save_all()) == COUNT - 1


def test_a_large_result_holds_up_no_small_one(holder):
    holder.values[1], holder.faults[1] = b"x" * (2 * SAVE_BUFFER_BYTES + 1), "stalls"
    assert holder.save_all() == []
    assert holder.reports[-1].key == 1


def test_a_copy_that_moves_while_it_waits_is_fetched_from_its_new_holder(holder):
    holder.addresses[1] = "b"
    assert holder.save_all() == []
    assert set(holder.asked[1:]) == {"b"}
