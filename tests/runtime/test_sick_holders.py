"""Gathering from a machine that is sick, but not lost."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.msgpack import Decoder
from runtime.test_sections import Holder

from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Copy, Gather
from slackwater.exchange import blocks, steps
from slackwater.net.bulk import Threads
from slackwater.net.listener import listen
from slackwater.protocol.exchanges import GetSections
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.transfer import detours, ramp, senders, shuffle
from slackwater.runtime.worker.transfer.routes import Routes
from slackwater.runtime.worker.transfer.shuffle import REQUESTS_A_SLOT, Gathering

SECTION = 1


async def gather_by_relay(tmp_path):
    """Each block has its own holder, on one machine whose links break in their handshakes.

    Returns how many of those were dialled, and what the reader reported while it waited.
    """
    holder, arena = Holder(tmp_path, 0), Arena(64 * MIB)
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path / "reader")), arena)
    size = blocks.GATHERED_HEAD + len(steps.section(holder.blocks, SECTION))
    dialled, reports, ends = set(), [], asyncio.Queue()

    def break_off(_, writer):
        dialled.add(writer.get_extra_info("sockname"))
        routes.senders.tick()
        writer.close()

    async def relay(channel, _):
        while True:
            request = await channel.receive(Decoder(GetSections))
            routes.senders.tick()
            await holder.sections.serve(channel, request)

    sick = [await asyncio.start_server(break_off, "127.0.0.1", 0) for _ in holder.wanted]
    port = await listen("127.0.0.1", 0, "t", relay, max_connections=99)
    schedulers = SimpleNamespace(leader=f"tcp://127.0.0.1:{port.port}")
    routes = Routes("t", reports.append, None)
    parts = Threads(1), schedulers, "t", ends.put_nowait, routes
    gathering = Gathering(64 * MIB, 1, arena, spill, None, *parts)
    routes.address = "tcp://127.0.0.2:1"
    addresses = [f"tcp://127.0.0.1:{each.sockets[0].getsockname()[1]}" for each in sick]
    holders = [(address, [block]) for address, block in zip(addresses, holder.wanted, strict=True)]
    gathering.start(Gather(Copy(99, size, 0, offset=0), SECTION, holders))
    end = await ends.get()
    for each in (*sick, port):
        each.close()
    if not end.intact:
        pytest.fail("the relay did not deliver")
    return len(dialled), reports


def test_a_machine_that_only_the_relay_reaches_is_not_dialled_for_each_of_its_workers(tmp_path):
    dialled, _ = asyncio.run(gather_by_relay(tmp_path))
    assert dialled <= 2 * REQUESTS_A_SLOT


def test_a_wait_for_a_handshake_or_the_relay_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(senders, "LONG_SECONDS", 0.0)
    _, reports = asyncio.run(gather_by_relay(tmp_path))
    assert any(each.senders for each in reports) and any(each.relayed for each in reports)
    assert not any(each.answered for each in reports)


def test_a_detour_covers_its_machine_until_a_link_opens_in_the_background(monkeypatch):
    async def main():
        refusals, was_dialled = [1, 2], asyncio.Event()

        async def connect(*_):
            if refusals:
                raise ConnectionError(refusals.pop())
            was_dialled.set()
            return SimpleNamespace(close=int)

        monkeypatch.setattr(detours.links, "connect", connect)
        (known := detours.Detours("t")).add("tcp://a:1")
        assert known.has("tcp://a:2") and not known.has("tcp://b:1")
        await was_dialled.wait()
        assert not known.has("tcp://a:1")

    monkeypatch.setattr(detours, "RETEST_SECONDS", 0.001)
    asyncio.run(main())


def test_links_that_are_slow_to_open_keep_no_other_request_from_its_turn(tmp_path, monkeypatch):
    """All holders but the last never answer a handshake."""
    holder, arena, count = Holder(tmp_path, 0), Arena(64 * MIB), 2 * REQUESTS_A_SLOT

    async def main():
        was_asked, hung = asyncio.Event(), []

        async def answer(channel, _):
            await channel.receive(Decoder(GetSections))
            was_asked.set()

        ports = [
            await asyncio.start_server(lambda _, it: hung.append(it), "127.0.0.1", 0)
            for _ in range(count)
        ]
        sound = await listen("127.0.0.1", 0, "t", answer, max_connections=9)
        numbers = [*(each.sockets[0].getsockname()[1] for each in ports), sound.port]
        holders = [(f"tcp://127.0.0.1:{n}", [holder.wanted[at]]) for at, n in enumerate(numbers)]
        parts = Threads(1), SimpleNamespace(leader=holders[0][0]), "t", int, Routes("t", None, None)
        gathering = Gathering(256 * MIB, 1, arena, None, None, *parts)
        gathering.start(Gather(Copy(99, 32 * MIB, 0, offset=0), SECTION, holders))
        await asyncio.wait_for(was_asked.wait(), 30)
        for each in (*ports, sound, *hung):
            each.close()

    monkeypatch.setattr("random.shuffle", lambda _: None)
    monkeypatch.setattr(shuffle, "BUSY_SECONDS", 600)
    asyncio.run(main())


def test_the_reported_rate_is_of_prompt_requests_while_any_was_under_way():
    reports, now = [], 0.0
    watch = senders.Senders(reports.append, lambda: now)
    watch.begin("late", "slow:1")
    for pair in range(senders.TIMED_TOGETHER // 2):
        now = float(pair)
        for each in "ab":
            watch.begin(each, "quick:1")
        now += 0.25
        for each in "ab":
            watch.end(each, True, 100)
    watch.end("late", True, 10**9)
    watch.tick()
    assert [(each.senders, each.rate) for each in reports] == [(["slow:1"], 800)]


def test_more_links_open_at_once_while_they_open_promptly(monkeypatch):
    async def main():
        pace, opening, counts = ramp.Ramp(), [], []

        async def open_link():
            async with pace.opening():
                opening.append(done := asyncio.Future())
                await done

        for count in (rounds := [8, 16, 32, 64, 64]):
            tasks = [asyncio.create_task(open_link()) for _ in range(count + 1)]
            await asyncio.sleep(0)
            counts.append(len(opening))
            tasks[-1].cancel()
            while opening:
                opening.pop().set_result(None)
            await asyncio.wait(tasks)
        assert counts == rounds

    monkeypatch.setattr(ramp, "PROMPT_SECONDS", 600)
    asyncio.run(main())


def test_requests_that_bring_nothing_give_their_turns_up(tmp_path, monkeypatch):
    holder, arena, count = Holder(tmp_path, 0), Arena(64 * MIB), 2 * REQUESTS_A_SLOT

    async def main():
        asked = asyncio.Queue()

        async def ignore(channel, _):
            asked.put_nowait(await channel.receive(Decoder(GetSections)))
            await asyncio.Future()

        ports = [await listen("127.0.0.1", 0, "t", ignore, max_connections=9) for _ in range(count)]
        holders = [(f"tcp://127.0.0.1:{e.port}", [holder.wanted[n]]) for n, e in enumerate(ports)]
        parts = Threads(1), SimpleNamespace(leader=""), "t", int, Routes("t", None, None)
        gathering = Gathering(256 * MIB, 1, arena, None, None, *parts)
        gathering.start(Gather(Copy(99, 32 * MIB, 0, offset=0), SECTION, holders))
        assert len({(await asyncio.wait_for(asked.get(), 30)).holder for _ in ports}) == count
        for each in ports:
            each.close()

    monkeypatch.setattr(shuffle, "SILENT_SECONDS", 0.01)
    monkeypatch.setattr("slackwater.net.blobs.STALL_SECONDS", 600)
    asyncio.run(main())
