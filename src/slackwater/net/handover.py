"""Passes accepted connections to another process, before TLS has any state that can't be moved."""

from __future__ import annotations

import asyncio
import errno
import os
import socket

from slackwater.net.channel import Channel
from slackwater.net.handshake import PREAMBLE
from slackwater.net.listener import Listener

RETRY_SECONDS = 0.02  # while a few hundred are waiting in the chute


def make_chute() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)


async def hand_over(channel: Channel, preamble: bytes, chute: socket.socket) -> None:
    """The peer sends no more until it is greeted, so the preamble is all that has been read."""
    while not channel.closed:
        try:
            socket.send_fds(chute, [preamble], [channel.descriptor])
        except BlockingIOError:
            await asyncio.sleep(RETRY_SECONDS)
        else:
            channel.close()


class HandedOver(Listener):
    """Its socket is the lower end of a chute."""

    def _arrival(self) -> tuple[socket.socket, bytes]:
        preamble, descriptors, _, _ = socket.recv_fds(self._socket, PREAMBLE.size, 1)
        if not preamble:
            raise BlockingIOError  # for good: the other process has ended, and this one will
        if not descriptors:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        return socket.socket(fileno=descriptors[0]), preamble
