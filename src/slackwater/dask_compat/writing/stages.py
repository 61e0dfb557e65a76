"""Gathers a file's parts in a hidden folder beside it, for a commit that can be repeated."""

from __future__ import annotations

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from dask.utils import SerializableLock

from slackwater.config.limits import MIB
from slackwater.dask_compat.writing.drafts import (
    can_be_replaced,
    create_in,
    home_of,
    is_disk,
    leave,
    open_draft,
    protocols,
)
from slackwater.objects import is_s3
from slackwater.system.portable import lock_file

PIECE_BYTES = 4 * MIB
_MOST_REMOVED = 1000  # objects, by one request
_STAGE = "parts-"
_PLAN = "plan"  # where the parts are being added to the file, and how many there are
_DONE, _SPOILT = "done", "spoilt"


def can_be_staged(fs: Any, path: str) -> bool:
    if not is_disk(fs):
        return "s3" in protocols(fs)
    return can_be_replaced(path) or not os.path.exists(os.path.dirname(path))


class Stage:
    def __init__(self, fs: Any, path: str, token: str) -> None:
        self.fs, self.path, self._is_disk = fs, path, is_disk(fs)
        self._home = home_of(os.path.realpath(path) if self._is_disk else path)
        self._folder = f"{self._home}/{_STAGE}{token}"
        fs.invalidate_cache()  # other processes have written since it last looked

    def __truediv__(self, name: object) -> str:
        return f"{self._folder}/{name}"

    def begin(self) -> None:
        if self._is_disk:
            create_in(self._home, self._make_folder)

    def _make_folder(self) -> None:
        with suppress(FileExistsError):
            os.mkdir(self._folder)

    def others(self) -> list[str]:
        """The tokens of other writes to this file, which may have died."""
        try:
            names = map(os.path.basename, self.fs.ls(self._home, detail=False))
        except (FileNotFoundError, PermissionError):
            return []
        others = sorted({*names} - {os.path.basename(self._folder)})
        return [name.removeprefix(_STAGE) for name in others if name.startswith(_STAGE)]

    def size(self) -> int:
        """Of the file as it is."""
        try:
            return int(self.fs.size(self.path))
        except FileNotFoundError:
            return 0

    def has(self, name: object) -> bool:
        try:
            self.fs.info(self / name)  # `isfile` would take any error for a no
        except FileNotFoundError:
            return False
        return True

    def note(self, name: str, text: str = "") -> None:
        with self.draft(name) as draft:
            draft.write(text.encode())

    def draft(self, name: object) -> Any:
        if self._is_disk and not os.path.isdir(self._folder):
            raise self._missing()
        return open_draft(self.fs, self / name)

    def check(self, count: int) -> None:
        try:
            found = set(map(os.path.basename, self.fs.ls(self._folder, detail=False)))
        except FileNotFoundError:
            found = set()
        except PermissionError:  # a missing part then shows as it is read, before any commit
            if self._is_disk:
                raise
            return
        if not found.issuperset(map(str, range(count))):
            raise self._missing()

    def _missing(self) -> OSError:
        return OSError(
            f"{self.path} lacks rows that were written for it. Do the workers share it, and did "
            f"nothing else replace it or remove {self._folder}?"
        )

    def pieces(self, count: int) -> Iterator[bytes]:
        for number in range(count):
            with self.fs.open(self / number, "rb") as part:
                while piece := part.read(PIECE_BYTES):
                    yield piece

    def append(self, count: int) -> None:
        """Adds the parts to the file once, however often this is begun."""
        with self.locked():
            self.settle_others()
            self._settle()
            if self.has(_SPOILT):
                raise OSError(
                    f"something else changed {self.path} after a run had begun to append to it "
                    "and was stopped, so it may have some of these rows. Check it before you "
                    "append them again"
                )
            if not self.has(_DONE):
                self.check(count)
                self.note(_PLAN, f"{self.size()} {count}")
                (self._add_to_file if self._is_disk else self._add_to_object)(count)
                with suppress(Exception):  # the rows are there, as the plan shows any later run
                    self.note(_DONE)

    def _add_to_file(self, count: int) -> None:
        start = self.size()
        try:
            with open(self.path, "ab") as file:
                file.writelines(self.pieces(count))
                file.flush()
                os.fsync(file.fileno())
        except OSError:
            with suppress(OSError):
                os.truncate(self.path, start)
            raise

    def _add_to_object(self, count: int) -> None:
        """A commit may have been carried out, though its answer was lost."""
        try:
            with open_draft(self.fs, self.path, "ab") as file:
                file.writelines(self.pieces(count))
        except Exception as error:
            try:
                self.fs.invalidate_cache()
                if self._outcome() == _DONE:
                    return
            except Exception:
                error.add_note(
                    f"The store does not say whether {self.path} has these rows. It has all of "
                    "them or none. Check it before you append them again"
                )
            raise

    def settle_others(self) -> None:
        """Only the file's lock says that they are not at work."""
        for token in self.others():
            Stage(self.fs, self.path, token)._settle()

    def _settle(self) -> None:
        """Finds what came of an append that was stopped, and takes it back if it was cut short."""
        if not self.has(_PLAN) or self.has(_DONE) or self.has(_SPOILT):
            return
        if outcome := self._outcome():
            self.note(outcome)
        else:
            self.fs.rm_file(self / _PLAN)

    def _outcome(self) -> str | None:
        """None if the file is, or has now been made, as it was before the plan."""
        start, count = map(int, self.fs.cat_file(self / _PLAN).split())
        at, size = start, self.size()
        for piece in self.pieces(count):
            stop = min(at + len(piece), size)
            found = self.fs.cat_file(self.path, start=at, end=stop) if at < stop else b""
            if found == piece:
                at = stop
            elif size <= start or (self._is_disk and piece.startswith(found)):
                if size > start:
                    os.truncate(self.path, start)
                return None
            else:
                return _SPOILT
        return _DONE

    def clear(self, count: int = 0) -> None:
        """`count` parts are removed by name, if objects may not be listed."""
        if self._is_disk and not os.path.isdir(self._folder):
            return leave(self._home)
        with self.locked():
            if self._is_disk:
                with suppress(OSError):
                    self._settle()
                # In one step, so that parts that are still being written can't keep it there.
                with suppress(FileNotFoundError):
                    os.rename(self._folder, gone := f"{self._folder}-cleared")
                    shutil.rmtree(gone, ignore_errors=True)
            else:
                try:
                    paths = self.fs.find(self._folder)
                except PermissionError:
                    paths = [self / number for number in range(count)]
                with suppress(FileNotFoundError, PermissionError):
                    _remove_objects(self.fs, paths)

    @contextmanager
    def locked(self) -> Iterator[None]:
        """Keeps other commits to the file away. An object's lock is the cluster's."""
        if not self._is_disk:
            with SerializableLock(self._home):
                yield
            return
        path = f"{self._home}/lock"
        while True:
            with create_in(self._home, lambda: open(path, "ab")) as lock:
                lock_file(lock)
                if not _is_at(lock, path):  # its last holder removed it
                    continue
                try:
                    yield
                finally:
                    os.unlink(path)
                    lock.close()
                    leave(self._home)
                return


def _is_at(file: Any, path: str) -> bool:
    try:
        return os.path.samestat(os.fstat(file.fileno()), os.stat(path))
    except FileNotFoundError:
        return False


def _remove_objects(fs: Any, paths: list[str]) -> None:
    """Not with `rm`, which takes a name with brackets for a pattern."""
    if not is_s3(fs):
        for path in paths:
            fs.rm_file(path)
        return
    for at in range(0, len(paths), _MOST_REMOVED):
        keys = [{"Key": fs.split_path(path)[1]} for path in paths[at : at + _MOST_REMOVED]]
        bucket = fs.split_path(paths[at])[0]
        fs.call_s3("delete_objects", Bucket=bucket, Delete={"Objects": keys, "Quiet": True})
    fs.invalidate_cache()


def clear(fs: Any, paths: list[str], token: str, count: int = 0) -> None:
    for path in paths:
        Stage(fs, path, token).clear(count)
