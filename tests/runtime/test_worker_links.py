"""Workers' links, kept by the scheduler itself or by real link processes."""

import asyncio
import contextlib
import os
import signal
import struct
import time

import pytest
import uvloop
from msgspec.msgpack import Decoder, encode

from slackwater import Client, LocalCluster
from slackwater.core.scheduler.base.events import Closed, WorkersSpoke
from slackwater.core.scheduler.machine import TICK_SECONDS
from slackwater.net.certificate import make_certificate
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose, WrongToken, connect, listen
from slackwater.net.schedulers import SUSPECT_SECONDS
from slackwater.protocol import workers
from slackwater.protocol.base import Ping, Rejected
from slackwater.protocol.trunk import Setup
from slackwater.runtime.scheduler import worker_links
from slackwater.runtime.scheduler.link_process import ping_seconds
from slackwater.runtime.scheduler.worker_links import WorkerLinks
from slackwater.runtime.worker import main as worker
from tests.deploy.processes import descendants, eventually, is_running

TOKEN = "a token for tests"
HELLO = workers.Register("w", "w:1", 1, 1, 1 << 30, {}, [], [], [], workers.Health())
TO_WORKER = Decoder(list[workers.ToWorker])


class Desk:
    """Stands in for the deciding part."""

    async def start(self):
        self.events, self.heard, self.refusal = [], [], None
        self.links = WorkerLinks(self.events.append, lambda: None, lambda: self.refusal)
        self.listener = await listen("127.0.0.1", 0, TOKEN, self.serve, max_connections=100)
        self.listener.use_certificate(certificate := make_certificate())
        self.links.setup = Setup([TOKEN], certificate, self.listener.port, "leader:1", 0)
        self.listener.divert = self.links.divert

    async def serve(self, channel, purpose):
        (hello,) = await channel.receive(Decoder(list[workers.Register]))
        await self.links.board.serve(channel, hello)

    async def dial(self, purpose=Purpose.CONTROL, token=TOKEN):
        address = f"127.0.0.1:{self.listener.port}"
        return await connect(address, token, purpose, 30, force_tls=True, as_worker=True)

    async def join(self):
        (channel := await self.dial()).send([HELLO])
        before = set(self.links.open)
        await self.until(lambda: self.links.open - before)
        self.events.clear()
        return channel, *self.links.open - before

    async def until(self, condition):
        async with asyncio.timeout(20):
            while not condition():
                await asyncio.sleep(TICK_SECONDS)
                self.links.read(time.monotonic() + 1)
                heard, self.is_deaf = self.links.tick()
                self.heard += heard

    def said(self, link):
        spoke = (pair for each in self.events if type(each) is WorkersSpoke for pair in each.spoke)
        return [message for its, messages in spoke if its == link for message in messages]

    @property
    def process(self):
        (trunk,) = self.links._trunks
        return trunk.process


@pytest.fixture
def play(monkeypatch):
    async def main(story):
        await (desk := Desk()).start()
        with contextlib.closing(desk.links), contextlib.closing(desk.listener):
            await story(desk)

    monkeypatch.setattr(worker_links, "FEW_WORKERS", 0)
    monkeypatch.setattr(worker_links, "MOST_PROCESSES", 1)
    return lambda story: uvloop.run(main(story))


@pytest.mark.parametrize("busy_workers", [0, 2000])
@pytest.mark.parametrize("kept", [0, 10])
def test_all_that_is_news_comes_in_order_and_then_the_close(play, monkeypatch, kept, busy_workers):
    async def story(desk):
        desk.links.busy_workers = busy_workers
        channel, link = await desk.join()
        calm, paused = workers.Health(), workers.Health(paused="full")
        reports = [workers.Declined(key) for key in range(50_000)]  # more than any buffer holds
        for message in (calm, calm, *reports, paused, paused, calm):
            channel.send([message])
        channel.close()
        await desk.until(lambda: Closed(link) in desk.events[-1:])
        assert desk.said(link) == [calm, *reports, paused, calm]
        assert bool(desk.links._trunks) == (not kept)

    monkeypatch.setattr(worker_links, "FEW_WORKERS", kept)
    play(story)


