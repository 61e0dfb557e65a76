"""What libraries ask of dask.distributed's `client.scheduler`."""

from __future__ import annotations

from collections.abc import Hashable, Iterable
from typing import TYPE_CHECKING, Any

from slackwater.client.asynchronous import in_thread
from slackwater.client.work import KnownKeys

if TYPE_CHECKING:
    from slackwater.client.operations import Operations


class SchedulerHandle:
    """As in Dask, its methods are coroutines whether or not the client is asynchronous."""

    def __init__(self, client: Operations) -> None:
        self._client = client
        self.address = self.addr = f"tcp://{client.link.leader}"

    async def identity(self, n_workers: int = -1) -> dict[str, Any]:
        return await in_thread(lambda: self._client.scheduler_info(n_workers))

    async def who_has(self, keys: Iterable[Hashable] | None = None) -> dict[Any, list[str]]:
        known = KnownKeys(self._client, self._client.session)
        futures = None if keys is None else [known[key] for key in keys]
        return await in_thread(lambda: self._client.who_has(futures))

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(
            f"Slackwater does not support Client.scheduler.{name}; use the client's own methods"
        )
