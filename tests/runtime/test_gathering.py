"""A gather over real links, whose holders fail."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

from msgspec.msgpack import Decoder
from runtime.test_sections import Holder

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Copy, Gather, Redirect
from slackwater.exchange import blocks, steps
from slackwater.net.bulk import Threads
from slackwater.net.listener import listen
from slackwater.protocol.exchanges import NOWHERE, GetSections
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.transfer.routes import Routes
from slackwater.runtime.worker.transfer.sections import count_buffers
from slackwater.runtime.worker.transfer.shuffle import Gathering

SECTION = 1


def pieces(section):
    return sorted(bytes(each) for each, _ in blocks.contents(memoryview(section)))


def gathered(tmp_path, script, on_disk=False):
    """`script` has a holder that answers and one that never does. Returns the blocks served."""
    holder, arena, served = Holder(tmp_path, 0), Arena(64 * MIB), []
    expected = steps.section(holder.blocks, SECTION)
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path / "reader")), arena)
    place = {"disk" if on_disk else "offset": 0}
    copy = Copy(99, blocks.GATHERED_HEAD + len(expected), 0, **place)

    async def main():
        ends, asked = asyncio.Queue(), asyncio.Event()

        async def answer(channel, _):
            while True:
                request = await channel.receive(Decoder(GetSections))
                served.extend(key for key, _ in request.blocks)
                if on_disk:  # holders are then asked one at a time
                    asked.set()
                await holder.sections.serve(channel, request)

        async def ignore(channel, _):
            await channel.receive(Decoder(GetSections))
            asked.set()
            await asyncio.Future()

        ports = [await listen("127.0.0.1", 0, "t", h, max_connections=9) for h in (answer, ignore)]
        sound, silent = (f"tcp://127.0.0.1:{each.port}" for each in ports)
        schedulers = SimpleNamespace(leader=silent)
        parts = Threads(1), schedulers, "t", ends.put_nowait, Routes("t", None, None)
        gathering = Gathering(64 * MIB, 1, arena, spill, None, *parts)

        async def gather(holders, then=None):
            gathering.start(Gather(copy, SECTION, holders))
            if then is not None:
                await asked.wait()
                gathering.redirect(Redirect(holders if then else copy, then))
            return await ends.get()

        try:
            assert (await script(gather, holder, sound, silent)).intact
        finally:
            for each in ports:
                each.close()

    asyncio.run(main())
    if on_disk:
        arena.view(0, copy.size)[:] = Path(spill.path).read_bytes()[: copy.size]
    assert pieces(arena.view(blocks.GATHERED_HEAD, len(expected))) == pieces(expected)
    return sorted(served)


def test_it_keeps_what_it_has_while_blocks_are_lost(tmp_path):
    async def script(gather, holder, sound, _):
        first, last = holder.wanted[:15], holder.wanted[15:]
        end = await gather([(sound, first), (NOWHERE, last)])
        assert (end.address, end.intact) == (NOWHERE, False)
        return await gather([(sound, last), (NOWHERE, first)])

    assert gathered(tmp_path, script) == list(range(30))


def test_it_needs_no_lost_block_that_had_nothing_for_it(tmp_path):
    async def script(gather, holder, sound, _):
        is_empty = [not steps.section([block], SECTION) for block in holder.blocks]
        lost = [each for each in holder.wanted if is_empty[each[0]]]
        return await gather([(sound, [e for e in holder.wanted if e not in lost]), (NOWHERE, lost)])

    assert len(gathered(tmp_path, script)) < 30


def test_it_turns_from_a_silent_holder_to_another_and_asks_for_nothing_twice(tmp_path):
    async def script(gather, holder, sound, silent):
        halves = [(sound, holder.wanted[:15]), (silent, holder.wanted[15:])]
        return await gather(halves, then=[(sound, holder.wanted)])

    assert gathered(tmp_path, script) == list(range(30))


def test_a_gather_to_disk_turns_from_a_holder_whose_turn_has_not_come(tmp_path, monkeypatch):
    async def script(gather, holder, sound, silent):
        halves = [(sound, holder.wanted[:15]), (silent, holder.wanted[15:])]
        return await gather(halves, then=[(sound, holder.wanted)])

    monkeypatch.setattr("random.shuffle", lambda _: None)
    assert gathered(tmp_path, script, on_disk=True) == list(range(30))


def test_a_lone_holder_is_asked_on_several_links_but_keeps_most_of_its_buffers(tmp_path):
    """It answers no request until four have come."""
    holder, cap, links, asked = Holder(tmp_path, 0), 2 * GIB, set(), []
    arena, expected = Arena(64 * MIB), steps.section(holder.blocks, SECTION)
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path / "reader")), arena)
    size = blocks.GATHERED_HEAD + len(expected)
    copies = [Copy(key, size, 0, offset=key * 16 * MIB) for key in range(3)]

    async def main():
        ends, are_all_open = asyncio.Queue(), asyncio.Event()

        async def answer(channel, _):
            while True:
                request = await channel.receive(Decoder(GetSections))
                links.add(channel)
                asked.append([key for key, _ in request.blocks])
                if len(links) == count_buffers(cap) // 4:
                    are_all_open.set()
                await are_all_open.wait()
                await holder.sections.serve(channel, request)

        port = await listen("127.0.0.1", 0, "t", answer, max_connections=99)
        address = f"tcp://127.0.0.1:{port.port}"
        schedulers = SimpleNamespace(leader=address)
        parts = Threads(1), schedulers, "t", ends.put_nowait, Routes("t", None, None)
        gathering = Gathering(cap, 4, arena, spill, None, *parts)
        for copy in copies:
            gathering.start(Gather(copy, SECTION, [(address, holder.wanted)]))
        assert all([(await ends.get()).intact for _ in copies])
        port.close()

    asyncio.run(main())
    assert len(links) == 4 and max(map(len, asked)) <= 15
    assert sorted(key for each in asked for key in each) == sorted([*range(30)] * 3)
    for copy in copies:
        assert pieces(arena.view(copy.offset, size)[blocks.GATHERED_HEAD :]) == pieces(expected)


def test_a_gather_that_is_called_off_ends_at_once_and_can_begin_again(tmp_path):
    async def script(gather, holder, sound, silent):
        end = await gather([(sound, holder.wanted[:15]), (silent, holder.wanted[15:])], then=[])
        assert not end.intact
        return await gather([(sound, holder.wanted)])

    assert set(gathered(tmp_path, script)) == set(range(30))
