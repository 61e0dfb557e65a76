"""Every setting, defined once. `slackwater.cli` fills them from flags, environment and TOML."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any


def _setting(default: Any, meaning: str, *, size: bool = False) -> Any:
    return field(default=default, metadata={"help": meaning, "size": size})


@dataclass(frozen=True)
class SchedulerSettings:
    host: str = _setting("127.0.0.1", "address to listen on")
    port: int = _setting(8786, "port to listen on; 0 picks a free one")
    state_dir: str = _setting("slackwater-state", "folder where accepted jobs are kept")
    dashboard_port: int = _setting(0, "port of the dashboard and metrics; 0 picks a free one")
    policies: str = _setting(
        "default", "comma-separated policies: default, none, built-in names or module:Class"
    )
    policy_interval: float = _setting(0.25, "seconds between policy cycles")
    worker_timeout: float = _setting(4.0, "seconds of silence before a worker is worked around")
    client_grace: float = _setting(60.0, "seconds for which a vanished client's work is kept")
    recovery_wait: float = _setting(10.0, "most seconds to wait for workers after a restart")
    full_timeout: float = _setting(15.0, "seconds with no room anywhere before a job fails")


@dataclass(frozen=True)
class WorkerSettings:
    host: str = _setting("127.0.0.1", "address to listen on; also names this worker's machine")
    port: int = _setting(0, "port that peers fetch from; 0 picks a free one")
    name: str = _setting("", "this worker's name; its address by default")
    slots: int = _setting(1, "tasks that run at once")
    memory_limit: int = _setting(0, "the memory cap; by default the cgroup's limit", size=True)
    spill_dir: str = _setting("", "folder on a real disk for spilled results")
    spill_limit: int = _setting(0, "most bytes to spill; 0 allows the whole disk", size=True)
    spill_at: float = _setting(0.88, "share of usable memory past which results are spilled")
    pause_at: float = _setting(0.95, "share of usable memory past which a stuck worker pauses")
    drain_timeout: float = _setting(60.0, "most seconds to spend draining after SIGTERM")