@pytest.mark.parametrize("kept", [0, 10])
def test_a_large_clusters_routine_reports_are_thinned_and_the_last_still_comes(
    play, monkeypatch, kept
):
    async def story(desk):
        desk.links.busy_workers = 2000
        channel, link = await desk.join()
        await desk.until(lambda: desk.links.board.patience)
        desk.links._next_beat = 0.0
        desk.links.tick()
        desk.links.send([(link, [workers.Stop()])])  # which follows that beat down the trunk
        while workers.Stop() not in await channel.receive(TO_WORKER):
            pass
        readings = [workers.Health(in_memory=size) for size in range(100)]
        channel.send([*readings, spilled := workers.Spilled([1], [])])
        await desk.until(lambda: readings[-1] in desk.said(link))
        assert spilled in desk.said(link) and len(desk.said(link)) == 3

    monkeypatch.setattr(worker_links, "FEW_WORKERS", kept)
    play(story)


def test_an_express_workers_report_passes_older_ones(play, monkeypatch):
    async def story(desk):
        peers = [await desk.join() for _ in range(3)]
        first, second, express = (link for _, link in peers)
        desk.links.read_first, board = [express], desk.links.board
        await desk.until(lambda: board.first)
        for count, (channel, _) in enumerate(peers):
            channel.send([workers.Declined(1)])
            async with asyncio.timeout(20):
                while len(board._unread) == count:
                    await asyncio.sleep(0.001)
        assert [link for link, _ in board.take().spoke] == [express, first, second]

    monkeypatch.setattr(worker_links, "FEW_WORKERS", 3)
    monkeypatch.setattr(worker_links, "FEW_ENCRYPTED", 3)
    play(story)


def test_mail_comes_before_the_close_and_a_refused_worker_is_not_heard(play):
    async def story(desk):
        channel, link = await desk.join()
        desk.links.send([(link, [workers.Keep(1)]), (link, [workers.Stop()])], [link])
        await channel.pump(TO_WORKER, (mail := []).extend)
        assert [each for each in mail if each != Ping()] == [workers.Keep(1), workers.Stop()]
        desk.refusal = Rejected("no room")
        (channel := await desk.dial(Purpose.PROBE)).send([HELLO])
        await desk.until(lambda: channel.closed)
        assert await channel.receive(Decoder(str)) == "leader:1"
        assert await channel.receive(TO_WORKER) == [desk.refusal]
        assert WorkersSpoke not in map(type, desk.events)
        with pytest.raises(WrongToken):
            await desk.dial(token="another cluster's")

    play(story)


def test_any_byte_is_a_sign_of_life_and_garbage_closes_only_its_own_link(play):
    async def story(desk):
        (slow, slow_link), (bad, bad_link) = await desk.join(), await desk.join()
        _, silent_link = await desk.join()
        bad.send("garbage")
        await desk.until(lambda: Closed(bad_link) in desk.events)
        frame = encode([workers.Declined(1)])
        slow.write(struct.pack("<I", len(frame)))
        await desk.until(lambda: slow_link in desk.heard)
        desk.heard.clear()
        slow.write(frame[:1])
        await desk.until(lambda: slow_link in desk.heard)
        assert silent_link not in desk.heard
        slow.write(frame[1:])
        await desk.until(lambda: desk.said(slow_link) == [workers.Declined(1)])

    play(story)


def test_a_worker_is_not_silent_for_a_few_round_trips_of_a_congested_link(play, monkeypatch):
    async def story(desk):
        channel, link = await desk.join()
        assert 0 < channel.round_trip < 1
        (line,) = desk.links.board._lines.values()
        for round_trip, silence, is_heard in [(0.01, 3, False), (2, 3, True), (2, 7, False)]:
            monkeypatch.setattr(Channel, "round_trip", round_trip)
            line.channel.last_heard = time.monotonic() - silence
            desk.links.board.beat()
            assert (link in desk.links.board.take().heard) == is_heard

    monkeypatch.setattr(worker_links, "FEW_WORKERS", 1)
    play(story)


def test_a_worker_is_not_silent_while_its_machines_links_lose_packets(play, monkeypatch):
    async def story(desk):
        (channel, link), _ = await desk.join(), await desk.join()
        assert channel.mended_losses == 0
        board = desk.links.board
        quiet, neighbour = board._lines.values()
        for losses, silence, is_heard in [
            (0, 7, False),
            (1, 7, False),
            (2, 7, True),
            (3, 21, False),
        ]:
            counts = {quiet.channel: 0, neighbour.channel: losses}
            monkeypatch.setattr(Channel, "mended_losses", property(counts.get))
            quiet.channel.last_heard = time.monotonic() - silence
            board.beat()
            assert (link in board.take().heard) == is_heard

    monkeypatch.setattr(worker_links, "FEW_WORKERS", 2)
    monkeypatch.setattr("slackwater.runtime.scheduler.switchboard.LOSS_SECONDS", 0)
    play(story)


