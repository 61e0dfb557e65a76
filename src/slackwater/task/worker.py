"""What plugins, preloads and tasks are given to stand for the worker that they run on."""

from __future__ import annotations

from typing import Any

from slackwater.protocol.slots import Identity


class Worker:
    """Has the descriptive attributes of Dask's worker. Set-up may add attributes of its own."""

    def __init__(self) -> None:
        self.plugins: dict[str, Any] = {}
        self.local_directory = ""
        self.describe(Identity())

    def describe(self, identity: Identity) -> None:
        self.name = self.id = identity.name
        self.address = self.worker_address = f"tcp://{identity.address}"
        self.nthreads = identity.slots
        self.memory_limit = identity.memory_limit

    def __repr__(self) -> str:
        return f"<Worker {self.address!r}, name: {self.name}>"


class WorkerPlugin:
    """Set-up for every worker, present and future. Both methods are optional, and may be async."""

    name: str | None = None
    idempotent = False  # registering it again under its name then does nothing

    def setup(self, worker: Any) -> Any:
        """Runs before the worker's next task. Every task process inherits what it does."""

    def teardown(self, worker: Any) -> Any:
        """Runs when the plugin is unregistered or replaced."""


current: Worker | None = None  # set only in task processes


def get_worker() -> Worker:
    """The worker that runs this task. Raises ValueError anywhere else, as Dask's does."""
    if current is None:
        raise ValueError("No worker found")
    return current
