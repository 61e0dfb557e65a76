"""How a worker finds its scheduler again."""

import asyncio
import socket

import pytest

from slackwater.net.interfaces import direct_host
from slackwater.net.links import Purpose
from slackwater.net.lookups import Lookups
from slackwater.net.schedulers import Schedulers
from tests.deploy.processes import free_port


async def scheduler(net, folder):
    """Its address, and the purposes for which it has been called."""
    purposes = []

    async def serve(channel, purpose):
        purposes.append(purpose)
        if purpose is Purpose.FOLDER:
            return channel.send(folder)
        await asyncio.Future()

    return await net.listen(serve), purposes


async def test_the_direct_address_is_used_when_the_given_one_fails(net):
    address, _ = await scheduler(net, folder=7)
    schedulers = Schedulers(f"127.0.0.1:{free_port()}")
    schedulers.direct = address, 7
    net.opened.append(await schedulers.connect(net.token))
    assert schedulers.leader == address and schedulers.direct


async def test_another_cluster_with_the_same_token_is_not_joined(net):
    address, purposes = await scheduler(net, folder=8)
    schedulers = Schedulers(f"127.0.0.1:{free_port()}")
    schedulers.direct = address, 7
    with pytest.raises(ConnectionRefusedError):
        await schedulers.connect(net.token)
    assert set(purposes) == {Purpose.FOLDER}


async def test_a_direct_address_is_forgotten_with_its_scheduler(net):
    address, _ = await scheduler(net, folder=8)
    schedulers = Schedulers(address)
    schedulers.direct = f"127.0.0.1:{free_port()}", 7
    net.opened.append(await schedulers.connect(net.token))
    assert schedulers.direct is None


def test_a_scheduler_on_loopback_has_no_direct_address():
    hosts = "127.0.0.1", "::1", "localhost", "192.0.2.1", "head"
    assert [*map(direct_host, hosts)] == ["", "", "", "192.0.2.1", "head"]


@pytest.mark.parametrize("is_known", [True, False])
def test_a_name_is_looked_up_again_only_once_the_answer_is_old(is_known):
    asked, port = [], free_port()

    async def look_up(host, *_, **__):
        asked.append(host)
        if not is_known:
            raise socket.gaierror
        return [(0, 0, 0, "", ("127.0.0.1", 0))]

    async def main():
        asyncio.get_running_loop().getaddrinfo, lookups = look_up, Lookups()
        for max_age in 600, 600, 600, 1e-9:
            with pytest.raises(ConnectionRefusedError if is_known else socket.gaierror):
                await lookups.dial("head", port, max_age)

    asyncio.run(main())
    assert asked == ["head", "head"]
