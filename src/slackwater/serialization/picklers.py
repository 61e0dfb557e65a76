"""Runs pickle or cloudpickle with hooks, which call Python only for the objects that need it."""

from __future__ import annotations

import contextlib
import functools
import pickle
import sys
from collections.abc import Callable
from contextvars import ContextVar
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

from slackwater.serialization import bytecode, canonical, classes, nans, native, sets

# State folders 1 to 3 have the checksums of values whose views lost their gaps and whose sets lost
# their tables, whose masked arrays were left to NumPy's pickle, and whose NaNs had no names. A task
# from such a folder still stores its result in that way.
in_former_way = ContextVar("in_former_way", default=False)
# Is given the name of each module that a pickle refers to, and the code that goes by value.
NAMED: ContextVar[set[str | CodeType] | None] = ContextVar("named", default=None)

_NAMING = FunctionType, type, CodeType, ModuleType
_DEFINITIONS = FunctionType, CodeType, ModuleType, *classes.MENDED  # each is a case of its own


class Output:
    """The file that a pickler writes to, which also tells it how to treat what it meets."""

    repeats_objects = False  # an object is pickled again each time that it is met
    names_nans = False
    met: list[Any] | None = None  # is given every object, if they are sorted
    elsewhere: Callable[[int], int | None] | None = None  # see `values.serialize_among`
    has_ids = False  # some set or NaN has been written as a persistent id
    leave_to_pickle: Callable[[type], None]  # says that `reduce` need see no more of this type

    def write(self, data: Any) -> None:
        raise NotImplementedError

    def take(self, buffer: pickle.PickleBuffer) -> None:
        """Is given each buffer that is left out of band."""
        raise NotImplementedError

    def order(self, members: Any) -> list[Any] | None:
        """What to write for a set. None leaves it in its own order."""
        with contextlib.suppress(TypeError):
            return sets.sorted_if_unstable(members)
        return None

    def stand_in(self, members: Any) -> tuple[Any, ...] | None:
        """A set's members and perhaps their table. None leaves it to pickle."""
        return (ordered,) if (ordered := self.order(members)) else None

    def reduce(self, value: Any, usual: canonical.Reducer) -> Any:
        """As `Pickler.reducer_override`, of which `usual` is the pickler's own."""
        raise NotImplementedError


def goes_by_name(value: Any) -> bool:
    """A quick test for a module's function, which is pickled as its name."""
    if is_found := type(value) in (FunctionType, BuiltinFunctionType) and is_found_by_name(value):
        _note_named(value)
    return is_found


def _note_named(value: Any) -> None:
    if (named := NAMED.get()) is None:
        return
    if type(value) is CodeType:
        named.add(value)
    elif isinstance(value, ModuleType):
        named.add(value.__name__)
    elif "<" not in value.__qualname__ and value.__module__ not in (None, "__main__"):
        named.add(str(value.__module__))


def is_found_by_name(value: Any) -> bool:
    if value.__module__ == "__main__":
        return False
    found = getattr(sys.modules.get(value.__module__), value.__qualname__, None)
    return found is value and not _any_goes_by_value()


def _any_goes_by_value() -> bool:
    registry = getattr(sys.modules.get("cloudpickle"), "list_registry_pickle_by_value", None)
    return bool(registry and registry())


class _PlainPickler(pickle.Pickler):
    output: Output

    def reduce(self, value: Any) -> Any:
        if getattr(value, "__module__", None) == "__main__":
            raise pickle.PicklingError("another process has another __main__")
        if issubclass(type(value), _NAMING):
            _note_named(value)
        return self.output.reduce(value, _as_pickle_does)


def _as_pickle_does(_: Any) -> Any:
    return NotImplemented


@functools.cache
def cloud_pickler() -> Any:
    import cloudpickle

    class CloudPickler(cloudpickle.Pickler):  # type: ignore[misc]
        output: Output

        def __init__(self, *args: Any, **kwargs: Any) -> None:
            self.dispatch_table: dict[type, Any] = {}  # its own chain runs Python for each object
            for each in reversed(cloudpickle.Pickler.dispatch_table.maps):
                self.dispatch_table |= each
            super().__init__(*args, **kwargs)

        def reduce(self, value: Any) -> Any:
            if issubclass(type(value), _NAMING):
                _note_named(value)
            if type(value) is CodeType and not in_former_way.get():
                return bytecode.reduce(value)
            return self.output.reduce(value, self.reduce_as_usual)

        def reduce_as_usual(self, value: Any) -> Any:
            if isinstance(value, classes.MENDED) and not in_former_way.get():
                return classes.reduce(super().reducer_override, value)
            return super().reducer_override(value)

    return CloudPickler


_Output = TypeVar("_Output", bound=Output)


def dump(value: Any, start: Callable[[], _Output], sort: bool = False) -> _Output:
    """Writes a pickle, with plain pickle if that is safe. Each attempt has a new `start`.

    With `sort`, sets and NaNs are written as persistent ids where they need to be.
    """
    if not _any_goes_by_value():
        try:
            return _attempt(_PlainPickler, value, start(), sort)
        except MemoryError:
            raise
        except Exception:
            pass
    return _attempt(cloud_pickler(), value, start(), sort)


def _attempt(kind: Any, value: Any, output: _Output, sort: bool) -> _Output:
    pickler = kind(output, 5, buffer_callback=output.take)
    pickler.output, pickler.fast = output, output.repeats_objects
    usual: dict[type, bool] = {}
    output.leave_to_pickle = functools.partial(_note_usual, usual, kind is not _PlainPickler)
    if sort:
        pickler.persistent_id = native.for_sets_and_nans(
            functools.partial(_id_of, output, {}), output.met
        )
    if output.elsewhere:
        pickler.persistent_id = functools.partial(_number_or_id, output, pickler.persistent_id)
    pickler.reducer_override = native.unless_usual(pickler.reduce, usual)
    try:
        pickler.dump(value)
    finally:
        del pickler.reducer_override  # a cycle, which would keep the value alive
    return output


def _note_usual(usual: dict[type, bool], may_be_of_main: bool, kind: type) -> None:
    if not issubclass(kind, _DEFINITIONS):
        has_no_module = kind.__module__ in ("datetime", "numpy") and not kind.__dictoffset__
        usual[kind] = may_be_of_main or has_no_module


def _number_or_id(output: Any, id_of: native.Hook, value: Any) -> Any:
    return id_of(value) if (number := output.elsewhere(id(value))) is None else number


def _id_of(output: Output, met: dict[int, tuple[Any, Any]], value: Any) -> Any:
    """Of a set or a NaN."""
    found: Any
    if type(value) is float:
        found = nans.module_of(value) if output.names_nans else None
    elif id(value) in met:
        found = met[id(value)][1]
    else:
        parts = output.stand_in(value)
        found = parts and (len(met), type(value) is set, *parts)
        met[id(value)] = value, found
    if found is not None:
        output.has_ids = True
    return found
