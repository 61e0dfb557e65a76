"""The scheduler's driver, in this process, with real sockets and a real journal."""

import asyncio
import contextlib
import gc
import resource
import threading
from types import SimpleNamespace

import pytest
import uvloop
import xxhash
from msgspec.msgpack import Decoder

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base import tuning
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.stored import Shelf
from slackwater.net.blobs import is_coming
from slackwater.net.links import Purpose, WrongToken, connect
from slackwater.net.listener import Listener
from slackwater.net.tokens import user_token
from slackwater.protocol import clients, workers
from slackwater.protocol.base import COUNTER_BITS, Rejected, as_checksum
from slackwater.protocol.transfers import Get, Put, PutDone
from slackwater.protocol.views import Standbys
from slackwater.runtime import StartError
from slackwater.runtime.scheduler import main as driver
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.spare_rows import SpareRows
from slackwater.runtime.serving import stop_on_error

TOKEN = "a token for tests"
FRAMES = Decoder(list[clients.ToClient])


class Running:
    async def start(self, folder, journal, leading=None):
        settings = SchedulerSettings(port=0, state_dir=str(folder))
        loop, self.journal = asyncio.get_running_loop(), journal
        self.stopped, port = loop.create_future(), loop.create_future()
        stop_on_error(self.stopped)
        machine = SchedulerMachine(settings, driver.now(), [], [], standby=True)
        self.scheduler = driver.Scheduler(settings, TOKEN, journal, machine, self.stopped, leading)
        self.life = asyncio.create_task(self.scheduler.run(lambda n, _: port.set_result(n)))
        self.address = f"127.0.0.1:{await port}"

    async def call(self, hello, token=TOKEN):
        channel = await connect(self.address, token, Purpose.CONTROL)
        channel.send([hello])
        return channel


async def expect(channel, wanted, seconds=10):
    async with asyncio.timeout(seconds):
        while True:
            for message in await channel.receive(FRAMES):
                if message == wanted or type(message) is wanted:
                    return message


def leader_without_a_disk():
    """Its writes reach only its spare rows."""

    def write(number, rows):
        leading.spare.apply(rows)
        asyncio.get_running_loop().call_soon(leading.confirm, number)

    leading = SimpleNamespace(address="a:1", view=lambda: Standbys([], []), is_certain=True)
    leading.wants_write, leading.write, leading.spare = False, write, SpareRows()
    leading.doubt, leading.standby_joined, leading.stop_marking = "", asyncio.Event(), lambda: None
    return leading


@pytest.fixture
def play(tmp_path):
    async def main(journal, story, leading):
        await (running := Running()).start(tmp_path, journal, leading)
        await story(running)
        if not running.stopped.done():
            running.stopped.set_result(None)
            await running.life

    with contextlib.closing(Journal(tmp_path)) as journal:
        yield lambda story, leading=None: uvloop.run(main(journal, story, leading))
    gc.unfreeze()


def test_no_change_is_acknowledged_before_the_journal_has_it(play, monkeypatch):
    async def story(running):
        channel = await running.call(clients.ClientHello(1, "ann"))
        await expect(channel, clients.Ack(0))
        disk, commit = threading.Event(), running.journal._commit
        monkeypatch.setattr(running.journal, "_commit", lambda c: disk.wait(10) and commit(c))
        channel.send([clients.Release(1, [])])
        with pytest.raises(TimeoutError):
            await expect(channel, clients.Ack(1), 0.3)
        disk.set()
        await expect(channel, clients.Ack(1))

    play(story)


def test_a_scheduler_stops_when_a_peer_has_seen_its_successor(play):
    async def story(running):
        first = await running.call(clients.ClientHello(1, "ann"))
        instance = (await expect(first, clients.ClientWelcome)).instance
        await expect(await running.call(clients.ClientHello(2, "bob", [instance])), Rejected, 2)
        with pytest.raises(StartError, match="taken over"):
            await asyncio.wait_for(running.life, 2)

    play(story)


def test_an_error_in_one_tick_does_not_stop_the_next(play, monkeypatch):
    async def story(running):
        ticks = asyncio.Queue()

        def fail():
            ticks.put_nowait(driver.now())
            raise OSError("too many open files")

        monkeypatch.setattr(running.scheduler, "_ping", fail)
        assert len({await asyncio.wait_for(ticks.get(), 5) for _ in range(3)}) == 3

    play(story)


def test_clients_cannot_take_the_last_descriptors(play, monkeypatch):
    async def story(running):
        monkeypatch.setattr(resource, "getrlimit", lambda _: (driver.SPARE_DESCRIPTORS + 1, 0))
        first = await running.call(clients.ClientHello(1, "ann"))
        await expect(first, clients.ClientWelcome)
        second = await running.call(clients.ClientHello(2, "bob"))
        assert "open files" in (await expect(second, Rejected)).reason

    play(story)


def test_a_users_token_admits_that_user_and_no_worker(play):
    async def story(running):
        operator = await running.call(clients.ClientHello(1, "root"))
        operator.send([clients.Ask(1, "set_user", {"name": "ann", "ticket": 5})])
        await expect(operator, clients.Answer)
        ann = await running.call(clients.ClientHello(2, "bob"), token := user_token(TOKEN, 5))
        assert (await expect(ann, clients.ClientWelcome)).user == "ann"
        hello = workers.Register("w", "w:1", 1, 1, 1 << 30, {}, [], [], [], workers.Health())
        assert "own token" in (await expect(await running.call(hello, token), Rejected)).reason
        with pytest.raises(WrongToken):
            await running.call(clients.ClientHello(3, "ann"), user_token("another cluster's", 5))

    play(story)


