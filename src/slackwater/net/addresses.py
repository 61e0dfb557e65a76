"""Addresses as people type them, and as they travel in messages."""

from __future__ import annotations

import ipaddress
import os
import re

_HOST_NAME = re.compile(r"[\w-]{1,63}(\.[\w-]{1,63})*\.?")


def parse_address(text: str) -> tuple[str, int]:
    """Reads "tcp://HOST:PORT", "HOST:PORT" or "[IPV6]:PORT"."""

    def refuse(cause: str) -> ValueError:
        return ValueError(f"bad address {text!r:.100}: {cause}; expected tcp://HOST:PORT")

    scheme, marked, rest = text.strip().rpartition("://")
    if marked and scheme.lower() != "tcp":
        raise refuse(f"the scheme {scheme!r:.20} is not supported (encryption is automatic)")
    host, colon, port = (part.strip() for part in rest.rstrip("/").rpartition(":"))
    if not colon or not port or port.endswith("]"):
        raise refuse("it has no host" if rest.isdecimal() else "it has no port")
    if not re.fullmatch(r"[0-9]{1,5}", port) or not 0 < int(port) < 65536:
        raise refuse("the port must be a number from 1 to 65535")
    if not host:
        raise refuse("it has no host")
    if host.startswith("[") and host.endswith("]"):
        try:
            return str(ipaddress.IPv6Address(host[1:-1])), int(port)
        except ValueError:
            raise refuse("the brackets don't hold an IPv6 address") from None
    if ":" in host:
        raise refuse("an IPv6 host goes in brackets")
    if not _HOST_NAME.fullmatch(host):
        raise refuse("the host is not a name or an IP address")
    return host, int(port)


def machine_of(address: str) -> str:
    """What the addresses of one machine's workers have in common."""
    return address.rpartition(":")[0]


def normal_addresses(text: str) -> str:
    """Reads one address, or a scheduler's and its standbys' with commas between them."""
    found = [each for each in text.split(",") if each.strip()] or [text]
    return ",".join(dict.fromkeys(format_address(*parse_address(each)) for each in found))


def address_from_environment() -> str:
    names = "SLACKWATER_ADDRESS", "DASK_SCHEDULER_ADDRESS"
    return next(filter(None, (os.environ.get(name, "").strip() for name in names)), "")


def contact_of(contact: str, host: str, port: int) -> str:
    """Where others reach a server. `contact` may give another host, another port or both."""
    text = contact.strip().rstrip("/")
    if not text:
        return format_address(host, port)
    bare = text.rpartition("://")[2]
    if bare.count(":") > 1 and not bare.startswith("["):
        text = f"[{bare}]"
    if text.endswith("]") or ":" not in bare:
        text = f"{text}:{port}"
    return format_address(*parse_address(text))


def first_port(addresses: str) -> int:
    return parse_address(addresses.partition(",")[0])[1]


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
