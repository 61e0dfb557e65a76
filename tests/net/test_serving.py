"""What a worker counts as sent, by which the scheduler tells a slow link from a busy one."""

from types import SimpleNamespace

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.events import Requested
from slackwater.net.blobs import is_coming
from slackwater.net.bulk import Threads
from slackwater.protocol.transfers import Get
from slackwater.runtime.worker.transfer.peers import Peers


async def test_bytes_for_other_machines_are_counted_while_a_large_copy_is_under_way(net, tls):
    data = memoryview(bytes(32 * MIB))  # more than the sockets hold
    copy = Copy(1, len(data), 7, ready=True)

    def lend(event):
        if isinstance(event, Requested):
            event.ticket.set_result(copy)

    arena = SimpleNamespace(view=lambda offset, size: data)
    peers = Peers(0, arena, None, None, None, net.token, lend, lambda: None, None, Threads(1), None)
    channel = await net.connect(await net.listen(peers.serve), force_tls=tls)
    channel.send(Get([(copy.key, copy.checksum)]))
    assert await is_coming(channel, len(data))
    await channel.receive_into(memoryview(bytearray(4 * MIB)))
    assert (4 * MIB <= peers.sent < len(data)) if tls else peers.sent == 0
    await channel.receive_into(memoryview(bytearray(28 * MIB)))
    assert peers.sent == len(data) * tls
