import asyncio
import inspect

import pytest
import uvloop

from slackwater.net.certificate import make_certificate
from slackwater.net.links import Purpose, connect, listen


class Network:
    """Listeners and links on loopback, all closed when the test ends."""

    token = "the cluster's token"

    def __init__(self):
        self.opened = []

    async def listen(self, handle, max_connections=8, certified=True):
        listener = await listen("127.0.0.1", 0, self.token, handle, max_connections=max_connections)
        if certified:
            listener.use_certificate(make_certificate())
        self.opened.append(listener)
        return f"127.0.0.1:{listener.port}"

    async def connect(self, address, purpose=Purpose.DATA, **options):
        self.opened.append(channel := await connect(address, self.token, purpose, **options))
        return channel

    async def pair(self, tls):
        accepted = asyncio.get_running_loop().create_future()

        async def hold(channel, purpose):
            accepted.set_result(channel)
            await asyncio.Event().wait()

        near = await self.connect(await self.listen(hold), force_tls=tls)
        assert near.encrypted == tls
        return near, await accepted

    async def relay(self, serve):
        """Runs `serve(reader, writer)` for each connection, and returns the address."""

        async def serve_and_close(reader, writer):
            self.opened.append(writer)
            await serve(reader, writer)

        self.opened.append(server := await asyncio.start_server(serve_and_close, "127.0.0.1", 0))
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


@pytest.fixture
def net():
    return Network()


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
def tls(request):
    return request.param


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    """Runs async tests under uvloop, and fails them on any error that only the loop saw."""
    test = pyfuncitem.obj
    if not inspect.iscoroutinefunction(test):
        return None
    arguments = {name: pyfuncitem.funcargs[name] for name in inspect.signature(test).parameters}
    errors = []

    async def main():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        try:
            await asyncio.wait_for(test(**arguments), 60)
        finally:
            for opened in arguments["net"].opened:
                opened.close()
            await asyncio.sleep(0.005)

    uvloop.run(main())
    assert not errors
    return True
