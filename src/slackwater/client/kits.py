"""The variables and packages that a client's next tasks are given: see `protocol.kits`."""

from __future__ import annotations

import os
from collections import ChainMap
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import lru_cache
from pathlib import Path
from typing import TypeVar
from weakref import WeakValueDictionary

from msgspec.msgpack import encode

from slackwater.client import reloads
from slackwater.dask_compat import divisions
from slackwater.protocol.kits import KIT_VARIABLE, Kit, Package, read_kit
from slackwater.system.library_options import Noted

T = TypeVar("T")

_blocks: ContextVar[tuple[tuple[Kits, Kit], ...]] = ContextVar("kits", default=())
_checks = ContextVar("checks", default=True)
noted_options: WeakValueDictionary[str, Noted] = (
    WeakValueDictionary()
)  # by a LocalCluster's address
sent_sources: dict[tuple[str, str | None], dict[str, reloads.Sources]] = {}  # by address and token


class Kits:
    """A block's own win over what the client has uploaded, and that over its task's kit."""

    def __init__(self, inherits: bool) -> None:
        self.uploaded: dict[str, Package] = {}  # oldest first
        self.options: Noted | None = None  # that this process gave the cluster's workers
        self.sources: dict[str, reloads.Sources] = {}  # of uploaded files, by name
        self.packed_sources: dict[str, reloads.Sources] = {}  # of packages, by digest
        self.others_sources: dict[str, reloads.Sources] = {}  # the newest from this process
        self._inherits = inherits
        reloads.watch()

    @property
    def has_packages(self) -> bool:
        """Outside any block."""
        inherited = self._inherits and os.environ.get(KIT_VARIABLE)
        return bool(self.uploaded or (inherited and _read(inherited).packages))

    @contextmanager
    def block(self, kit: Kit) -> Iterator[None]:
        entered = _blocks.set((*_blocks.get(), (self, kit)))
        with unchecked():
            named = divisions.kit.set(self.current())
        try:
            yield
        finally:
            divisions.kit.reset(named)
            _blocks.reset(entered)

    def check_sources(self) -> None:
        """Raises if the next task would run an earlier version of a module than this process."""
        blocks = [each for of, kit in _blocks.get() if of is self for each in kit.packages]
        packages = *self.uploaded.values(), *blocks
        packed = {each.name: self.packed_sources[each.digest] for each in packages}
        reloads.check(ChainMap(packed, self.sources, self.others_sources))

    def current(self) -> bytes:
        """For tasks that are being submitted. Empty if there is none."""
        if _checks.get() and (self.others_sources or self.packed_sources):
            self.check_sources()
        blocks, inherited = _blocks.get(), self._inherits and os.environ.get(KIT_VARIABLE)
        options = self.options.for_job() if self.options else {}
        if not (blocks or inherited or self.uploaded or options):
            return b""
        layers = [_read(inherited)] if inherited else []
        uploaded = list(reversed(self.uploaded.values()))
        layers += [Kit(options, uploaded), *(kit for of, kit in blocks if of is self)]
        variables = {name: value for each in layers for name, value in each.variables.items()}
        packages: dict[str, Package] = {}
        for package in (package for each in reversed(layers) for package in each.packages):
            packages.setdefault(package.name, package)
        kit = Kit(dict(sorted(variables.items())), list(packages.values()))
        return encode(kit) if variables or packages else b""


@contextmanager
def unchecked() -> Iterator[None]:
    """For work that runs none of the user's modules."""
    entered = _checks.set(False)
    try:
        yield
    finally:
        _checks.reset(entered)


def in_open_blocks(function: Callable[[T], object]) -> Callable[[T], object]:
    """For a callback, whose thread has none. joblib submits all but its first calls from one."""
    if not (blocks := _blocks.get()):
        return function

    def call(argument: T) -> object:
        entered = _blocks.set(blocks)
        try:
            return function(argument)
        finally:
            _blocks.reset(entered)

    return call


@lru_cache(maxsize=4)
def _read(path: str) -> Kit:
    return read_kit(Path(path).read_bytes())
