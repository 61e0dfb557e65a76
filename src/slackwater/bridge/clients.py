"""Turns a `distributed.Client` that is pointed at a Slackwater cluster into one of ours.

Libraries such as Prefect subclass it and connect by themselves. The subclass keeps its methods,
and its `super()` reaches our client. One that is for Dask's scheduler loads none of our client.
"""

from __future__ import annotations

import contextlib
from datetime import timedelta
from functools import cache
from typing import Any

import dask
from dask.utils import parse_timedelta

import slackwater
from slackwater.config.settings import SettingError
from slackwater.dask_compat.diverting import by_name, stand_in_for, with_base_replaced
from slackwater.net import scheduler_file
from slackwater.net.addresses import normal_addresses
from slackwater.net.strangers import is_slackwater
from slackwater.system.imports import imported

ASKING_SECONDS = 1.0  # in a coroutine, whose loop may be the one that must answer


def connect(original: Any, real: type, client: Any, args: Any, kwargs: dict[str, Any]) -> None:
    """Takes the place of `real.__init__`."""
    options = by_name(original, (client, *args), kwargs)
    del options["self"]
    if not isinstance(options.get("timeout"), str | int | float | timedelta):
        options["timeout"] = dask.config.get("distributed.comm.timeouts.connect")
    address = options.get("address") or dask.config.get("scheduler-address", None)
    if token := _known_token(address):
        options.setdefault("token", token)
    if token or _is_ours(address, options):
        kind: type = type(client)
        client.__class__ = _our_kind(kind, real)
        slackwater.Client.__init__(client, **options | {"address": address})
    else:
        original(client, *args, **kwargs)


def _known_token(address: object) -> str | None:
    """Of an open client of that cluster. A task has no other way to get one."""
    defaults = imported("slackwater.client.defaults")
    for known in list(defaults.everyone) if defaults and isinstance(address, str) else ():
        with contextlib.suppress(ValueError):
            if known.status != "closed" and known.is_at(address):
                return str(known.link.token)
    return None


def _is_ours(address: object, options: dict[str, Any]) -> bool:
    timeout = ASKING_SECONDS if options.get("asynchronous") else parse_timedelta(options["timeout"])
    if address is None and (path := options.get("scheduler_file")):
        with contextlib.suppress(TimeoutError, SettingError):
            return bool(scheduler_file.read(path, timeout))
    if not isinstance(address, str):
        clusters = imported("slackwater.client.local_cluster")
        return clusters is not None and isinstance(address, clusters.LocalCluster)
    try:
        addresses = normal_addresses(address)
    except ValueError:  # such as tls:// and inproc://
        return False
    return "," in addresses or is_slackwater(addresses, timeout)  # Dask has no standbys


@cache
def _our_kind(kind: type, real: type) -> type:
    ours: type = with_base_replaced(kind, real, slackwater.Client)
    stand_in_for(real, ours)
    return ours
