"""The objects that can't be pickled, but whose copy in a fork is as good as the original.

Each kind lists what is known to be harmless, and all else counts as a change. No connection to a
database server can be one, as its settings are the server's: see journal/loaded-values.md.
"""

from __future__ import annotations

import ctypes
import functools
import gc
import io
import os
import re
import types
import weakref
from collections.abc import Iterator
from typing import Any

from slackwater.config.limits import KIB, MIB
from slackwater.serialization.tables import SCALARS
from slackwater.task import model_files

_HOLDERS = dict, list, tuple, set, types.MethodType, types.CellType, functools.partial


class Handle:
    """It is watched from `start` until `stop`. Any method may raise, which means no."""

    packages: tuple[str, ...] = ()  # whose objects it is made of
    caches: tuple[str, ...] = ()  # their attributes and classes that mere use changes

    def __init__(self, target: Any) -> None:
        self.target = target

    def parts(self) -> list[Any]:
        """What its user has put in it, such as a callback. That is watched with the value."""
        return [each for each in self._members() if not self._is_own(each)]

    def start(self, is_new_fork: bool) -> None:
        self._state = self.state()

    def is_unchanged(self) -> bool:
        pairs = zip(self._state, self.state(), strict=True)
        return all(old is new or (type(old) in SCALARS and old == new) for old, new in pairs)

    def get_ready(self) -> bool:
        """Comes before a fork. False if this one's copy would not do."""
        raise NotImplementedError

    def stop(self) -> None:
        pass

    def state(self) -> list[Any]:
        return list(self._members())

    def _is_own(self, member: Any) -> bool:
        kind = type(member)
        named = member if issubclass(kind, type | types.FunctionType) else kind
        package = str(named.__module__).partition(".")[0]
        return kind in SCALARS or kind in _HOLDERS or package in self.packages

    def _members(self) -> Iterator[Any]:
        """Each of its own is followed by the number of its parts."""
        seen, waiting = set(), [self.target]
        while waiting:
            yield (each := waiting.pop())
            if (kind := type(each)) in SCALARS or id(each) in seen or not self._is_own(each):
                continue
            seen.add(id(each))
            if kind is dict:
                inner = [*each, *each.values()]
            elif kind is types.FunctionType:
                inner = [each.__closure__]
            elif issubclass(kind, _HOLDERS):
                inner = gc.get_referents(each)
            else:
                is_leaf = issubclass(kind, type) or kind.__name__ in self.caches
                own = {} if is_leaf else getattr(each, "__dict__", {})
                inner = [
                    part for item in own.items() if item[0] not in self.caches for part in item
                ]
            yield len(inner)
            waiting += inner


class _Client(Handle):
    """botocore's, which connects again once it has been closed."""

    packages = "botocore", "boto3", "_thread", "weakref"
    caches = (
        *("_lookup_cache", "_alias_name_cache", "_instance_cache", "_cache", "_exceptions"),
        *("Session", "ClientCreator", "Loader", "ServiceModel", "EndpointProvider"),
        *("URLLib3Session", "ClientExceptionsFactory", "UserAgentString"),
    )

    def get_ready(self) -> bool:
        self.target.close()
        return True


_RANDOM_OPERATORS = b"RandomNormal RandomUniform Multinomial Bernoulli Dropout Sampling".split()
_WEIGHTS_FILE = re.compile(rb"\n\x08location\x12(.)", re.DOTALL)  # before a name of that length
_inherited: list[Any] = []  # never finalised: that would wait for threads that a fork lacks
_weights: weakref.WeakKeyDictionary[Any, set[str] | None] = weakref.WeakKeyDictionary()


class _Model(Handle):
    """An ONNX Runtime session. A fork lacks its threads, and so builds it again."""

    packages = ("onnxruntime",)

    def start(self, is_new_fork: bool) -> None:
        if is_new_fork:
            session = self.target
            if not self.get_ready():
                raise ValueError("its files have changed")
            _inherited.append(dict(vars(session)))
            session._sess_options_initial = options = session.get_session_options()
            options.intra_op_num_threads = options.intra_op_num_threads or 1  # not one a core
            session.set_providers(list(session.get_provider_options().items()))
        super().start(is_new_fork)

    def state(self) -> list[Any]:
        options = self.target.get_session_options()
        names = [name for name, each in vars(type(options)).items() if isinstance(each, property)]
        return [*super().state(), *(str(getattr(options, name)) for name in names)]

    def get_ready(self) -> bool:
        session, options = self.target, self.target.get_session_options()
        writes = options.enable_profiling or options.optimized_model_filepath
        source = model_files.sources.get(session)
        if writes or not source or session.get_providers() != ["CPUExecutionProvider"]:
            return False
        if source.file != model_files.identity(path := session._model_path):
            return False
        if session not in _weights:
            with open(path, "rb") if path else io.BytesIO(session._model_bytes) as file:
                _weights[session] = _files_of_weights(file)
        if (names := _weights[session]) is None:
            return False
        paths = (os.path.join(os.path.dirname(path), name) for name in names)
        return all(max(os.stat(e).st_ctime, os.lstat(e).st_ctime) < source.read_at for e in paths)


