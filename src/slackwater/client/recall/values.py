"""Digests an argument or a function, the same wherever it was written, and finds what it names."""

from __future__ import annotations

import os
import pickle
import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import PurePath
from types import CodeType, FunctionType
from typing import Any

from dask.task_spec import Alias, DataNode, Task, TaskRef
from xxhash import xxh3_128, xxh3_128_digest

from slackwater.client.recall.modules import Modules
from slackwater.dask_compat.writing import jobs
from slackwater.graph import Handle
from slackwater.graph.nodes import ATOMS
from slackwater.protocol.recall import strings_in
from slackwater.serialization import contents, serialize
from slackwater.serialization.canonical import names_of
from slackwater.serialization.values import buffer_spans

MOST_PLAIN, LONGEST_PLAIN = 256, 4_096  # items, and characters of one
MOST_IN_COLUMN = 1_000_000  # paths
_COLUMNS = {
    ("numpy", "ndarray"),
    ("numpy", "str_"),
    ("pyarrow", "Array"),
    ("pyarrow", "ChunkedArray"),
}
SHORTEST_KEY = 32  # that may have a token
_NOTES = re.compile(rb"(?<=/\.slackwater-)[0-9a-f]{16}")  # the folder of a write's notes
_MAY_BE_PATH = re.compile(r"(?=[^/.]*[/.])(?=\W*\w)[^\0\n]+\Z")


@dataclass(slots=True, eq=False)
class Seen:
    """What there is to know of a value, or of several."""

    digest: bytes = b""
    code: int = 0  # a digest of the user's modules that it names,
    modules: dict[str, list[int]] = field(default_factory=dict)  # and those, as in `Cover`
    paths: list[str] = field(default_factory=list)  # strings that may be those of files
    addresses: list[str] = field(default_factory=list)  # the URLs in its columns
    # Files and whole folders that are certain to be read, each with its file system if it has one.
    reads: list[tuple[Any, str]] = field(default_factory=list)
    trees: list[tuple[Any, str]] = field(default_factory=list)
    reader: Any = None  # the file system of Dask's Parquet reader, whose parts come without it
    systems: dict[int, Any] = field(default_factory=dict)  # any others of fsspec's, by id
    functions: list[bytes] = field(default_factory=list)  # the digests of those in a subgraph
    is_opaque: bool = False  # it has a file system of Arrow's own, which gives no ETags
    is_nameless: bool = False
    inputs: list[int] = field(default_factory=list)  # of a subgraph, in the order of their use

    @property
    def matters(self) -> bool:
        """Beyond its digest."""
        has_files = self.paths or self.addresses or self.reads or self.trees
        has_systems = self.reader or self.systems or self.is_opaque
        return bool(has_files or has_systems or self.code or self.functions or self.is_nameless)

    def add(self, other: Seen) -> None:
        self.code = hash((self.code, other.code)) if other.code else self.code
        self.modules |= other.modules
        self.paths += other.paths
        self.addresses += other.addresses
        self.reads += other.reads
        self.trees += other.trees
        self.reader = self.reader or other.reader
        self.systems |= other.systems
        self.functions += other.functions
        self.is_opaque |= other.is_opaque
        self.is_nameless |= other.is_nameless

    def add_strings(self, strings: Iterable[str], modules: Modules, are_data: bool = True) -> None:
        """Unless they `are_data`, some are the names of attributes and variables."""
        for each in strings:
            if (name := each.partition(".")[0]) in modules.names:
                self.code = hash((self.code, modules.digest(name)))
                self.modules |= modules.used_by(name)
            if _MAY_BE_PATH.match(each) or (are_data and each in modules.here):
                self.paths.append(os.path.expanduser(each) if each[0] == "~" else each)


def without_tokens(data: bytes) -> bytes:
    """A write's notes have a name that is new each time."""
    for token in tuple(jobs.latest_tokens):
        data = data.replace(token.encode(), bytes(len(token)))
    return _NOTES.sub(b"", data) if b".slackwater-" in data else data


