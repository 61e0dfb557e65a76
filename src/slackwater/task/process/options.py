"""Finds the options of pandas and Dask that a user has set, as against imports and Slackwater."""

from __future__ import annotations

import contextlib
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from slackwater.system.imports import after_import

_Tree = dict[str, Any]
_Key = tuple[str, ...]
_ABSENT: Any = object()


@dataclass(frozen=True, slots=True)
class _Value:
    """Can be compared whatever it holds, even an array."""

    it: Any

    def __eq__(self, other: Any) -> bool:
        with contextlib.suppress(Exception):
            return self.it is other.it or bool(self.it == other.it)
        return False


class _Options:
    def __init__(self) -> None:
        self._tree: _Tree = {}  # the library's own, once that is imported
        self._seen: _Tree = {}
        self._unusual: dict[object, _Value] = {}

    def read(self) -> dict[object, _Value]:
        if self._tree and _Value(self._tree) != _Value(self._seen):
            self._seen, usual = _copy(self._tree), self._usual()
            self._unusual = {
                key: _Value(value)
                for key, value in _leaves(self._seen)
                if _Value(value) != _Value(usual.get(key, _ABSENT))
                and not self._is_ours(".".join(map(str, key)), value)
            }
        return self._unusual

    def _usual(self) -> dict[_Key, Any]:
        raise NotImplementedError

    def _is_ours(self, name: str, value: Any) -> bool:
        raise NotImplementedError


class PandasOptions(_Options):
    def __init__(self) -> None:
        super().__init__()
        after_import("pandas", self._begin, needed_by="pandas")

    def _begin(self, pandas: Any) -> None:
        config = pandas._config.config
        self._registered, self._tree = config._registered_options, config._global_config
        self._first = dict(_leaves(self._tree))

    def _usual(self) -> dict[_Key, Any]:
        options = self._registered.copy().items()
        return {tuple(name.split(".")): each.defval for name, each in options} | self._first

    def _is_ours(self, name: str, value: Any) -> bool:
        """That one is set for each task by system/arithmetic.py."""
        return name == "compute.use_numexpr"


class DaskOptions(_Options):
    def __init__(self) -> None:
        super().__init__()
        after_import("dask.config", self._begin, needed_by="dask")

    def _begin(self, config: Any) -> None:
        self._defaults, self._first = config.defaults, _copy(config.config)
        self._tree = config.config

    def _usual(self) -> dict[_Key, Any]:
        return dict(leaf for tree in (*self._defaults, self._first) for leaf in _leaves(tree))

    def _is_ours(self, name: str, value: Any) -> bool:
        """Whether a client within a task has set it."""
        fixed = getattr(sys.modules.get("slackwater.client.defaults"), "DASK_CONFIG", {})
        is_function = str(getattr(value, "__module__", "")).startswith("slackwater.")
        return is_function or value is fixed.get(name, _ABSENT)


def _copy(tree: _Tree) -> _Tree:
    return {name: _copy(it) if type(it) is dict else it for name, it in tree.copy().items()}


def _leaves(tree: _Tree, above: _Key = ()) -> Iterator[tuple[_Key, Any]]:
    for name, value in tree.items():
        key = (*above, name)
        yield from _leaves(value, key) if type(value) is dict else [(key, value)]
