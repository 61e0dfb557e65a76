"""The client's methods for running plain function calls."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Hashable, Iterable, Iterator
from functools import cached_property, partial
from typing import Any, TypeVar

from dask.utils import funcname
from msgspec.structs import replace

from slackwater.client import actors, reloads, work
from slackwater.client.arguments import (
    CALL_ARGUMENTS,
    CallOptions,
    Resources,
    Workers,
    refuse,
    whole_number,
    worker_names,
)
from slackwater.client.connection import Connection
from slackwater.client.executor import ClientExecutor
from slackwater.client.futures import Future
from slackwater.client.gangs import Gangs, new_gang
from slackwater.client.naming import call_token, shared_token, token_of, unique_token
from slackwater.dask_compat.lifetimes import current_lifetime
from slackwater.dask_compat.marks import current_mark
from slackwater.protocol.clients import Options
from slackwater.serialization.class_news import Bulletin, already_read
from slackwater.system.collector import collector_paused

T = TypeVar("T")


class Calling(Connection):
    def submit(
        self,
        func: Callable[..., T],
        /,
        *args: Any,
        key: Hashable = None,
        workers: Workers = None,
        retries: int | None = None,
        resources: Resources = None,
        priority: int = 0,
        allow_other_workers: bool = False,
        pure: bool = True,
        **kwargs: Any,
    ) -> Future[T]:
        """Runs `func(*args, **kwargs)`, with each future among the arguments as its result.

        Equal pure calls, and calls with equal keys, share a result while a future refers to it.
        With `actor=True`, the result stays on its worker, and the future gives an `Actor` for it.
        """
        is_actor = any([kwargs.pop("actor", False), kwargs.pop("actors", False)])
        _check_call("submit", func, kwargs, workers, allow_other_workers)
        if is_actor and retries is None:
            retries = 0  # it is made only once, whatever is annotated
        given = _options(workers, allow_other_workers, retries, priority, resources)
        if is_actor:
            options = given.of(funcname(func) if key is None else key)
            return actors.start(self, func, args, kwargs, key, options)
        reading = already_read.set(set())
        try:
            if key is None:
                key = next(self._call_keys(funcname(func), func, [args], kwargs, pure))
            options = _with_cache(given.of(key), pure)
            if options is not None and options.workers:
                options = self._gangs.options_for(func, kwargs, options)
            return work.submit_calls(self, func, [(key, args, kwargs)], options)[0]
        finally:
            already_read.reset(reading)

    def map(
        self,
        func: Callable[..., T],
        /,
        *iterables: Iterable[Any],
        key: str | Iterable[Hashable] | None = None,
        workers: Workers = None,
        retries: int | None = None,
        resources: Resources = None,
        priority: int = 0,
        allow_other_workers: bool = False,
        pure: bool = True,
        batch_size: int | None = None,
        **kwargs: Any,
    ) -> list[Future[T]]:
        """Submits `func` for each item. `key` is a prefix, or one key for each call."""
        _check_call("map", func, kwargs, workers, allow_other_workers)
        if not iterables:
            raise TypeError("map needs at least one iterable")
        given = _options(workers, allow_other_workers, retries, priority, resources)
        rows = list(zip(*iterables, strict=False))
        if key is None or isinstance(key, str):
            keys = list(self._call_keys(key or funcname(func), func, rows, kwargs, pure))
        elif len(keys := list(key)) != len(rows):
            raise ValueError(f"map was given {len(keys)} keys for {len(rows)} calls")
        calls = list(zip(keys, rows, itertools.repeat(kwargs)))
        step = whole_number("batch_size", batch_size or len(calls) or 1, 1)
        runs = [(own, [*run]) for own, run in itertools.groupby(calls, lambda e: given.of(e[0]))]
        parts = (
            (run[start : start + step], _with_cache(options, pure))
            for options, run in runs
            for start in range(0, len(run), step)
        )
        with collector_paused():
            return work.submit_map(self, func, parts)

    def map_together(
        self,
        func: Callable[..., T],
        /,
        *iterables: Iterable[Any],
        workers: Iterable[str] | None = None,
        resources: Resources = None,
        **kwargs: Any,
    ) -> list[Future[T]]:
        """Like `map`, for calls that talk to each other. `workers` has one worker for each call.

        They start together and run only once: if one fails or is lost, all of them fail.
        """
        _check_call("map_together", func, kwargs, None, False)
        rows = list(zip(*iterables, strict=False))
        places = [None] * len(rows) if workers is None else [[w] for w in worker_names(workers)]
        if len(places) != len(rows):
            raise ValueError(f"map_together was given {len(places)} workers for {len(rows)} calls")
        keys = self._call_keys(funcname(func), func, rows, kwargs, pure=False)
        gang, parts = new_gang(len(rows)), []
        for key, row, place in zip(keys, rows, places, strict=True):
            own = {"workers": place, "allow_other_workers": False, "resources": resources}
            options = CallOptions(**own, retries=0).of(key) or Options()
            parts.append(([(key, row, kwargs)], replace(options, gang=gang)))
        return work.submit_map(self, func, parts)

    def get_executor(
        self,
        *,
        pure: bool = True,
        workers: Workers = None,
        allow_other_workers: bool = False,
        retries: int | None = None,
        resources: Resources = None,
        **unsupported: Any,
    ) -> ClientExecutor:
        """A concurrent.futures.Executor that runs calls on this cluster."""
        refuse("get_executor", unsupported)
        given = partial(_options, workers, allow_other_workers, retries, 0, resources)
        given()  # so that a wrong one raises here

        def submit(func: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Future[Any]:
            key = next(self._call_keys(funcname(func), func, [args], kwargs, pure))
            own = _with_cache(given().of(key), pure)
            return work.submit_calls(self, func, [(key, args, kwargs)], own)[0]

        return ClientExecutor(submit)

    def _map_incidental(
        self, func: Callable[..., T], rows: list[tuple[Any, ...]], key: str = "", pure: bool = True
    ) -> list[Future[T]]:
        """Calls whose results no user sees, so fetching them makes nothing count as delivered."""
        keys = self._call_keys(key or funcname(func), func, rows, {}, pure)
        calls: list[Any] = [(key, row, {}) for key, row in zip(keys, rows, strict=True)]
        with collector_paused():
            return work.submit_map(self, func, [(calls, Options(incidental=True))])

    def _call_keys(
        self,
        prefix: str,
        func: object,
        rows: list[tuple[Any, ...]],
        kwargs: dict[str, Any],
        pure: bool,
    ) -> Iterator[Hashable]:
        if not pure:
            token = unique_token()
            return (f"{prefix}-{token}-{index}" for index in range(len(rows)))
        # A call may import what was uploaded, so it is another call once that has changed.
        shared = shared_token(func, kwargs, bulletin := Bulletin()) + "".join(
            self._uploaded.values()
        )
        if reloads.count:
            shared += f" {reloads.count}"
        if kit := self.kits.current():
            shared += token_of(kit)
        if mark := current_mark():  # it must not share the run of an unmarked call
            shared += str(mark)
        return (f"{prefix}-{call_token(shared, args, bulletin)}" for args in rows)

    @cached_property
    def _gangs(self) -> Gangs:
        return Gangs()


def _options(
    workers: Workers, is_loose: bool, retries: int | None, priority: int, resources: Resources
) -> CallOptions:
    return CallOptions(
        workers=workers,
        allow_other_workers=is_loose or None,
        retries=retries,
        priority=priority or None,
        resources=resources,
    )


def _with_cache(options: Options | None, pure: bool) -> Options | None:
    seconds = current_lifetime() if pure else 0
    return replace(options or Options(), cache=seconds) if seconds else options


def _check_call(
    method: str, func: object, kwargs: dict[str, Any], workers: Workers, loose: bool
) -> None:
    if loose and workers is None:
        raise ValueError("allow_other_workers only means something together with workers")
    if not callable(func):
        raise TypeError(f"{method} takes a function first, not {type(func).__name__}")
    if kwargs:
        refuse(method, kwargs, CALL_ARGUMENTS)