def look_at(value: Any, modules: Modules) -> Seen:
    reducer = _Reducer()
    if (strings := _strings_if_plain(value)) is not None:
        seen = Seen(xxh3_128_digest(without_tokens(ascii(value).encode())))
    else:
        try:
            digest, strings = reducer.digest(value)
        except Exception:
            return Seen(is_nameless=True)
        seen = reducer.seen
        seen.digest = digest
    seen.add_strings(strings, modules, are_data=seen is not reducer.seen)
    seen.reads += ((None, path) for path in _files_of_part(value))
    if known := {path for _, path in (*seen.reads, *seen.trees)} | reducer.written:
        seen.paths = [each for each in seen.paths if each not in known]
    if callable(value):
        seen.functions.append(seen.digest)
    return seen


def _files_of_part(value: Any, depth: int = 2) -> Iterator[str]:
    """Dask gives its Parquet reader plain dicts. They are looked up through its file system."""
    if type(value) is list and depth:
        for each in value if value and type(value[0]) in (list, dict) else ():
            yield from _files_of_part(each, depth - 1)
    elif type(value) is dict and type(piece := value.get("piece")) is tuple:
        yield from (each for each in piece[:1] if type(each) is str and "://" not in each)


def _strings_if_plain(value: Any) -> list[str] | None:
    """Those in a small value that is only of Python's own types, as a reader's part is."""
    items, strings = [value], []
    for each in items:
        if (kind := type(each)) in (str, bytes) and len(each) <= LONGEST_PLAIN:
            strings.append(os.fsdecode(each))
        elif kind in (tuple, list, dict) and len(items) + len(each) <= MOST_PLAIN:
            items += (*each, *each.values()) if kind is dict else each
        elif kind not in ATOMS:
            return None
    return strings


class _Reducer:
    """What it writes is never loaded."""

    def __init__(self, opened: Any = None) -> None:
        """`opened` is a value that is to be pickled as it is."""
        self.seen, self.written, self._opened = Seen(), set[str](), opened
        self.names: list[str] = []  # more strings, which may be those of modules
        self._kinds: dict[type, set[tuple[str, str]]] = {}
        self._keys: dict[str, None] = {}  # the names in those of the Dask tasks that it holds

    def digest(self, value: Any) -> tuple[bytes, list[str]]:
        """With the strings in it."""
        data, digest = serialize(value, first=self.reduce), xxh3_128()
        if data.is_canonical:  # a plain array, which no reducer is shown
            self.reduce(value)
        spans = buffer_spans(data.parts[0])
        ends = list(accumulate(map(len, data.parts)))
        count = bisect_left(ends, spans[0][0]) + 1 if spans else len(ends)
        stream = b"".join(data.parts[:count])
        for part in data.parts[count:]:
            digest.update(part)
        strings = [each for each in strings_in(stream) if each not in self._keys]
        for number, name in enumerate(self._keys):
            if len(text := name.encode(errors="surrogatepass")) in range(SHORTEST_KEY, 256):
                start = pickle.SHORT_BINUNICODE + bytes([len(text)])
                stream = stream.replace(start + text, start + str(number).encode())
        digest.update(without_tokens(stream))
        return digest.digest(), strings + self.names

    def reduce(self, value: Any) -> Any:
        kind, seen = type(value), self.seen
        if value is self._opened:
            return NotImplemented
        if kind is FunctionType:
            return NotImplemented if contents.has_name(value) else (tuple, (), _parts_of(value))
        if isinstance(value, Handle):
            return Handle, (None, value.id)
        if isinstance(value, Task | TaskRef | Alias | DataNode):
            return self._reduce_node(value)
        if isinstance(value, PurePath):
            seen.paths.append(os.path.expanduser(value))
        names = self._kinds.get(kind) or self._kinds.setdefault(kind, names_of(kind))
        if ("fsspec", "AbstractFileSystem") in names:
            seen.systems[id(value)] = value
        elif ("fsspec", "OpenFile") in names:
            if "r" in value.mode:
                seen.reads.append((value.fs, value.path))
            else:
                self.written.add(value.path)
            if type(value).__module__.startswith(("fsspec", "slackwater")):
                return self._without_its_system(value)
        elif ("dask", "FragmentWrapper") in names:
            from fsspec.implementations.arrow import ArrowFSWrapper

            system = value.fragment.filesystem
            is_local = system.type_name == "local"
            seen.reads.append((None if is_local else ArrowFSWrapper(system), value.fragment.path))
            return self._without_its_system(value)
        elif ("dask", "ParquetFunctionWrapper") in names:
            seen.reader = value.fs
            return self._without_its_system(value)
        elif ("dask", "PartitionObj") in names:  # only a first read's meta shares its very keys
            return tuple, (), _Reducer(value).digest(value)[0].hex()
        elif ("pyarrow", "FileSystem") in names:  # a PyFileSystem has one of fsspec's
            seen.is_opaque |= kind.__name__ not in ("LocalFileSystem", "PyFileSystem")
        elif not _COLUMNS.isdisjoint(names):
            paths, addresses = _paths_in_column(value)
            seen.paths += paths
            seen.addresses += addresses
            seen.is_nameless |= len(paths) > MOST_IN_COLUMN
        elif ("zarr", "Array") in names:
            self._note_array(value)
            return self._without_its_system(value)
        elif ("dask", "ToParquetFunctionWrapper") in names:
            self.written.add(value.path)
            # Whether its folder was there as it was planned only spares it a look.
            return kind, (), vars(value) | {"replaces_files": None}
        return NotImplemented

    def _without_its_system(self, value: Any) -> Any:
        """Its files are known, so its file system and its folder say nothing of other paths."""
        inner = _Reducer(value)
        digest, strings = inner.digest(value)
        self.names += (each for each in strings if "/" not in each)
        return tuple, (), digest.hex()

    def _reduce_node(self, node: Any) -> Any:
        """Its key, which has a token of the whole collection, only links it to the others."""
        for key in (node.key, getattr(node, "target", None)):
            if type(name := key[0] if type(key) is tuple and key else key) is str:
                self._keys[name] = None
        if not isinstance(node, Task):
            return NotImplemented
        return type(node), (), (node.key, node.func, node.args, node.kwargs)

    def _note_array(self, array: Any) -> None:
        store = array.store
        root = getattr(store, "root", None) or getattr(store, "path", None)
        if root is not None:
            self.seen.trees.append((getattr(store, "fs", None), os.path.join(root, array.path)))
        self.seen.is_nameless |= root is None and type(store).__name__ != "MemoryStore"


