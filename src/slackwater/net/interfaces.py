"""Which of this machine's addresses to listen on, and which to tell other machines."""

from __future__ import annotations

import contextlib
import ipaddress
import socket
import sys
from pathlib import Path

from slackwater.config.settings import SettingError

_SIOCGIFADDR = 0x8915
_ADDRESS_IN_IFREQ = slice(20, 24)


def listening_host(host: str) -> str:
    """Whoever gives a machine's name wants it reached by that name, from other machines too.

    Debian resolves a machine's own name to 127.0.1.1, where nobody else could reach it.
    """
    own = socket.gethostname().lower().partition(".")[0]
    if host.lower().partition(".")[0] != own or own == "localhost":
        return host
    with contextlib.suppress(OSError):
        if ipaddress.ip_address(socket.gethostbyname(host)).is_loopback:
            return "0.0.0.0"
    return host


def reachable_name(host: str) -> str:
    """A name by which others can reach a server that listens on `host`."""
    return socket.gethostname() if host in ("0.0.0.0", "::") else host


def direct_host(host: str) -> str:
    """Where other machines reach a server that listens on `host`, or "" if they can't."""
    host = outward_host("127.0.0.1") if host in ("0.0.0.0", "::") else host
    with contextlib.suppress(ValueError):
        return "" if ipaddress.ip_address(host).is_loopback else host
    return "" if host == "localhost" else host


def outward_host(local_host: str) -> str:
    """For a server on every address, whose link to the scheduler comes from `local_host`."""
    if not ipaddress.ip_address(local_host).is_loopback:
        return local_host
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    routes.sort(key=lambda route: (route[1] != "00000000", int(route[6])))  # the default first
    for interface, *_ in routes:
        with contextlib.suppress(SettingError):
            return address_of(interface)
    return local_host


def address_of(interface: str) -> str:
    import fcntl  # which a client may lack

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        try:
            answer = fcntl.ioctl(sock, _SIOCGIFADDR, interface.encode().ljust(40, b"\0"))
        except OSError as error:
            raise SettingError(
                f"interface {interface!r} has no address: {error.strerror}"
            ) from None
    return socket.inet_ntoa(answer[_ADDRESS_IN_IFREQ])


if __name__ == "__main__":  # for a batch job's script
    print(address_of(sys.argv[1]))
