"""Holds a reader that goes through s3fs's own files to the version that it was planned from.

Such a file keeps to the version that it opened, so only that is checked.
"""

from __future__ import annotations

from collections.abc import Iterable
from types import FunctionType
from typing import Any

from dask.tokenize import normalize_token
from fsspec.core import OpenFile, get_fs_token_paths

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.objects import is_s3


class Pinned:
    """A file system that notes the ETag of each file that it opens, and refuses any other."""

    def __init__(self, fs: Any, tags: dict[str, str]) -> None:
        self._fs, self.tags = fs, tags

    def __getattr__(self, name: str) -> Any:
        return getattr(self._fs, name)

    def open(self, path: str, *args: Any, **kwargs: Any) -> Any:
        from slackwater.objects.ranges import Version

        file = self._fs.open(path, *args, **kwargs)
        tag = file.details.get("ETag", "")
        Version(self._fs, path, file.size, self.tags.setdefault(path, tag)).check(tag)
        return file


class PinnedFile(OpenFile):  # type: ignore[misc]
    """Stored tasks name it."""

    def __init__(self, fs: Any, path: str, compression: str | None, tag: str) -> None:
        super().__init__(fs, path, compression=compression)
        self.tag = tag

    def __reduce__(self) -> tuple[Any, ...]:
        return PinnedFile, (self.fs, self.path, self.compression, self.tag)

    def __dask_tokenize__(self) -> Any:
        return normalize_token(OpenFile(self.fs, self.path, compression=self.compression))

    def __enter__(self) -> Any:
        pinned = Pinned(self.fs, {self.path: self.tag})
        opened = OpenFile(pinned, self.path, compression=self.compression)
        file, self.fobjects = opened.open(), opened.fobjects
        return file


class PinnedPath(str):
    """Stored tasks name it."""

    tag: str


def tags_of(fs: Any, paths: Iterable[str]) -> dict[str, str]:
    """To be asked before anything is planned from those files. Only S3's have any."""
    return {path: fs.info(path).get("ETag", "") for path in paths} if is_s3(fs) else {}


class Opener:
    """In place of the two names by which one of Dask's readers finds and opens its files."""

    def __init__(self) -> None:
        self._tags: dict[str, str] = {}

    def find(self, url: Any, **options: Any) -> tuple[Any, str, list[str]]:
        fs, token, paths = get_fs_token_paths(url, **options)
        self.note(fs, paths)
        return fs, token, paths

    def note(self, fs: Any, paths: list[str]) -> None:
        self._tags = tags_of(fs, paths)

    def open(self, fs: Any, path: str, compression: str | None) -> Any:
        if tag := self._tags.get(path):
            return PinnedFile(fs, path, compression, tag)
        return OpenFile(fs, path, compression=compression)

    def call(self, reader: Any, *args: Any, **kwargs: Any) -> Any:
        names = reader.__globals__ | {"OpenFile": self.open, "get_fs_token_paths": self.find}
        return FunctionType(reader.__code__, names, None, reader.__defaults__)(*args, **kwargs)


def install_for_avro(module: Any) -> None:
    divert(module.read_avro, _read_avro)


def install_for_orc(module: Any) -> None:
    """Changes `dask.dataframe.io.orc.arrow`, in clients and in tasks."""
    divert(module.ArrowORCEngine.read_metadata.__func__, _plan_stripes)
    divert(module._read_orc_stripes, _read_stripes)


def _read_avro(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    return Opener().call(original, *args, **kwargs) if is_on() else original(*args, **kwargs)


def _plan_stripes(original: Any, engine: Any, fs: Any, *args: Any, **kwargs: Any) -> Any:
    if not (is_s3(fs) and is_on()):
        return original(engine, fs, *args, **kwargs)
    parts, *rest = original(engine, pinned := Pinned(fs, {}), *args, **kwargs)

    def pin(path: str, stripes: list[int] | None) -> tuple[str, list[int] | None]:
        if stripes is not None:
            (tagged := PinnedPath(path)).tag = pinned.tags[path]
            return tagged, stripes
        return path, stripes

    return [[pin(*each) for each in part] for part in parts], *rest


def _read_stripes(original: Any, fs: Any, path: str, *args: Any) -> Any:
    return original(Pinned(fs, {path: path.tag}) if type(path) is PinnedPath else fs, path, *args)
