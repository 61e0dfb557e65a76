"""A member of etcd that has kept running may have missed the latest mark."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.roll_call import Standing
from slackwater.core.scheduler.leadership.succession import Seen
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Peer
from slackwater.runtime.scheduler.failover.candidacy import Candidacy
from slackwater.runtime.scheduler.failover.etcd import Etcd, _mark_text
from slackwater.runtime.scheduler.failover.tethers import Tethers
from tests.deploy.processes import eventually

OLD, NEW = Head(5, 40, 7), Head(5, 50, 7)


@pytest.mark.parametrize(
    ("count", "broken", "left"), [(3, 2, 0), (3, 1, 2), (5, 3, 0), (5, 2, 3), (2, 1, 1), (1, 1, 0)]
)
def test_the_members_that_vouch_for_etcd_include_one_of_every_majority(count, broken, left):
    async def witnesses():
        links = {}

        async def member(reader, writer):
            links[writer.get_extra_info("sockname")[1]] = writer
            with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
                while await reader.readuntil(b"\r\n\r\n"):
                    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")

        servers = [await asyncio.start_server(member, "127.0.0.1", 0) for _ in range(count)]
        members = [(*each.sockets[0].getsockname(), False) for each in servers]
        with contextlib.closing(Tethers(SimpleNamespace(members=members))) as tethers:
            async with asyncio.timeout(60):
                while len(tethers._spans) < count:
                    await asyncio.sleep(0.01)
            had_all_at = time.monotonic()
            for _, port, _ in members[:broken]:
                links[port].transport.abort()
            async with asyncio.timeout(60):
                while not (found := await tethers.unbroken_since(had_all_at)) and left:
                    await asyncio.sleep(0)  # a starved member has not answered in time
        for each in servers:
            each.close()
        return found

    assert len(asyncio.run(witnesses())) == left


@pytest.mark.parametrize("seen", [OLD, NEW])
def test_a_mark_is_not_believed_if_a_member_that_kept_running_has_a_later_one(etcd, seen):
    async def unbroken_since(_):
        return record.members

    with contextlib.closing(Etcd(etcd.urls, "default")) as record:
        eventually(lambda: put_mark(record, NEW))
        candidacy = Candidacy(SchedulerSettings(), Peer("b:1", "b"), Standing(), "", list)
        candidacy.saw(Seen("", seen))
        candidacy.current_at = time.monotonic()
        tethers = SimpleNamespace(unbroken_since=unbroken_since)
        believes = asyncio.run(candidacy.believes_mark(record, Ancestry(seen, seen), tethers))
    assert believes == (seen == NEW)


def put_mark(record, head):
    with contextlib.suppress(OSError):
        return record._call("kv/put", key=record._mark, value=_mark_text(head))