def _paths_in_column(column: Any) -> tuple[list[str], list[str]]:
    """Its text that has a slash: paths, and URLs. NumPy's and Arrow's is in no pickle."""
    if hasattr(column, "dtype"):
        texts = column.ravel().tolist() if column.dtype.kind in "UST" else []
    elif "string" in str(column.type) and not column.type.num_fields:
        from pyarrow import compute

        distinct = compute.unique(column.cast("large_string"))
        texts = distinct.filter(compute.match_substring(distinct, "/")).to_pylist()
    else:
        texts = []
    found = (os.fsdecode(each) for each in texts if isinstance(each, str | bytes))
    paths, addresses = list[str](), list[str]()
    for each in dict.fromkeys(each for each in found if "/" in each):
        (addresses if "://" in each.removeprefix("file://") else paths).append(each)
    return paths[: MOST_IN_COLUMN + 1], addresses


def _parts_of(function: FunctionType) -> tuple[Any, ...]:
    cells = []
    for cell in function.__closure__ or ():
        try:
            cells.append([cell.cell_contents])
        except ValueError:  # it is empty
            cells.append([])
    used = {name: function.__globals__[name] for name in contents.names_in(function)}
    names = function.__module__, function.__qualname__, function.__name__, function.__doc__
    given = function.__defaults__, function.__kwdefaults__, function.__annotations__, vars(function)
    return _code_parts(function.__code__), names, used, cells, given


def _code_parts(code: CodeType) -> tuple[Any, ...]:
    """Without its file and its lines."""
    constants = [_code_parts(each) if type(each) is CodeType else each for each in code.co_consts]
    counts = code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount, code.co_flags
    names = code.co_qualname, code.co_names, code.co_varnames, code.co_freevars, code.co_cellvars
    return code.co_code, code.co_exceptiontable, constants, counts, names