def _files_of_weights(model: Any) -> set[str] | None:
    """None if it draws random numbers, as each copy would draw the same."""
    names, piece = set(), b""
    while more := model.read(MIB):
        piece = piece[-KIB:] + more
        if any(name in piece for name in _RANDOM_OPERATORS):
            return None
        for found in _WEIGHTS_FILE.finditer(piece):
            if (end := found.end() + found[1][0]) <= len(piece):
                names.add(os.fsdecode(piece[found.end() : end]))
    return names


_READING_METHODS = {
    *("cursor", "execute", "executemany", "executescript", "commit", "rollback", "interrupt"),
    *("__enter__", "__exit__", "getlimit", "getconfig"),
}
_READING_PRAGMAS = {"table_info", "table_xinfo", "index_list", "index_info", "data_version"}
_PRAGMA, _READ, _SELECT, _TRANSACTION, _FUNCTION, _RECURSIVE = 19, 20, 21, 22, 31, 33  # sqlite3.h
_ADDITIONS = "function_list", "collation_list", "module_list"


class _Database(Handle):
    """SQLite's, in memory. A process that has its file open is not forked.

    Few of its settings can be read back. So its statements and its methods' calls are watched.
    """

    def parts(self) -> list[Any]:
        return [self.target.row_factory, self.target.text_factory]

    def start(self, is_new_fork: bool) -> None:
        database = self.target
        if _additions_to(database) != _additions_to_new(database.__class__):
            raise ValueError("it has callbacks, whose state can't be reached")
        self._schemas = [name for _, name, _ in _rows(database, "pragma database_list")]
        self._other_statements = 0
        self._other_calls = _count_other_calls(database.__class__)
        database.set_authorizer.__wrapped__(database, self._note)  # cached statements expire
        super().start(is_new_fork)

    def state(self) -> list[Any]:
        database = self.target
        names = "total_changes", "in_transaction", "isolation_level", "autocommit"
        settings = [getattr(database, name, None) for name in names]
        # These count what other connections commit, through a shared cache.
        versions = [_rows(database, f'pragma "{e}".data_version')[0][0] for e in self._schemas]
        return [*settings, *self.parts(), *versions, self._other_statements, *self._other_calls]

    def get_ready(self) -> bool:
        return True

    def stop(self) -> None:
        if self._note in gc.get_referents(self.target):  # or else the task has set its own
            self.target.set_authorizer(None)

    def _note(self, action: int, first: str, second: str, *_: Any) -> int:
        if action == _FUNCTION:
            only_reads = second not in ("random", "randomblob", "load_extension", "fts3_tokenizer")
        elif action == _PRAGMA:
            only_reads = first.lower() in _READING_PRAGMAS
        else:
            only_reads = action in (_READ, _SELECT, _TRANSACTION, _RECURSIVE)
        self._other_statements += not only_reads
        return 0


def _rows(database: Any, query: str) -> list[Any]:
    cursor = database.cursor()
    cursor.row_factory = None
    return list(cursor.execute(query))


def _additions_to(database: Any) -> Any:
    """An authoriser, a tracer and a progress handler each add to what it refers to."""
    return len(gc.get_referents(database)), [_rows(database, f"pragma {e}") for e in _ADDITIONS]


@functools.cache
def _additions_to_new(kind: type) -> Any:
    found = _additions_to(database := kind(":memory:"))
    database.close()
    return found


@functools.cache
def _count_other_calls(kind: type) -> list[int]:
    """Has the class count the calls of its other methods, from now on. It refuses `setattr`."""
    calls = [0]

    def counted(method: Any) -> Any:
        @functools.wraps(method)
        def count_and_call(*args: Any, **kwargs: Any) -> Any:
            calls[0] += 1
            return method(*args, **kwargs)

        return count_and_call

    [attributes] = gc.get_referents(vars(kind))
    for name, each in attributes.items():
        if type(each) is types.MethodDescriptorType and name not in _READING_METHODS:
            attributes[name] = counted(each)
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(kind)
    return calls


_KINDS: dict[str, type[Handle]] = {
    "onnxruntime.capi.onnxruntime_inference_collection.InferenceSession": _Model,
    "sqlite3.Connection": _Database,
}


def handle_for(kind: type) -> type[Handle] | None:
    if kind.__module__ == "botocore.client" and hasattr(kind, "_make_api_call"):
        return _Client
    return _KINDS.get(f"{kind.__module__}.{kind.__name__}")
