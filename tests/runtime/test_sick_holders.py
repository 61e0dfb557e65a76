"""Open bugs in gathering from a machine that is sick, but not lost."""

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
from slackwater.protocol.workers import Awaited
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.transfer import senders
from slackwater.runtime.worker.transfer.shuffle import REQUESTS_A_SLOT, Gathering

SECTION = 1


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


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
        gathering.senders.tick()
        writer.close()

    async def relay(channel, _):
        while True:
            request = await channel.receive(Decoder(GetSections))
            gathering.senders.tick()
            await holder.sections.serve(channel, request)

    def report(news):
        (reports.append if isinstance(news, Awaited) else ends.put_nowait)(news)

    sick = [await asyncio.start_server(break_off, "127.0.0.1", 0) for _ in holder.wanted]
    port = await listen("127.0.0.1", 0, "t", relay, max_connections=99)
    schedulers = SimpleNamespace(leader=f"tcp://127.0.0.1:{port.port}")
    gathering = Gathering(64 * MIB, 1, arena, spill, None, Threads(1), schedulers, "t", report)
    gathering.address = "tcp://127.0.0.2:1"
    addresses = [f"tcp://127.0.0.1:{each.sockets[0].getsockname()[1]}" for each in sick]
    holders = [(address, [block]) for address, block in zip(addresses, holder.wanted, strict=True)]
    gathering.start(Gather(Copy(99, size, 0, offset=0), SECTION, holders))
    end = await ends.get()
    for each in (*sick, port):
        each.close()
    if not end.intact:
        pytest.fail("the relay did not deliver")
    return len(dialled), reports


@bug("half-cut-machine-stalls-shuffles")
def test_a_machine_that_only_the_relay_reaches_is_not_dialled_for_each_of_its_workers(tmp_path):
    dialled, _ = asyncio.run(gather_by_relay(tmp_path))
    assert dialled <= 2 * REQUESTS_A_SLOT


@bug("slow-link-is-given-up-piecemeal")
def test_a_wait_for_a_handshake_or_the_relay_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(senders, "LONG_SECONDS", 0.0)
    _, reports = asyncio.run(gather_by_relay(tmp_path))
    assert reports
