"""Every setting, defined once. `slackwater.deploy.sources` fills them in."""

from __future__ import annotations

import math
import re
from dataclasses import dataclass, field, fields
from ipaddress import IPv4Network, IPv6Network, ip_network
from typing import Any

from slackwater.config.limits import GIB, HEARTBEAT_SECONDS, MIB, MIN_MEMORY_LIMIT

NETWORKS_VARIABLE = "SLACKWATER_TRUSTED_NETWORKS"  # tells a sidecar its scheduler's
HANDOVER_SECONDS = 60.0


class SettingError(ValueError):
    """A setting is unknown, or has an impossible value. The message names it."""


def _setting(default: Any, meaning: str, *, size: bool = False) -> Any:
    return field(default=default, metadata={"help": meaning, "size": size})


def _require(settings: object, name: str, holds: bool, rule: str) -> None:
    if not holds:
        raise SettingError(f"{name} must be {rule}, not {getattr(settings, name)!r}")


def _check_numbers(settings: SchedulerSettings | WorkerSettings) -> None:
    for setting in fields(settings):
        name, value = setting.name, getattr(settings, setting.name)
        if not (isinstance(value, str) or value == setting.default):
            _require(settings, name, 0 <= value < math.inf, "a finite number of 0 or more")
        if name in ("port", "dashboard_port"):
            _require(settings, name, value <= 65535, "at most 65535")


def check_environment_name(name: str) -> None:
    if not (isinstance(name, str) and re.fullmatch(r"[\w.-]{0,64}", name)):
        raise SettingError(
            f"environment must be up to 64 letters, digits, dots and dashes, not {name!r}"
        )


def _check_store(url: str) -> None:
    """No message quotes it, and none with a secret gets as far as a log or a journal."""
    if "://" in url and re.search(r"://[^/]*:.*@|\?", url):
        raise SettingError(
            "store must have no password or query in it: give credentials to the scheduler and "
            "the workers in their environment, or in fsspec's configuration"
        )
    if "::" in url or url.startswith("memory:"):
        raise SettingError("store must be a lasting place, not a chained URL or memory://")
    if url and not re.match(r"/|(file|local):///|(?!file:|local:)[a-z][\w+-]*://.", url):
        raise SettingError("store must be a URL such as s3://bucket/path, or an absolute path")


def parse_networks(text: str) -> list[IPv4Network | IPv6Network]:
    try:
        return [ip_network(each, strict=False) for each in text.replace(",", " ").split()]
    except ValueError as error:
        raise SettingError(f"trusted_networks must be like 10.0.0.0/8: {error}") from None


@dataclass(frozen=True)
class SchedulerSettings:
    host: str = _setting("127.0.0.1", "address to listen on")
    port: int = _setting(8786, "port to listen on; 0 picks a free one")
    state_dir: str = _setting("slackwater-state", "folder where accepted jobs are kept")
    dashboard_port: int = _setting(0, "port of the dashboard; 0 keeps the last, or picks one")
    policies: str = _setting(
        "default", "comma-separated policies: default, none, built-in names or module:Class"
    )
    policy_interval: float = _setting(0.25, "seconds between policy cycles")
    worker_timeout: float = _setting(4.0, "seconds of silence before a worker is worked around")
    # A scheduler may be away this long before running tasks are killed. It is also the longest that
    # tasks wait if most of a jury, or the only worker, vanishes unseen. See journal/truces.md.
    longest_outage: float = _setting(300.0, "most seconds for which tasks run on with no scheduler")
    holder_timeout: float = _setting(180.0, "most seconds to wait for an irreplaceable result")
    client_grace: float = _setting(60.0, "seconds for which a vanished client's work is kept")
    recovery_wait: float = _setting(10.0, "most seconds to wait for workers after a restart")
    full_timeout: float = _setting(15.0, "seconds with no room anywhere before a job fails")
    environment_timeout: float = _setting(
        600.0, "seconds with only unlike workers before a job fails"
    )
    history_age: float = _setting(30 * 86_400.0, "seconds for which ended jobs are listed")
    history_size: int = _setting(64 * MIB, "most bytes of that history; 0 keeps none", size=True)
    saved_per_user: int = _setting(
        256 * MIB, "most bytes saved of a user's large results with side effects", size=True
    )
    saved_total: int = _setting(4 * GIB, "the same, for all users together", size=True)
    cache_per_user: int = _setting(
        1024 * GIB, "most bytes of a user's cached results in the store", size=True
    )
    # With etcd, a standby takes over in seconds from a scheduler whose machine or disk is lost.
    # It is off since it needs etcd and a second machine, and each acknowledgement waits for both.
    # Turn it on where jobs or published data must outlive that machine. See journal/standby.md.
    etcd: str = _setting("", "comma-separated URLs of etcd, to run with standbys")
    cluster_name: str = _setting("default", "tells clusters apart in one etcd")
    give_up: int = _setting(1, "how many absent schedulers a new cluster_name may go on without")
    former_schedulers: int = _setting(0, "how many state folders from 0.3 a new etcd must wait for")
    # With a store, published datasets outlast every worker, and full disks overflow into it. It is
    # off since it needs a bucket or a shared folder, and some of each worker's memory. Turn it on
    # where machines come and go. See journal/store.md.
    store: str = _setting("", "fsspec URL of a bucket or shared folder that outlasts workers")
    contact_address: str = _setting(
        "", "HOST or HOST:PORT by which others reach it, if not as bound"
    )
    scheduler_file: str = _setting("", "file to write the address and token to, for others")
    # With these, XGBoost can train on several machines. It is off since XGBoost's ports admit
    # anyone. Name the networks that only the cluster can reach. See
    # journal/bugs/training-ports-take-no-token.md.
    trusted_networks: str = _setting("", "where XGBoost may open ports, as in 10.0.0.0/8,fd00::/8")

    def __post_init__(self) -> None:
        _check_numbers(self)
        for name in ("host", "state_dir", "policies", "cluster_name"):
            _require(self, name, bool(getattr(self, name)), "given")
        for name in ("policy_interval", "full_timeout"):
            _require(self, name, getattr(self, name) > 0, "above 0")
        least = 2 * HEARTBEAT_SECONDS
        _require(self, "worker_timeout", self.worker_timeout >= least, f"at least {least:g} s")
        distinct = self.dashboard_port != self.port or not self.port
        _require(self, "dashboard_port", distinct, "different from port")
        _require(self, "port", bool(self.port) or not self.etcd, "given when etcd is")
        _check_store(self.store)
        parse_networks(self.trusted_networks)


