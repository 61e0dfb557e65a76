"""A member of etcd that has kept running may have missed the latest mark."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

from slackwater.runtime.scheduler.failover.tethers import Tethers


@pytest.mark.xfail(strict=True, reason="journal/bugs/one-member-vouches-for-etcd.md")
def test_one_member_of_three_does_not_show_that_etcd_has_not_gone_back():
    async def believes():
        links = {}

        async def member(reader, writer):
            links[writer.get_extra_info("sockname")[1]] = writer
            with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
                while await reader.readuntil(b"\r\n\r\n"):
                    writer.write(b"HTTP/1.1 200 OK\r\n\r\n")

        servers = [await asyncio.start_server(member, "127.0.0.1", 0) for _ in range(3)]
        members = [(*each.sockets[0].getsockname(), False) for each in servers]
        with contextlib.closing(Tethers(SimpleNamespace(members=members))) as tethers:
            async with asyncio.timeout(60):
                while len(tethers._spans) < 3:
                    await asyncio.sleep(0.01)
            had_all_at = time.monotonic()
            for _, port, _ in members[1:]:
                links[port].transport.abort()
            found = await tethers.has_run_since(had_all_at)
        for each in servers:
            each.close()
        return found

    assert not asyncio.run(believes())
