"""Tiny fetches by way of the scheduler, between real `Peers` and a real `PostOffice`."""

import asyncio
from functools import partial
from types import SimpleNamespace

import pytest
from runtime.test_gathering import pieces
from runtime.test_peers import DATA, TOKEN, far_apart, run  # noqa: F401
from runtime.test_sections import Holder

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.workers import post_office
from slackwater.core.worker.effects import Copy, Gather
from slackwater.exchange import blocks, steps
from slackwater.net.bulk import Threads
from slackwater.protocol.post import GetByPost, Posted
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.transfer import post, shuffle
from slackwater.runtime.worker.transfer.allowance import Allowance

HOLDERS, SIZE = 30, 3_000


class Scheduler:
    """Stands for the cluster's state, and for the links to it."""

    def __init__(self, nodes, tamper=lambda message: message):
        self.now, self.addresses, self._tamper = 0.0, {}, tamper
        self._office = post_office.PostOffice(self)
        nodes[0].address = nodes[0].routes.address = "tcp://another.machine:1"
        for node in nodes:
            node.silent, self.addresses[node.address] = False, node
            node.routes.post = post.PostBox(partial(self._office.asked, node))

    def tell(self, node, message):
        if isinstance(message, GetByPost):
            node.peers.serve_by_post(message, partial(self._office.answered, node))
        elif message := self._tamper(message):
            node.routes.post.answered(message)


async def links_opened(node, holders, size=SIZE):
    """To fetch two results from each holder, which must all come intact."""
    for at, holder in enumerate(holders * 2):
        holder.bytes, start = DATA, at * size
        holder.add(start, start + size, ready=True)
        node.peers.fetch(node.add(start, start + size), holder.address)
    assert all([(await node.received.get()).intact for _ in node.copies])
    assert node.bytes[: start + size] == DATA[: start + size]
    return sum(len(each.channels) for each in holders)


@pytest.mark.parametrize(
    ("count", "size", "opened"),
    [(HOLDERS, SIZE, 0), (4, SIZE, 4), (HOLDERS, 40 * KIB, HOLDERS)],
    ids=["many tiny", "few tiny", "many larger"],
)
def test_only_tiny_results_on_many_peers_come_without_links(monkeypatch, count, size, opened):
    async def main(node, *holders):
        Scheduler([node, *holders])
        assert await links_opened(node, holders, size) == opened

    monkeypatch.setattr(post, "ANSWER_SECONDS", 60)
    run(main, 1 + count)


@pytest.mark.parametrize(
    "tamper",
    [
        lambda it: None,
        lambda it: Posted(it.peer, it.number, None),
        lambda it: Posted(it.peer, it.number, it.data[:-1]),
        lambda it: Posted(it.peer, it.number, it.data[::-1]),
    ],
    ids=["lost", "absent", "cut short", "garbled"],
)
def test_what_the_post_does_not_bring_comes_on_a_link(monkeypatch, tamper):
    async def main(node, *holders):
        Scheduler([node, *holders], tamper)
        assert await links_opened(node, holders) == HOLDERS

    monkeypatch.setattr(post, "ANSWER_SECONDS", 0.05)
    run(main, 1 + HOLDERS)


def test_the_scheduler_carries_only_so_much_in_a_second(monkeypatch):
    async def main(node, *holders):
        Scheduler([node, *holders])
        assert await links_opened(node, holders) == HOLDERS - 10

    monkeypatch.setattr(post, "ANSWER_SECONDS", 60)
    monkeypatch.setattr(post_office, "BYTES_A_SECOND", 10 * (2 * SIZE + post_office.POSTAGE))
    run(main, 1 + HOLDERS)


def test_an_output_with_tiny_parts_on_very_many_holders_needs_no_link(tmp_path, monkeypatch):
    store, arena = Holder(tmp_path, 0, lambda rng, _: rng.randbytes(500)), Arena(64 * MIB)
    expected = steps.section(store.blocks, 1)

    async def main(node, *holders):
        Scheduler([node, *holders])
        for each in holders:
            each.peers._sections = store.sections
        ended, schedulers = asyncio.Future(), SimpleNamespace(leader="")
        parts = Threads(1), schedulers, TOKEN, ended.set_result, node.routes
        places = [(each.address, [it]) for each, it in zip(holders, store.wanted, strict=True)]
        copy = Copy(99, blocks.GATHERED_HEAD + len(expected), 0, offset=0)
        shuffle.Gathering(64 * MIB, 1, arena, None, None, *parts).start(Gather(copy, 1, places))
        assert (await ended).intact and not any(each.channels for each in holders)

    monkeypatch.setattr(post, "ANSWER_SECONDS", 60)
    monkeypatch.setattr(shuffle, "LEAST_POSTED_HOLDERS", 8)
    run(main, 1 + len(store.wanted))
    assert pieces(arena.view(blocks.GATHERED_HEAD, len(expected))) == pieces(expected)


def test_an_allowance_serves_in_turn_and_loses_nothing_to_cancellations():
    async def main():
        allowance, served = Allowance(10), []

        async def take(size):
            async with allowance.take(size):
                served.append(size)

        async with allowance.take(6):
            waiting, granted, small = (asyncio.create_task(take(each)) for each in (9, 8, 3))
            await asyncio.sleep(0)
            assert not served
            waiting.cancel()
        granted.cancel()
        await small
        await asyncio.wait_for(take(10), 30)
        assert served == [3, 10]

    asyncio.run(main())


def test_links_are_opened_ahead_once_and_past_a_partner_that_has_gone():
    async def main(node, *holders):
        node.routes.address = "tcp://another.machine:1"
        parts = Threads(1), None, TOKEN, None, node.routes
        gathering = shuffle.Gathering(64 * MIB, 1, None, None, None, *parts)
        for _ in range(2):
            gathering.open_ahead(["tcp://127.0.0.1:1", *(each.address for each in holders)])
            await gathering._running.wait()
        assert [len(each.channels) for each in holders] == [1] * len(holders)
        assert all(gathering._pool.has(each.address) for each in holders)
        gathering._pool.close()

    run(main, 5)


def test_a_late_answer_to_an_earlier_process_is_not_taken_for_ones_own():
    async def main():
        sent = asyncio.Queue()
        boxes = [post.PostBox(sent.put_nowait) for _ in range(2)]
        _, later = (asyncio.create_task(each.get("a:1", [], 9, 0)) for each in boxes)
        for data in b"stale", b"own":
            boxes[1].answered(Posted("a:1", (await sent.get()).number, data))
        assert await later == b"own"

    asyncio.run(main())