def test_one_users_clients_share_one_turn_to_submit(play, monkeypatch):
    async def story(running):
        users = {1: "ann", 2: "ann", 3: "bob"}
        links = {n: await running.call(clients.ClientHello(n, user)) for n, user in users.items()}
        for channel in links.values():
            await expect(channel, clients.Ack(0))
        monkeypatch.setattr(driver, "HEAVY_SECONDS", -1)
        monkeypatch.setattr(driver.WorkerLinks, "waited", 60)  # the length of a rest
        monkeypatch.setattr(driver, "LONGEST_REST", 1e9)
        for number, channel in links.items():
            keys = range(number << 32, (number << 32) + driver.BULK_BYTES // 10)
            tasks = [clients.TaskSpec(key, "task", 0, [], b"") for key in keys]
            channel.send([clients.Submit(1, 1, "job", 0, ["group"], tasks, [])])
            if number != 2:
                await expect(channel, clients.Ack(1))
        with pytest.raises(TimeoutError):
            await expect(links[2], clients.Ack(1), seconds=0.3)

    play(story)


def test_a_leader_that_may_have_been_replaced_refuses_no_one_for_good(play):
    async def story(running):
        leading.is_certain = False
        channel = await running.call(clients.ClientHello(1, "ann"), user_token(TOKEN, 5))
        assert not (await expect(channel, Rejected)).final

    play(story, leading := leader_without_a_disk())


def test_a_leader_that_stops_marks_nothing_after_its_standbys_links_close(tmp_path, monkeypatch):
    order, close = [], Listener.close
    monkeypatch.setattr(Listener, "close", lambda self: (order.append("close"), close(self)))
    leading = leader_without_a_disk()
    leading.stop_marking = lambda: order.append("stop marking")

    async def main(journal):
        await (running := Running()).start(tmp_path, journal, leading)
        running.stopped.set_result(None)
        await running.life

    with contextlib.closing(Journal(tmp_path)) as journal:
        uvloop.run(main(journal))
    gc.unfreeze()
    assert order[:2] == ["stop marking", "close"]


def test_a_bad_upload_closes_only_its_own_link(play):
    key, value = 1 << COUNTER_BITS, bytes(100_000)

    def checksum(data):
        return as_checksum(xxhash.xxh3_64_intdigest(data))

    async def is_stored(running, token, put, data):
        with contextlib.closing(await connect(running.address, token, Purpose.DATA)) as channel:
            channel.send(put), channel.write(data)
            with contextlib.suppress(OSError):
                return not (await asyncio.wait_for(channel.receive(Decoder(PutDone)), 30)).error
        return False

    async def story(running):
        ann = await running.call(clients.ClientHello(1, "ann"))
        ann.send([clients.Ask(1, "set_user", {"name": "bob", "ticket": 5})])
        await expect(ann, clients.Answer)
        assert await is_stored(running, TOKEN, Put(key, len(value), checksum(value)), value)
        literal = clients.Literal(len(value), checksum(value))
        spec = clients.TaskSpec(key, "table", 0, [], b"", literal=literal)
        ann.send([clients.Submit(1, 0, "job", 0, ["group"], [spec], [key])])
        await expect(ann, clients.Ack(1))
        bob, other = user_token(TOKEN, 5), Put(key, 1, checksum(b"x"))
        for token, put in [
            (bob, other),
            (TOKEN, other),
            (bob, Put(key + 1, 1, other.checksum)),
            (TOKEN, Put(key + 1, -1, 1)),
            (TOKEN, Put(-1, 1, other.checksum)),
        ]:
            assert not await is_stored(running, token, put, b"x")
        assert running.journal.literals.contents() == {key: checksum(value)}
        assert not running.stopped.done()

    play(story)


@pytest.mark.parametrize("whole_in", ["journal", "spare rows", None])
def test_a_shelved_result_is_read_from_any_whole_row(play, monkeypatch, whole_in):
    monkeypatch.setattr(tuning, "SHELVING_TASKS", 0)
    key, data = 1 << COUNTER_BITS, bytes(range(200))
    checksum = as_checksum(xxhash.xxh3_64_intdigest(data))

    async def until(condition):
        async with asyncio.timeout(30):
            while not condition():
                await asyncio.sleep(0.01)

    async def story(running):
        tasks = running.scheduler._machine.cluster.tasks
        hello = workers.Register("w", "w:1", 1, 1, 1 << 30, {}, [], [], [], workers.Health())
        worker, ann = await running.call(hello), await running.call(clients.ClientHello(1, "ann"))
        specs = [clients.TaskSpec(key + at, "t", 0, [key] * at, b"") for at in (0, 1)]
        running.scheduler._machine.cluster.settings = SchedulerSettings(worker_timeout=600)
        ann.send([clients.Submit(1, 1, "job", 2, ["group"], specs, [key + 1])])
        await until(lambda: key in tasks and tasks[key].worker)
        worker.send([workers.Done(key, 1, len(data), checksum, 0, 0.1, data)])
        await until(lambda: tasks[key + 1].worker)
        worker.send([workers.Done(key + 1, 2, 1, 7, checksum, 0.1, b"x")])
        await until(lambda: tasks[key].result.is_shelved)
        ann.send([clients.Want(2, [key])])
        await until(lambda: tasks[key].result.ready)
        if whole_in != "journal":
            await running.journal.flush([(Shelf.FACTS, key, None)])
        reader = await connect(running.address, TOKEN, Purpose.DATA)
        reader.send(Get([(key, checksum)]))
        if not whole_in:
            await until(lambda: tasks[key].failure)
            assert "damaged" in tasks[key].failure.text
        else:
            assert await is_coming(reader, len(data))
            await reader.receive_into(memoryview(got := bytearray(len(data))))
            assert got == data

    play(story, leader_without_a_disk() if whole_in == "spare rows" else None)