@dataclass(frozen=True)
class WorkerSettings:
    host: str = _setting("127.0.0.1", "address to listen on; also names this worker's machine")
    port: int = _setting(0, "port that peers fetch from; 0 picks a free one")
    name: str = _setting("", "this worker's name; its address by default")
    zone: str = _setting("", "the zone or rack that it may be lost with; second copies leave it")
    slots: int = _setting(1, "tasks that run at once")
    memory_limit: int = _setting(0, "the memory cap; by default nearly all there is", size=True)
    spill_dir: str = _setting("", "folder on a real disk for spilled results")
    spill_limit: int = _setting(0, "most bytes to spill; 0 allows the whole disk", size=True)
    spill_at: float = _setting(0.88, "share of usable memory past which results are spilled")
    pause_at: float = _setting(0.95, "share of usable memory past which a worker pauses")
    compress: str = _setting("", "has no effect: results are packed whenever that pays")
    drain_timeout: float = _setting(
        math.inf, "most seconds to drain after SIGTERM; inf is until nothing advances for 60 s"
    )
    # With a timeout, a worker whose scheduler has gone frees its machine. It is off since a worker
    # that waits keeps its results through any outage. Turn it on under a batch system, where an
    # idle allocation costs. See journal/other-peoples-libraries.md.
    death_timeout: float = _setting(0.0, "seconds with no scheduler before it exits; 0 is never")
    preload: str = _setting("", "comma-separated modules or scripts that set a worker up")
    environment: str = _setting("", "a name, which keeps it for the clients that ask for that")
    resources: str = _setting("", "what tasks may ask for by name, as in 'GPU=2 MEM=1e9'")
    contact_address: str = _setting(
        "", "HOST or HOST:PORT by which peers reach it, if not as bound"
    )
    scheduler_file: str = _setting("", "file to read the scheduler's address and token from")

    def __post_init__(self) -> None:
        _check_numbers(self)
        _require(self, "host", bool(self.host), "given")
        _require(self, "slots", self.slots >= 1, "at least 1")
        roomy = self.memory_limit >= MIN_MEMORY_LIMIT or not self.memory_limit
        _require(self, "memory_limit", roomy, f"at least {MIN_MEMORY_LIMIT // MIB} MiB")
        for name in ("spill_at", "pause_at"):
            _require(self, name, 0 < getattr(self, name) <= 1, "a share above 0 and at most 1")
        ordered = self.spill_at < self.pause_at
        _require(self, "spill_at", ordered, f"below pause_at ({self.pause_at:g})")
        check_environment_name(self.environment)
        valid = all(0 <= amount < math.inf for amount in self.resource_amounts.values())
        _require(self, "resources", valid, "names with amounts, as in 'GPU=2 MEM=1e9'")

    @property
    def handover_timeout(self) -> float:
        """For how long a stopping worker waits for anything but its running tasks."""
        return self.drain_timeout if self.drain_timeout < math.inf else HANDOVER_SECONDS

    @property
    def resource_amounts(self) -> dict[str, float]:
        """An amount that can't be read is NaN."""
        pairs = re.sub(r"\s*=\s*", "=", self.resources).replace(",", " ").split()
        amounts = (pair.rpartition("=") for pair in pairs)
        return {name: _number(amount) if name else math.nan for name, _, amount in amounts}


def _number(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        return math.nan
