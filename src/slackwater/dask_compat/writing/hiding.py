"""Keeps what a killed writer left from those of Dask's readers that search subfolders.

Those that list a bucket through `find_files` skip it there.
"""

from __future__ import annotations

from types import FunctionType, SimpleNamespace
from typing import Any

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.writing.drafts import is_in_a_home


def install_for_disks(module: Any) -> None:
    """Patterns and folders are both searched with `find`."""
    kind, original = module.LocalFileSystem, module.LocalFileSystem.find

    def find(*args: Any, **kwargs: Any) -> Any:
        found = original(*args, **kwargs)
        if not is_on():
            return found
        shown = [path for path in found if not is_in_a_home(path)]
        return {path: found[path] for path in shown} if isinstance(found, dict) else shown

    kind.find = find


def install_for_text(module: Any) -> None:
    """Changes a module of Dask's that finds whole files with `open_files`."""
    original = module.open_files

    def open_files(*args: Any, **kwargs: Any) -> Any:
        files = original(*args, **kwargs)
        if is_on():
            files[:] = [each for each in files if not is_in_a_home(each.path)]
        return files

    module.open_files = open_files


def install_for_parquet(module: Any) -> None:
    divert(module.ReadParquetPyarrowFS._dataset_info.func, _dataset_info)


def _dataset_info(original: Any, read: Any) -> Any:
    """With `filesystem="arrow"`, Dask takes every file beneath the folder."""
    if not (is_on() and getattr(read.fs, "type_name", "") == "local"):
        return original(read)
    from pyarrow.fs import FileSelector

    def paths(folder: str, **options: Any) -> list[str]:
        found = read.fs.get_file_info(FileSelector(folder, **options))
        return [each.path for each in found if not is_in_a_home(each.path)]

    names = original.__globals__ | {"pa_fs": SimpleNamespace(FileSelector=paths)}
    return FunctionType(original.__code__, names)(read)