def test_a_link_process_that_hangs_blames_no_worker_and_is_replaced(play, monkeypatch):
    async def story(desk):
        channel, link = await desk.join()
        await desk.until(lambda: not desk.is_deaf)
        (hung := desk.process).send_signal(signal.SIGSTOP)
        await desk.until(lambda: desk.is_deaf)
        monkeypatch.setattr(worker_links, "HUNG_TICKS", 1)
        await desk.until(lambda: Closed(link, by_own_fault=True) in desk.events)
        assert hung.returncode == -signal.SIGKILL
        monkeypatch.setattr(worker_links, "HUNG_TICKS", 10**6)
        await desk.until(lambda: channel.closed)
        assert (await desk.join())[1] != link

    play(story)


def test_workers_of_a_stalled_scheduler_look_for_another_and_give_up_only_on_a_hung_one():
    patience = worker.SILENT_TICKS * worker.TICK_SECONDS
    assert ping_seconds(0.3) < SUSPECT_SECONDS < ping_seconds(2) == ping_seconds(30) < patience
    assert ping_seconds(100) > patience


def test_a_link_that_gets_no_mail_is_pinged(play):
    async def story(desk):
        channel, _ = await desk.join()
        joined = channel.last_heard
        await desk.until(lambda: channel.last_heard != joined)
        assert await channel.receive(TO_WORKER) == [Ping()]

    play(story)


@pytest.mark.parametrize("python", ["/bin/false", "/no/such/python"])
def test_workers_still_join_when_no_link_process_can_start(play, monkeypatch, python):
    async def story(desk):
        first = asyncio.create_task(desk.dial())
        await desk.until(lambda: first.done() and not desk.links._trunks)
        first.exception()  # it may have been handed over, and must then call again
        await desk.join()
        assert not desk.links._trunks

    monkeypatch.setattr("sys.executable", python)
    play(story)


def test_a_link_process_ends_with_its_scheduler(play):
    async def story(desk):
        channel, _ = await desk.join()
        process = desk.process
        desk.links._trunks[0]._channel.abort()
        await channel.watch(lambda: None)
        assert await asyncio.to_thread(process.wait, 20) == 0

    play(story)


def test_a_link_process_that_dies_costs_only_a_reconnection():
    async def story(cluster, client):
        address, token = cluster.scheduler_address, cluster.token
        seats = [
            await connect(address, token, Purpose.CONTROL, as_worker=True)
            for _ in range(worker_links.FEW_WORKERS)
        ]
        cluster.scale(1)
        kept = client.submit(os.urandom, 1 << 20)
        value = kept.result()
        (link_process,) = descendants(cluster.scheduler_process.pid)
        running = client.map(time.sleep, [0.1] * 5, pure=False)
        os.kill(link_process, signal.SIGKILL)
        client.gather(running)
        assert client.submit(bytes.hex, kept).result() == value.hex()
        totals = client.ask("status")["totals"]
        assert totals["workers_lost"] == totals["tasks_recomputed"] == 0
        assert not any(seat.closed for seat in seats)
        return descendants(cluster.scheduler_process.pid)

    with (
        LocalCluster(n_workers=0, threads_per_worker=1, memory_limit="256MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        successors = uvloop.run(story(cluster, client))
    assert successors
    eventually(lambda: not any(map(is_running, successors)))


def test_all_encrypted_links_but_a_few_are_handed_over(play, monkeypatch):
    monkeypatch.setattr(worker_links, "FEW_WORKERS", 32)

    async def story(desk):
        joined = [await desk.join() for _ in range(worker_links.FEW_ENCRYPTED + 2)]
        keepers = [link >> worker_links.NUMBER_BITS for _, link in joined]
        assert keepers == [0] * worker_links.FEW_ENCRYPTED + [1, 1]

    play(story)


def test_reports_that_queue_in_a_link_process_count_as_waiting(play):
    async def story(desk):
        channels = [(await desk.join())[0] for _ in range(5)]
        frame = [workers.Done(1, 1, 1, 1, 0, 0.1, bytes(1000))] * 50
        async with asyncio.timeout(30):
            while not desk.links.queued:
                for channel in channels:
                    channel.send(frame)
                await asyncio.sleep(TICK_SECONDS)
                desk.links._trunks[0].take()  # one frame for each five
        assert desk.links.waited > worker_links.QUEUED_SECONDS

    play(story)
