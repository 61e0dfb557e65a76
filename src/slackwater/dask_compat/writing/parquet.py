"""Keeps a Parquet writer that starts again from adding its rows under other names.

A `name_function` may be random, so it is called as the graph is built. With `partition_on` the
folders come from the rows, so a lost run's files are taken back. For that each task leaves a note
that it has begun, which stays until the whole write has ended. Where files carry no signature, as
off a disk, a task fails if its folders are not those of its first run.
"""

from __future__ import annotations

import os
import shutil
from contextlib import suppress
from typing import Any

from dask.task_spec import Task

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.expansion.folded import mapped
from slackwater.dask_compat.marks import Marked
from slackwater.dask_compat.writing import intents
from slackwater.dask_compat.writing.drafts import beneath, home_of, is_signed_disk
from slackwater.system import sources


def install(module: Any) -> None:
    divert(module.ToParquetData._task, _task)
    divert(module.ToParquetBarrier._layer, _layer)


def _folder(expr: Any) -> str:
    """Empty unless the write needs notes, and its disk can have them."""
    if not (expr.partition_on and is_on()):
        return ""
    fs, path = beneath(expr.fs, expr.path)
    return os.path.abspath(fs._strip_protocol(path)) if is_signed_disk(fs, path) else ""


def _task(original: Any, expr: Any, name: Any, index: Any) -> Any:
    """`index` may be that of a folded layer."""
    task = original(expr, name, index)
    if not is_on():
        return task
    if naming := expr.name_function:
        block = mapped(lambda at: (FileNumber(at, naming(at + expr.offset)),), index)
        is_marked = isinstance(naming, Marked)
        task.func.name_function = Marked(naming.mark, file_name) if is_marked else file_name
    else:
        block = mapped(lambda at: (at,), index)
    if "_target" not in vars(expr):  # once, and not for each partition
        vars(expr)["_target"] = _folder(expr), _replaces_files(expr)
    folder, task.func.replaces_files = expr._target
    frame = task.args[0]
    if not expr.partition_on:
        return Task(name, task.func, frame, block)
    if folder:
        checked = Task(None, begin, frame, folder, _notes(expr, folder))
    else:
        checked = Task(None, check_folders, frame, tuple(expr.partition_on))
    return Task(name, task.func, checked, block)


class FileNumber(int):
    """A partition's number, which brings Dask's writer its file's name. Tasks store these."""

    name: str

    def __new__(cls, number: int, name: str = "") -> FileNumber:
        (made := super().__new__(cls, number)).name = name
        return made

    def __add__(self, offset: int) -> FileNumber:
        return FileNumber(int(self) + offset, self.name)


def file_name(number: FileNumber) -> str:
    return number.name


def _replaces_files(expr: Any) -> bool | None:
    """None if each task must look. Persisted rows may be from files that have just been removed."""
    from dask.dataframe.dask_expr.io import FromGraph

    if any(isinstance(each, FromGraph) for each in expr.walk()):
        return True
    fs, path = beneath(expr.fs, expr.path)
    with suppress(OSError):
        return None if fs.exists(path) else False
    return None


def _layer(original: Any, expr: Any) -> Any:
    layer = original(expr)
    if not (folder := _folder(expr)):
        return layer
    notes = os.fsencode(_notes(expr.frame, folder))
    return {key: (end, task, notes) for key, task in layer.items()}


def _notes(writers: Any, folder: str) -> str:
    """Each write has its own, as another to the same folder may end first."""
    from dask.dataframe.dask_expr._expr import Fused

    while isinstance(writers, Fused):
        writers = writers.exprs[0]
    return home_of(os.path.join(folder, writers._name))


def begin(frame: Any, folder: str, notes: str) -> Any:
    if sources.key and not sources.has_committed() and _may_have_begun(notes):
        with sources.signing():
            sources.before_commit()
        for parent, _, names in os.walk(folder):
            for path in filter(sources.is_own, (os.path.join(parent, name) for name in names)):
                with suppress(FileNotFoundError):
                    os.unlink(path)
    return frame


def check_folders(frame: Any, columns: tuple[str, ...]) -> Any:
    from pandas.util import hash_pandas_object

    folders = hash_pandas_object(frame[list(columns)].drop_duplicates(), index=False)
    if not intents.is_as_before("partition_on", int(folders.to_numpy().sum())):
        raise RuntimeError(
            f"this task was lost as it wrote, and its rows now have other values of {columns}, "
            "so they would be in the dataset twice. Remove this write's files. To avoid that, "
            "partition on columns that are the same in every run"
        )
    return frame


def _may_have_begun(notes: str) -> bool:
    try:
        os.makedirs(os.path.join(notes, str(sources.key)))
    except OSError:  # the note is there, or can't be left
        return True
    return False


def end(result: Any, notes: bytes) -> Any:
    """The path is in bytes, since text could be taken for a key."""
    shutil.rmtree(os.fsdecode(notes), ignore_errors=True)
    return result
