"""Changes to `xgboost.dask` and `lightgbm.dask`, which apply only with a Slackwater client."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from importlib import import_module
from socket import gethostbyname
from typing import Any

import slackwater

IMPORT_SECONDS = 2.0  # past the tracker's start, for which a busy worker's import is awaited

_imports: ContextVar[Sequence[Any]] = ContextVar("imports", default=())


def change_xgboost(module: Any) -> None:
    submit_ranks, check_workers = module.map_worker_partitions, module._check_workers_are_alive
    map_parts = module.DaskDMatrix._map_local_data

    async def counting_ranks(*args: Any, workers: Sequence[str]) -> Any:
        from slackwater.client.gangs import xgboost_ranks as ranks

        if imports := _imports.get():
            with suppress(TimeoutError):  # a rank that came sooner would import in another process
                await slackwater.wait(imports, IMPORT_SECONDS)
        token = ranks.set((object(), len(workers)))
        try:
            return await submit_ranks(*args, workers=workers)
        finally:
            ranks.reset(token)

    async def importing_early(workers: Sequence[str], client: Any) -> None:
        """The tracker starts next, and its import takes as long as those of the ranks."""
        await check_workers(workers, client)
        if isinstance(client, slackwater.Client):
            _imports.set([client.submit(_import_xgboost, workers=w, pure=False) for w in workers])

    async def mapping_evenly(matrix: Any, *, client: Any, **options: Any) -> Any:
        if not isinstance(client, slackwater.Client):
            return await map_parts(matrix, client=client, **options)
        from slackwater.client.asynchronous import in_thread

        homes = await in_thread(partial(_homes, client, options["data"]))
        await map_parts(matrix, client=client, **options)
        order = matrix.partition_order
        matrix.worker_map = _evenly(matrix.worker_map, homes, lambda part: order[part.key])
        return matrix

    module.map_worker_partitions, module._check_workers_are_alive = counting_ranks, importing_early
    module.DaskDMatrix._map_local_data = mapping_evenly


def _import_xgboost() -> None:
    import_module("xgboost.dask")


def change_lightgbm(module: Any) -> None:
    train = module._train
    _ = module._train_part, module._acquire_port  # ranks are recognised by these names

    def training_evenly(*, client: Any, **options: Any) -> Any:
        if isinstance(client, slackwater.Client):
            client = _BalancingClient(client, _homes(client, options["data"]))
        return train(client=client, **options)

    module._train = training_evenly


class _BalancingClient:
    """A client that says where parts should be trained on, when it is asked where they are."""

    def __init__(self, client: Any, homes: list[str]) -> None:
        self._client, self._homes = client, homes

    def who_has(self, parts: list[Any]) -> dict[Hashable, list[str]]:
        holders, shares = self._client.who_has(parts), defaultdict(list)
        for place, workers in enumerate(holders.values()):
            shares[workers[0]].append(place)
        even = _evenly(shares, self._homes, int)
        chosen = {place: worker for worker, share in even.items() for place in share}
        return {key: [chosen[place]] for place, key in enumerate(holders)}

    def submit(self, *args: Any, **options: Any) -> Any:
        """A rank finds itself among `machines` by its IP address, and a worker may go by name."""
        if machines := options.get("machines"):
            pairs = (each.rpartition(":") for each in machines.split(","))
            options["machines"] = ",".join(
                f"{gethostbyname(host)}:{port}" for host, _, port in pairs
            )
        return self._client.submit(*args, **options)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)


def _homes(client: Any, data: Any) -> list[str]:
    """Where the data is, before the library's tasks pair it with its labels and so may move it."""
    slackwater.wait(futures := slackwater.futures_of(data))
    return [worker for holders in client.who_has(futures).values() for worker in holders]


def _evenly(
    held: Mapping[str, list[Any]], homes: list[str], order: Callable[[Any], int]
) -> dict[str, list[Any]]:
    """Every round waits for the rank with the most parts, and copying a part takes far less."""
    by_worker = {worker: list(held.get(worker, ())) for worker in (*held, *homes)}
    shares = by_worker.values()
    while shares and len(most := max(shares, key=len)) > len(least := min(shares, key=len)) + 1:
        least.append(most.pop())
    return {worker: sorted(share, key=order) for worker, share in by_worker.items() if share}
