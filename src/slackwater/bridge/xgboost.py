"""Changes to `xgboost.dask`, which apply only with a Slackwater client."""

from __future__ import annotations

from collections.abc import Hashable, Sequence
from importlib import import_module
from typing import Any

import slackwater


def install(module: Any) -> None:
    submit_ranks, check_workers = module.map_worker_partitions, module._check_workers_are_alive
    map_parts = module.DaskDMatrix._map_local_data

    async def counting_ranks(*args: Any, workers: Sequence[str]) -> Any:
        from slackwater.client.gangs import xgboost_ranks as ranks

        token = ranks.set((object(), len(workers)))
        try:
            return await submit_ranks(*args, workers=workers)
        finally:
            ranks.reset(token)

    async def importing_early(workers: Sequence[str], client: Any) -> None:
        """The tracker starts next, and its import takes as long as those of the ranks."""
        await check_workers(workers, client)
        for worker in workers if isinstance(client, slackwater.Client) else ():
            options = {"workers": worker, "allow_other_workers": True, "pure": False}
            slackwater.fire_and_forget(client.submit(_import_xgboost, **options))

    async def mapping_evenly(matrix: Any, *, client: Any, **options: Any) -> Any:
        await map_parts(matrix, client=client, **options)
        if isinstance(client, slackwater.Client):
            _even_out(list(matrix.worker_map.values()), matrix.partition_order)
        return matrix

    module.map_worker_partitions, module._check_workers_are_alive = counting_ranks, importing_early
    module.DaskDMatrix._map_local_data = mapping_evenly


def _import_xgboost() -> None:
    import_module("xgboost.dask")


def _even_out(shares: list[list[Any]], order: dict[Hashable, int]) -> None:
    """Every round waits for the rank with the most parts, and copying a part takes far less."""
    while shares and len(most := max(shares, key=len)) > len(least := min(shares, key=len)) + 1:
        least.append(most.pop())
    for share in shares:
        share.sort(key=lambda part: order[part.key])
