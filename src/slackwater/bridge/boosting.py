"""Changes to `xgboost.dask` and `lightgbm.dask`, which apply only with a Slackwater client."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from functools import partial, wraps
from importlib import import_module
from operator import itemgetter
from os import environ, urandom
from socket import SOCK_DGRAM, gaierror, getaddrinfo, gethostbyname, socket
from threading import Thread
from typing import Any

import slackwater
from slackwater.bridge.retraining import Attempts, run_rank

IMPORT_SECONDS = 10.0  # past the tracker's start, for which a busy worker's import is awaited

_imports: ContextVar[Sequence[Any]] = ContextVar("imports", default=())
_tracker: ContextVar[str] = ContextVar("tracker", default="")  # its host


def change_xgboost(module: Any) -> None:
    submit_ranks, check_workers = module.map_worker_partitions, module._check_workers_are_alive
    map_parts, meet = module.DaskDMatrix._map_local_data, module._get_rabit_args
    train, predict = module._train_async, module._predict_async

    async def counting_ranks(client: Any, rank: Any, *args: Any, workers: Sequence[str]) -> Any:
        from slackwater.client.gangs import xgboost_ranks as ranks

        if imports := _imports.get():
            with suppress(TimeoutError):  # a rank that came sooner would import in another process
                await slackwater.wait(imports, IMPORT_SECONDS)
        if tracker := _tracker.get():
            rank = partial(_xgboost_rank, tracker, rank)
        token = ranks.set((object(), len(workers)))
        try:
            return await submit_ranks(client, rank, *args, workers=workers)
        finally:
            ranks.reset(token)

    async def importing_early(workers: Sequence[str], client: Any) -> None:
        """The tracker starts next, and its import takes about as long as those of the ranks."""
        await check_workers(workers, client)
        if isinstance(client, slackwater.Client):
            _imports.set([client.submit(_import_xgboost, workers=w, pure=False) for w in workers])

    async def meeting(client: Any, *args: Any, **options: Any) -> Any:
        is_ours = isinstance(client, slackwater.Client)
        found = await meet(_TrackingClient(client) if is_ours else client, *args, **options)
        _tracker.set(found["dmlc_tracker_uri"] if is_ours else "")
        return found

    async def mapping_evenly(matrix: Any, *, client: Any, **options: Any) -> Any:
        if not isinstance(client, slackwater.Client):
            return await map_parts(matrix, client=client, **options)
        from slackwater.client.asynchronous import in_thread

        homes = await in_thread(partial(_homes, client, options["data"]))
        await map_parts(matrix, client=client, **options)
        _share_out(matrix, matrix.worker_map, homes)
        return matrix

    async def training_again(*, client: Any, **options: Any) -> Any:
        if not isinstance(client, slackwater.Client):
            return await train(client=client, **options)
        from slackwater.client.asynchronous import in_thread

        matrices = [options["dtrain"], *(matrix for matrix, _ in options["evals"] or ())]
        attempts = await in_thread(partial(Attempts, client))
        while True:
            attempts.workers = _move_from_lost(matrices, attempts.present)
            try:
                return await train(client=client, **options)
            except Exception as error:
                if not await in_thread(partial(attempts.may_repeat, error)):
                    raise

    async def predicting_anywhere(client: Any, *args: Any, **options: Any) -> Any:
        is_ours = isinstance(client, slackwater.Client)
        return await predict(_LooseClient(client) if is_ours else client, *args, **options)

    module._train_async, module._predict_async = training_again, predicting_anywhere
    module.map_worker_partitions, module._check_workers_are_alive = counting_ranks, importing_early
    module.DaskDMatrix._map_local_data, module._get_rabit_args = mapping_evenly, meeting


def _move_from_lost(matrices: list[Any], present: list[str]) -> set[str]:
    """Shares of workers that have gone go whole to spare ones, or are dealt out. Returns all."""
    used = dict.fromkeys(worker for matrix in matrices for worker in matrix.worker_map)
    spare = [worker for worker in present if worker not in used]
    lost = [worker for worker in used if worker not in present]
    heirs = {worker: worker for worker in used if worker in present}
    heirs |= zip(lost, spare, strict=False)
    if not (lost and heirs):
        return set(used)
    for matrix in matrices:
        shares: dict[str, list[Any]] = {heir: [] for heir in heirs.values()}
        for worker, parts in matrix.worker_map.items():
            shares.get(heirs.get(worker, worker), next(iter(shares.values()))).extend(parts)
        _share_out(matrix, shares, [])
    return {worker for matrix in matrices for worker in matrix.worker_map}


def _share_out(matrix: Any, held: Mapping[str, list[Any]], homes: list[str]) -> None:
    matrix.worker_map = _evenly(held, homes, lambda part: matrix.partition_order[part.key])


def _xgboost_rank(tracker: str, rank: Callable[..., Any], /, *args: Any, **named: Any) -> Any:
    """The tracker gives out the address that it was called from."""
    from slackwater.bridge.listeners import listening_at

    return listening_at(_own_address_towards([tracker]), run_rank, rank, *args, **named)


def _lightgbm_rank(host: str, secret: bytes, train: Callable[..., Any]) -> Callable[..., Any]:
    """Not a partial, whose tasks would be named after `listening_at`."""
    from slackwater.bridge.listeners import Members, listening_at

    @wraps(train)
    def rank(*args: Any, **named: Any) -> Any:
        with Members(secret, int(named["local_listen_port"]), _ranks_in(named["machines"])).only():
            return listening_at(host, run_rank, train, *args, **named)

    return rank


def _ranks_in(machines: str) -> list[tuple[str, int]]:
    pairs = (each.rpartition(":") for each in machines.split(","))
    return [(gethostbyname(host), int(port)) for host, _, port in pairs]


def _import_xgboost() -> None:
    import_module("xgboost.dask")


class _LooseClient:
    """A client whose tasks only prefer the workers that they name, as those may be lost."""

    def __init__(self, client: Any) -> None:
        self._client = client

    def submit(self, *args: Any, **options: Any) -> Any:
        return self._client.submit(*args, allow_other_workers="workers" in options, **options)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._client, name)


class _TrackingClient:
    """A client that starts XGBoost's tracker by `_start_tracker`, when it is asked to start it."""

    def __init__(self, client: Any) -> None:
        self._client, self.scheduler = client, client.scheduler

    async def run_on_scheduler(
        self, _: Any, ranks: int, _host: Any, chosen: tuple[str, int] | None, timeout: int | None
    ) -> Any:
        from urllib.parse import urlsplit  # every task process has this module, and few need that

        hosts = list(dict.fromkeys(urlsplit(url).hostname for url in await self._client.nthreads()))
        return await self._client.run_on_scheduler(_start_tracker, ranks, hosts, chosen, timeout)


