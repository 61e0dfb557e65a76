"""Who may see the dashboard. Light enough for any process to import."""

from __future__ import annotations

import ipaddress
import socket

from slackwater.net.addresses import format_address
from slackwater.protocol.viewers import dashboard_key


def scheme_for(host: str) -> str:
    """The protocol for a dashboard reached at `host`: plain HTTP never leaves the machine."""
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except socket.gaierror:
        return "https"
    local = all(ipaddress.ip_address(address[0]).is_loopback for *_, address in found)
    return "http" if local else "https"


def dashboard_link(host: str, port: int, token: str) -> str:
    return link_with_key(host, port, dashboard_key(token))


def link_with_key(host: str, port: int, key: str) -> str:
    # Browsers don't send what follows "#", so the key reaches no log or referrer.
    return f"{scheme_for(host)}://{format_address(host, port)}/#key={key}"
