"""What the kernel knows of a TCP connection, and what can be asked of it."""

from __future__ import annotations

import socket
import struct
from typing import NamedTuple

from slackwater.system.portable import IS_LINUX

_INTERACTIVE = 6  # the highest priority that takes no privilege
_TCP_THIN_LINEAR_TIMEOUTS = 16
_MOST_UNANSWERED = 3
_INFO = struct.Struct("2xBB20xI40xII24xI112xI")


class Info(NamedTuple):
    """Some fields of `struct tcp_info`, by their names there."""

    retransmits: int = 0
    probes: int = 0
    unacked: int = 0
    rtt: int = 0  # microseconds, as is the next
    rttvar: int = 0
    total_retrans: int = 0
    dsack_dups: int = 0

    @property
    def round_trip(self) -> float:
        return (self.rtt + 4 * self.rttvar) / 1e6

    @property
    def mended_losses(self) -> int:
        return 0 if self.unacked else self.total_retrans - self.dsack_dups

    @property
    def is_answered(self) -> bool:
        return max(self.retransmits, self.probes) <= _MOST_UNANSWERED


def info(link: socket.socket) -> Info:
    return Info(*_INFO.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _INFO.size)))


def favour(link: socket.socket) -> None:
    link.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, _INTERACTIVE)
    link.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)


def cork(link: socket.socket, is_on: bool) -> None:
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_on)


def queued(descriptor: int) -> int:
    """Bytes that the kernel has taken, and the peer has not acknowledged. Only Linux tells."""
    if not IS_LINUX:
        return 0
    import fcntl
    import termios

    return int.from_bytes(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4)), "little")
