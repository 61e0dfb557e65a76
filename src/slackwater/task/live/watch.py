"""Tells whether a loaded value has changed, in a small part of the time that loading it takes.

Containers, instances and arrays are watched as words of memory, by native/live. Some libraries'
objects are pickled again. kinds.py lists both, and no other object is believed to be unchanged.
"""

from __future__ import annotations

import builtins
import contextlib
import ctypes
import enum
import functools
import pickle
import sys
import time
import types
import weakref
from collections.abc import Hashable
from typing import Any

from slackwater.program import pickled_classes
from slackwater.serialization import class_data
from slackwater.task.live import opaque
from slackwater.task.live.kinds import (
    SCALARS,
    classify,
    goes_by_name,
    is_array,
    is_arrow_data,
    is_shown_by_pickle,
)
from slackwater.task.live.native import HAS_IMMORTALS, IMMORTAL, library
from slackwater.task.live.undoing import Undoing

_HEADS, _TABLES = 0, 1
_ARRAY_FIELDS = 52  # from data to flags, in numpy's PyArrayObject_fields
_DECLARATIONS = ("__annotat", "__dataclass_", "_abc_impl")  # in a class, by how they start


class Watch:
    """Keeps the value's members alive."""

    def __init__(self, value: Any, undoes: bool = False) -> None:
        """One that `undoes` changes needs more memory, and each check reads all containers."""
        class_data.read_loaded()  # later, that could look like a change
        self.sees_all = True  # or else `is_intact` means nothing
        self.outlasts_loads = False  # a new load in this process would not undo every change
        self._undoes = undoes
        self._native = native = library()
        self._watch: int = native.watch_new()
        weakref.finalize(self, native.watch_free, self._watch)
        self._mark = functools.partial(native.watch_mark, self._watch)  # a layer, start and size
        self._kinds = functools.cache(functools.partial(classify, undoes=undoes))
        self._containers: list[Any] = []
        self.undoing: Undoing | None = None
        self._members: list[Any] = []
        self._leaves: list[Any] = []
        self._others: list[Any] = []
        self._opaque: list[Any] = []
        self._parts: dict[Hashable, Any] = {}  # of opaque objects, that are watched
        self._functions: list[Any] = []  # that came by value
        self._enums: list[enum.Enum] = []  # likewise
        self._classes: dict[type, tuple[Any, dict[str, Any]]] = {}  # with records and attributes
        self._by_value = set(pickled_classes())
        try:
            self._walk(value)
            self._survey()
            self._walk(*(dicts := self._drop_dicts()))
            self._survey()
            if undoes and self.sees_all:
                self.undoing = Undoing(self._containers, self._members)
            started = time.thread_time()
            self._digest = self._digest_rest()
            self.pickling_seconds = time.thread_time() - started  # in each check
            self.sees_all &= len(self._drop_dicts()) == len(dicts)
        except MemoryError:
            raise
        except Exception:
            self.sees_all = False
        native.watch_seal(self._watch)
        self._dict_changes = native.watch_dict_changes()

    def prime(self) -> None:
        """Builds the hash tables that pandas makes on a first look-up, or else each fork would."""
        pandas: Any = sys.modules.get("pandas")
        for each in self._opaque if pandas else ():
            index = each.index if isinstance(each, pandas.Series | pandas.DataFrame) else each
            if isinstance(index, pandas.Index):
                with contextlib.suppress(Exception):  # a task that looks one up will see it too
                    index.get_indexer_for(index[-1:])

    def restore_classes(self) -> None:
        """As a new load would. All pickles of a class by value set the attributes of one class."""
        for kind, (record, attributes) in self._classes.items():
            class_data.restore(kind, record, attributes)

    def make_permanent(self) -> None:
        """The members are then never freed, which saves the lists of them."""
        if self.undoing:  # which needs the members, and their counts of references
            if HAS_IMMORTALS:
                scalars = [each for each in self.undoing.items if type(each) in SCALARS]
                self._native.watch_immortalise(scalars, IMMORTAL)
            return
        if HAS_IMMORTALS:
            self._native.watch_immortalise(self._members, IMMORTAL)
            self._native.watch_immortalise([self._leaves], IMMORTAL)
        for members in self._members, self._leaves:
            ctypes.c_ssize_t.from_address(id(members) + object.__basicsize__).value = 0
        self._members, self._leaves = [], []

    def inherit(self) -> None:
        """Comes first thing in a fork, of a process in which the value was intact."""
        self._native.watch_inherit(self._watch)

    def is_intact(self, may_undo: bool = False) -> bool:
        """Once it has said no, it must not be asked again."""
        if not self._has_same_words():
            return False
        if self.undoing is None or not self.undoing.has_changes():
            return True
        if not may_undo or self.undoing.is_referred_to():
            return False
        is_undone = self.undoing.undo() and self._has_same_words()  # finalisers may have run
        self.outlasts_loads |= not is_undone
        return is_undone

    def _has_same_words(self) -> bool:
        native = self._native
        if native.watch_dict_changes() != self._dict_changes:
            return False
        native.watch_find_written(self._watch)
        if not native.watch_is_intact(self._watch, _HEADS):
            return False
        try:
            if self._digest_rest() != self._digest:
                return False
        except Exception:
            return False
        # Last, because their memory may be gone if anything else has changed.
        return bool(native.watch_is_intact(self._watch, _TABLES))

    def _digest_rest(self) -> tuple[int, list[int]]:
        held = [id(part) for each in self._functions for part in _parts_of(each)]
        held += [id(part) for each in self._enums for part in vars(each).values()]
        return opaque.digest(self._opaque, self._parts), held

    def _drop_dicts(self) -> list[Any]:
        """Those that looking into objects has given to instances. Returns any that must stay."""
        self._native.watch_drop_dicts(self._watch, rest := list[Any]())
        return rest

    def _walk(self, *roots: Any) -> None:
        self._walk_from((ctypes.py_object * len(roots))(*roots), len(roots))

    def _walk_from(self, table: Any, count: int) -> None:
        lists = self._members, self._leaves, self._others, self._containers
        self._native.watch_walk(self._watch, *lists, self._kinds, table, count, self._undoes)

    def _survey(self) -> None:
        while self._others:
            known = len(self._opaque)
            while self._others:
                other = self._others.pop()
                is_named = isinstance(other, type | types.ModuleType) or goes_by_name(other)
                (self._leaves if is_named else self._members).append(other)
                self._look_into(other)
            self._add_parts(self._opaque[known:])

    def _look_into(self, other: Any) -> None:
        kind = type(other)
        if goes_by_name(other):
            return
        if is_array(other):
            self._watch_array(other)
        elif isinstance(other, enum.Enum):
            self._watch_member(other)
        elif is_arrow_data(kind):
            self._watch_arrow(other)
        elif kind is bytearray:
            self._mark(_HEADS, id(other) + 16, bytearray.__basicsize__ - 24)  # not its exports
            if other:
                start = ctypes.addressof(ctypes.c_char.from_buffer(other))
                self._mark(_TABLES, start, len(other))
        elif isinstance(other, type):
            self._watch_class(other)
        elif isinstance(other, types.ModuleType):
            self.sees_all &= sys.modules.get(other.__name__) is other
        elif kind is types.BuiltinMethodType:
            self._walk(other.__self__)
        elif kind is types.FunctionType:
            self._watch_function(other)
        elif (kind.__module__, kind.__name__) == ("sklearn.tree._tree", "Tree"):
            self._mark(_HEADS, id(other) + 16, kind.__basicsize__ - 16)
            self._walk(other.__getstate__())  # views of its own memory
        elif is_shown_by_pickle(kind):
            self._opaque.append(other)
        else:
            self.sees_all = False

    def _watch_class(self, kind: type) -> None:
        if kind in self._by_value:
            named = {n: each for n, each in vars(kind).items() if not n.startswith(_DECLARATIONS)}
            self._classes[kind] = class_data.record_of(kind), named
            self._walk(*named.values(), type(kind), *kind.__bases__)

    def _watch_member(self, member: enum.Enum) -> None:
        """A process makes an Enum's members once, even if their class comes by value."""
        if type(member) in self._by_value:
            self.outlasts_loads |= type(member._value_) not in SCALARS
            self._enums.append(member)
            self._walk(*vars(member).values(), type(member))

    def _watch_arrow(self, data: Any) -> None:
        def watch(buffer: pickle.PickleBuffer) -> None:
            self._members.append(own := sys.modules["pyarrow"].py_buffer(buffer))
            if own.size:
                self._mark(_TABLES, own.address, own.size)

        output = types.SimpleNamespace(write=len)
        pickle.Pickler(output, 5, buffer_callback=watch).dump(data)
        if (
            hasattr(data, "num_columns") and data.is_cpu
        ):  # which it notes in itself when first asked
            self._mark(_HEADS, id(data) + 16, type(data).__basicsize__ - 16)

    def _watch_function(self, function: Any) -> None:
        """One that came by value brought globals of its own."""
        self._functions.append(function)
        self._walk(function.__closure__, *_parts_of(function))
        module = sys.modules.get(function.__globals__.get("__name__"))
        if getattr(module, "__dict__", None) is not function.__globals__:
            self._mark(_HEADS, id(vars(builtins)) + 8, 8)  # as met already, so it is not walked
            self._walk(function.__globals__)

    def _watch_array(self, array: Any) -> None:
        data, _, shape, strides = (ctypes.c_size_t * 4).from_address(id(array) + 16)
        self._mark(_HEADS, id(array) + 16, _ARRAY_FIELDS)
        self._mark(_TABLES, shape, 8 * array.ndim)
        self._mark(_TABLES, strides, 8 * array.ndim)
        if array.flags.forc:
            self._mark(_TABLES, data, array.nbytes)
        elif array.size:
            start, end = sys.modules["numpy"].lib.array_utils.byte_bounds(array)
            self._mark(_TABLES, start, end - start)
        if array.dtype.kind == "O" and array.flags.forc:
            self._walk_from(ctypes.c_void_p(data), array.size)
        elif array.dtype.kind == "O":
            self._walk(array.tolist())
        elif array.dtype.names:  # which can be renamed in place
            self._walk(array.dtype)

    def _add_parts(self, objects: list[Any]) -> None:
        for name, part in opaque.lasting_parts(objects).items():
            if name not in self._parts:
                self._parts[name] = part
                self._walk(opaque.contents(part))


def _parts_of(function: Any) -> tuple[Any, ...]:
    """Those that can be replaced."""
    return function.__code__, function.__defaults__, function.__kwdefaults__, vars(function)
