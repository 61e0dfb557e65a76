"""Tells what an object notes in itself as it is read from what a task does to it.

A cached property is a cache while it holds what it computed. Nothing but a watch on the property
shows that, since an assignment leaves the same behind.
"""

from __future__ import annotations

import copy
import enum
import functools
import sys
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from slackwater.serialization import canonical, lazy_members

_REDUCERS = "__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__"
# Private fields that libraries set as they are only read or pickled. Any other field counts.
_NOTES = {
    ("dateutil", "rrulebase"): {"_len"},
    ("httpx", "Headers"): {"_encoding"},
    ("matplotlib", "CallbackRegistry"): {"_cid_gen"},
    ("scipy", "_cs_matrix"): {"_has_canonical_format", "_has_sorted_indices"},
    ("sklearn", "_VectorizerMixin"): {"_stop_words_id"},
}


class _Traits(NamedTuple):
    cached: set[str]  # its cached properties
    lazy: set[str]  # those of them that are an Enum's: see `lazy_members`
    notes: set[str]  # see `_NOTES`
    is_installed: bool  # as a library is
    is_state: bool  # its pickle holds no more than that


_traits: weakref.WeakKeyDictionary[type, _Traits] = weakref.WeakKeyDictionary()
_waiting: weakref.WeakValueDictionary[int, Caches] = weakref.WeakValueDictionary()
_compute: Any = functools.cached_property.__get__


class Caches:
    """Those of the objects in one value, from the time that it is first looked at."""

    def __init__(self, digest: Callable[[Any, Caches], bytes | None]) -> None:
        self.is_first_look = True
        self._digest = digest
        self._empty: dict[int, set[str]] = {}  # by each object's id: the properties not yet read
        self._computed: dict[tuple[int, str], bytes | None] = {}  # since then, with their digests

    def parts_of(self, value: Any) -> list[Any] | None:
        """All but its caches. None if only its pickle shows what it holds."""
        return _parts_of(value, self.fields_of)

    def parts_in_cache(self, value: Any) -> list[Any] | None:
        """For what a property has computed, which may refer to objects that are looked at apart."""
        return [id(value)] if id(value) in self._empty else _parts_of(value, _plain_fields)

    def fields_of(self, value: Any, state: dict[str, Any]) -> list[Any]:
        cached, lazy, *_ = _traits_of(type(value))
        names = sorted(n for n in cached & state.keys() if state[n] is not None or n not in lazy)
        if self.is_first_look and cached:
            self._empty[id(value)], _waiting[id(self)] = cached.difference(names), self
            _watch_properties()
            if lazy:
                lazy_members.watch(_note_computed)
        rest = [(n, state[n]) for n in names if not self._is_computed(value, n, state[n])]
        return _plain_fields(value, state) + rest

    def note_computed(self, owner: Any, name: str, value: Any) -> None:
        if name in self._empty[id(owner)]:
            self._computed[id(owner), name] = self._digest(value, self)

    def __contains__(self, owner: Any) -> bool:
        return id(owner) in self._empty

    def _is_computed(self, owner: Any, name: str, value: Any) -> bool:
        key = id(owner), name
        return key in self._computed and self._computed[key] == self._digest(value, self)


def _note_computed(owner: Any, name: str, value: Any) -> None:
    for reference in _waiting.valuerefs():
        if (caches := reference()) is not None and owner in caches:
            caches.note_computed(owner, name, value)


@functools.cache
def _watch_properties() -> None:
    def get(cached: Any, instance: Any, owner: Any = None) -> Any:
        value = _compute(cached, instance, owner)
        _note_computed(instance, cached.attrname, value)
        return value

    functools.cached_property.__get__ = get  # type: ignore[assignment, method-assign]


def _parts_of(value: Any, fields_of: Callable[[Any, Any], list[Any]]) -> list[Any] | None:
    kind: type = type(value)
    if hiding := _DATA.keys() & canonical.names_of(kind):
        return _DATA[hiding.pop()](value)
    cached, _, notes, is_installed, is_state = _traits_of(kind)
    if not is_state and (notes or (cached and not issubclass(kind, enum.Enum))):
        return _reduced_parts(value, fields_of)
    if not (is_state and (cached or is_installed) and hasattr(value, "__dict__")):
        return None
    if type(state := value.__getstate__()) is not dict and state is not None:
        return None
    return fields_of(value, state or {})


def _reduced_parts(value: Any, fields_of: Callable[[Any, Any], list[Any]]) -> list[Any] | None:
    """A class that pickles itself has the same caches, if it still hands on a dict of fields."""
    match value.__reduce_ex__(5):
        case (make, arguments, dict(state), *items) if not any(items):
            return [make, arguments, *fields_of(value, state)]
    return None


def _plain_fields(value: Any, state: dict[str, Any]) -> list[Any]:
    """Leaves out cached properties, and what libraries are known to note as they are read."""
    cached, _, notes, is_installed, _ = _traits_of(type(value))
    return [
        (name, each)
        for name, each in state.items()
        if name not in cached
        and name not in notes
        and not (is_installed and str(name).startswith("__"))
        and not (name == "_cache" and is_of_pandas(type(value)))  # all its cached properties
    ]


def _traits_of(kind: Any) -> _Traits:
    if (found := _traits.get(kind)) is None:
        members = {name: each for base in kind.__mro__[-2::-1] for name, each in vars(base).items()}
        cached = {n for n, each in members.items() if type(each) is functools.cached_property}
        lazy = lazy_members.names_in(members.values()) if issubclass(kind, enum.Enum) else set()
        path = getattr(sys.modules.get(kind.__module__), "__file__", None) or ""
        is_installed = "-packages/" in path and kind.__module__ != "__main__"
        notes = {name for each in canonical.names_of(kind) for name in _NOTES.get(each, ())}
        is_state = members.keys().isdisjoint(_REDUCERS)
        found = _traits[kind] = _Traits(cached | lazy, lazy, notes, is_installed, is_state)
    return found


def may_be_in(kind: type) -> bool:
    """Whether its instances can hold caches."""
    cached, _, notes, is_installed, _ = _traits_of(kind)
    return bool(cached or notes or is_installed or _DATA.keys() & canonical.names_of(kind))


def is_of_pandas(kind: type) -> bool:
    return str(kind.__module__).startswith("pandas")


def _sparse_matrix(matrix: Any) -> list[Any]:
    """Many methods put its entries in order, in place."""
    if not (tidy := copy.copy(matrix)).has_canonical_format:  # to ask that sets a flag
        (tidy := copy.deepcopy(matrix)).sum_duplicates()
    return _plain_fields(tidy, vars(tidy))


# Their pickles hold caches of other kinds.
_DATA: dict[tuple[str, str], Callable[[Any], list[Any]]] = {
    ("decimal", "Context"): lambda it: [it.prec, it.rounding, it.Emin, it.Emax, dict(it.traps)],
    ("numpy", "MaskedArray"): lambda array: [array.data, array.mask, array.fill_value],
    ("scipy", "_coo_base"): _sparse_matrix,
    ("scipy", "_cs_matrix"): _sparse_matrix,
    ("scipy", "Delaunay"): lambda mesh: [mesh.points],
    ("sklearn", "BinaryTree64"): lambda tree: [*tree.get_arrays()],
    ("xarray", "Dataset"): lambda data: [dict(data.variables), data.attrs],
    ("xarray", "DataArray"): lambda data: [data.name, data.variable, dict(data.coords.variables)],
    ("xarray", "Variable"): lambda variable: [variable.dims, variable.attrs, variable._data],
    ("xarray", "PandasIndexingAdapter"): lambda adapter: [adapter.array],
}