def _start_tracker(
    ranks: int, workers: list[str], chosen: tuple[str, int] | None, timeout: int | None
) -> Any:
    """XGBoost's own would import all of Dask first, and guess which network the workers are on."""
    xgboost = import_module("xgboost")

    def make(host: str | None, port: int = 0) -> Any:
        _check_trusted(host)
        return xgboost.RabitTracker(ranks, host, port, sortby="task", timeout=timeout or 0)

    tracker = None
    with suppress(xgboost.core.XGBoostError, gaierror):  # XGBoost also goes on without that host
        tracker = chosen and make(*chosen)
    tracker = tracker or make(_own_address_towards(workers))
    tracker.start()
    Thread(target=tracker.wait_for, daemon=True).start()
    return tracker.worker_args()


def _check_trusted(host: str | None) -> None:
    """Ranks listen on the network that leads to the tracker. With no host, that may be any."""
    from ipaddress import ip_address

    from slackwater.config.settings import NETWORKS_VARIABLE, parse_networks

    trusted = parse_networks(environ.get(NETWORKS_VARIABLE, ""))
    for *_, (text, *_) in getaddrinfo(host or "0.0.0.0", 1, type=SOCK_DGRAM):
        if not ((address := ip_address(text)).is_loopback or any(address in n for n in trusted)):
            raise PermissionError(
                f"XGBoost would open ports at {address} that admit anyone, with no token. If only "
                "the cluster can reach that network, an operator can allow this by naming it in "
                "the scheduler's --trusted-networks"
            )


def _own_address_towards(hosts: list[str]) -> str | None:
    """Loopback only if they are all on this machine. None if none of them is known here."""
    from ipaddress import ip_address

    own = None
    for host in hosts:
        with suppress(OSError):
            found = getaddrinfo(host, 1, type=SOCK_DGRAM)
            family, kind, *_, address = min(found, key=itemgetter(0))  # IPv4 first
            with socket(family, kind) as probe:
                probe.connect(address)  # which sends nothing
                if not ip_address(own := probe.getsockname()[0]).is_loopback:
                    break
    return own


def change_lightgbm(module: Any) -> None:
    train = module._train
    _ = module._train_part, module._acquire_port  # ranks are recognised by these names

    def training_evenly(*, client: Any, **options: Any) -> Any:
        if not isinstance(client, slackwater.Client):
            return train(client=client, **options)
        attempts, ranks = Attempts(client), 0
        while True:
            homes = _homes(client, options["data"])
            if ranks:  # what was lost may have been made again on a worker that has a share
                homes = list(dict.fromkeys([*homes, *attempts.present]))[:ranks]
            balancing = _BalancingClient(client, homes, attempts)
            try:
                return train(client=balancing, **options)
            except Exception as error:
                ranks = len(attempts.workers)
                if not attempts.may_repeat(error):
                    raise

    module._train = training_evenly


class _BalancingClient:
    """A client that says where parts should be trained on, when it is asked where they are."""

    def __init__(self, client: Any, homes: list[str], attempts: Attempts) -> None:
        self._client, self._homes, self._attempts = client, homes, attempts
        self._secret = urandom(32)  # of this attempt's ranks

    def who_has(self, parts: list[Any]) -> dict[Hashable, list[str]]:
        holders, shares = self._client.who_has(parts), defaultdict(list)
        for place, workers in enumerate(holders.values()):
            shares[workers[0]].append(place)
        even = _evenly(shares, self._homes, int)
        self._attempts.workers = list(even)
        chosen = {place: worker for worker, share in even.items() for place in share}
        return {key: [chosen[place]] for place, key in enumerate(holders)}

    def submit(self, function: Any, /, *args: Any, **options: Any) -> Any:
        """A rank finds itself among `machines` by its IP address, and a worker may go by name."""
        from slackwater.net.addresses import parse_address

        if machines := options.get("machines"):
            options["machines"] = ",".join(f"{host}:{port}" for host, port in _ranks_in(machines))
            own = gethostbyname(parse_address(options["workers"][0])[0])
            function = _lightgbm_rank(own, self._secret, function)
        return self._client.submit(function, *args, **options)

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
