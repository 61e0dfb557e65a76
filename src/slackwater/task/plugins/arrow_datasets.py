"""Has a teardown's claims cover `write_dataset`, which opens S3's objects in C++."""

from __future__ import annotations

import functools
import importlib
from typing import Any

from slackwater.task.plugins import claims


def claim_datasets(module: Any) -> None:
    """Changes `pyarrow.dataset`. In a teardown, its writer reaches S3 by way of Python."""
    write, arrow = module._filesystemdataset_write, importlib.import_module("pyarrow.fs")
    arrow.FileSystemHandler.register(_Claiming)

    @functools.wraps(write)
    def claim_and_write(data: Any, folder: Any, template: Any, system: Any, *rest: Any) -> Any:
        if claims.is_claiming() and (root := _root(system)):
            system = arrow.PyFileSystem(_Claiming(system, root))
        return write(data, folder, template, system, *rest)

    module._filesystemdataset_write = claim_and_write


def _root(system: Any) -> str:
    """What makes its paths URLs, or "" if they are not in S3."""
    if system.type_name == "subtree":
        return (root := _root(system.base_fs)) and root + str(system.base_path)
    return "s3://" if system.type_name == "s3" else ""


class _Claiming:
    """The calls that the writer makes of a file system's handler."""

    def __init__(self, system: Any, root: str) -> None:
        self._system, self._root = system, root

    def __getattr__(self, name: str) -> Any:
        return getattr(self._system, name)

    def get_type_name(self) -> str:
        return "claiming"

    def get_file_info_selector(self, selector: Any) -> Any:
        return self._system.get_file_info(selector)

    def create_dir(self, path: str, recursive: bool) -> None:
        self._system.create_dir(path, recursive=recursive)

    def delete_dir_contents(self, path: str, missing_dir_ok: bool = False) -> None:
        claims.claim(self._root + path)
        self._system.delete_dir_contents(path, missing_dir_ok=missing_dir_ok)

    def open_output_stream(self, path: str, metadata: Any) -> Any:
        claims.claim(self._root + path)
        return self._system.open_output_stream(path, compression=None, metadata=metadata)
