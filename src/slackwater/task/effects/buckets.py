"""Shows `Effects` what is read, written and removed on S3, through botocore or Arrow.

A replay's uploads are left out. A second run is stopped before any other change to an older object.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Callable
from functools import partial, wraps
from typing import TYPE_CHECKING, Any

from slackwater.protocol.changes import OBJECTS
from slackwater.serialization import exception_chain
from slackwater.system import sources, writes
from slackwater.system.imports import after_import
from slackwater.task.effects import sockets
from slackwater.task.plugins import claims

if TYPE_CHECKING:
    from slackwater.task.effects.tracking import Effects

_MAKING = ("PutObject", "CopyObject", "CompleteMultipartUpload")
_IN_PARTS = ("CreateMultipartUpload", "UploadPart", "UploadPartCopy", "AbortMultipartUpload")
REMOVALS = ("DeleteObject", "DeleteObjects")
_UPLOADING = (*_MAKING, *_IN_PARTS)
_SUCCESS = {"ResponseMetadata": {"HTTPStatusCode": 200}}
_LEFT_OUT_OF_ARROW: dict[str, Callable[[], object]] = {  # with what each returns instead
    "open_output_stream": lambda: sys.modules["pyarrow"].MockOutputStream(),
    "copy_file": lambda: None,
}

Use = Callable[[Any, str], None]  # given one of Arrow's S3 file systems, and a path in it


def is_out_of_reach(error: BaseException) -> bool:
    """Whether it comes of a connection that could not be made, or of a request to which botocore
    got no answer, and the task has sent nothing to any other port."""
    if (page := writes.page) is None or page.dialled < 0:  # it may have taken a feed's records
        return False
    if page.dialled and any(map(sockets.is_from_dialler, exception_chain(error))):
        return page.sent_to in (0, page.dialled)
    if (errors := sys.modules.get("botocore.exceptions")) is None:
        return False
    from urllib.parse import urlsplit

    kinds = errors.ConnectionError, errors.HTTPClientError
    failed = [each for each in exception_chain(error) if isinstance(each, kinds)]
    urls = (urlsplit(str(each.kwargs.get("endpoint_url", ""))) for each in failed)
    ports = {0, *(each.port or (80 if each.scheme == "http" else 443) for each in urls)}
    return bool(failed) and page.sent_to in ports


class Buckets:
    def __init__(self, effects: Effects) -> None:
        self._effects = effects
        after_import("botocore.client", self._watch_boto, needed_by="botocore.client")
        after_import("aiobotocore.client", self._watch_aioboto, needed_by="aiobotocore.client")
        after_import("pyarrow._s3fs", self._watch_arrow, needed_by="pyarrow._s3fs")
        after_import("pyarrow.fs", self._watch_copies, needed_by="pyarrow.fs")
        after_import("pyarrow.dataset", self._watch_datasets, needed_by="pyarrow.dataset")

    def _watch_boto(self, module: Any) -> None:
        call = module.BaseClient._make_api_call

        @wraps(call)
        def check_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
            if self._effects.replays and operation_name in _UPLOADING:
                return _as_if_uploaded(api_params)
            server = _server(client.meta.endpoint_url)
            if not self._announce(client, operation_name, api_params):
                return dict(_SUCCESS)
            for named in self._at_risk(server, operation_name, api_params):
                try:
                    self._check(named, call(client, "HeadObject", named))
                except client.exceptions.ClientError as error:
                    self._check(named, error.response)
            with self._effects.guarding(operation_name in (*_UPLOADING, *REMOVALS)):
                answer = call(client, operation_name, _signed(operation_name, api_params))
            return self._note(server, operation_name, api_params, answer)

        module.BaseClient._make_api_call = check_and_call

    def _watch_aioboto(self, module: Any) -> None:
        call = module.AioBaseClient._make_api_call

        @wraps(call)
        async def check_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
            if self._effects.replays and operation_name in _UPLOADING:
                return _as_if_uploaded(api_params)
            server = _server(client.meta.endpoint_url)
            if not self._announce(client, operation_name, api_params):
                return dict(_SUCCESS)
            for named in self._at_risk(server, operation_name, api_params):
                try:
                    head = await call(client, "HeadObject", named)
                except client.exceptions.ClientError as error:
                    head = error.response
                self._check(named, head)
            with self._effects.guarding(operation_name in (*_UPLOADING, *REMOVALS)):
                answer = await call(client, operation_name, _signed(operation_name, api_params))
            return self._note(server, operation_name, api_params, answer)

        module.AioBaseClient._make_api_call = check_and_call

    def _announce(self, client: Any, operation: str, request: Any) -> bool:
        """Returns whether the request is to be sent."""
        for path in objects_changed_by(operation, request):
            self._will_change(path, is_removal=operation in REMOVALS)
        return True

    def _will_change(self, path: str, is_folder: bool = False, is_removal: bool = False) -> None:
        name = path.rstrip("/") + "/" if is_folder else path
        claims.will_change(name, clears=is_removal)
        writes.note_changed(OBJECTS)
        writes.note_changed(name.rstrip("/"))
        if is_folder or not name.endswith("/"):  # as a folder's marker does
            writes.note_changed(writes.ADDED + name)
        if is_removal:
            writes.note_changed(writes.CLEARED + name)

    def _at_risk(self, server: str, operation: str, request: Any) -> list[dict[str, Any]]:
        if not self._effects.is_fenced:
            return []
        changed = _changed_by(operation, request)
        return [each for each in changed if (server, _path(each)) not in self._effects.made]

    def _check(self, named: dict[str, Any], head: Any) -> None:
        is_absent = head["ResponseMetadata"]["HTTPStatusCode"] == 404
        is_folder = _path(named).endswith("/") and head.get("ContentLength") == 0
        if not (is_absent or is_folder):
            writes.overreach()

    def _note(self, server: str, operation: str, request: Any, answer: Any) -> Any:
        if "CopySource" in request:
            self._note_read(server, _source(request["CopySource"]))
        if operation in _MAKING:
            self._note_made(server, _path(request), answer.get("ETag", ""))
        elif operation in REMOVALS:
            for path in objects_changed_by(operation, request):
                self._note_removed(server, path)
        elif operation == "GetObject":
            metadata = {name.lower(): text for name, text in answer.get("Metadata", {}).items()}
            self._note_read(server, _path(request), metadata.get(sources.IN_METADATA, ""))
        return answer

    def _note_made(self, server: str, path: str, version: str = "") -> None:
        self._effects.note_objects((server, path) not in self._effects.made)
        self._effects.made.add((server, path))

    def _note_removed(self, server: str, path: str) -> None:
        """One that it made itself was only scratch."""
        self._effects.note_objects(-((server, path) in self._effects.made))
        self._effects.made.discard((server, path))

    def _note_read(self, server: str, path: str, signature: str = "") -> None:
        if (server, path) not in self._effects.made and not sources.objects.get(path):
            sources.objects[path] = signature

    def _watch_arrow(self, module: Any) -> None:
        def watch(kind: type, name: str, roles: dict[str, tuple[Use, ...]]) -> None:
            """`roles` has the names of its first arguments, which are paths."""
            method = getattr(kind, name)

            @wraps(method)
            def check_and_call(system: Any, *args: Any, **kwargs: Any) -> Any:
                if name in _LEFT_OUT_OF_ARROW and self._skips(system):
                    return _LEFT_OUT_OF_ARROW[name]()
                paths = kwargs | dict(zip(roles, args, strict=False))
                for each in filter(paths.__contains__, roles):
                    _use(system, paths[each], *roles[each])
                return method(system, *args, **kwargs)

            claims.set_method(kind, name, check_and_call)

        def watch_reading(kind: type, name: str) -> None:
            method = getattr(kind, name)

            @wraps(method)
            def call_and_note(system: Any, path: Any, *args: Any, **kwargs: Any) -> Any:
                file = method(system, path, *args, **kwargs)  # an absent object is no source
                _use(system, path, self._arrow_reads)
                return file

            claims.set_method(kind, name, call_and_note)

        reads, removes, makes = self._arrow_reads, self._arrow_removes, self._arrow_writes
        for kind in (module.S3FileSystem, sys.modules["pyarrow._fs"].SubTreeFileSystem):
            for name in ("open_input_file", "open_input_stream"):
                watch_reading(kind, name)
            watch(kind, "delete_file", {"path": (removes,)})
            for name in ("delete_dir", "delete_dir_contents"):
                watch(kind, name, {"path": (partial(removes, is_folder=True),)})
            watch(kind, "open_output_stream", {"path": (makes,)})
            watch(kind, "copy_file", {"src": (reads,), "dest": (makes,)})
            watch(kind, "move", {"src": (reads, removes), "dest": (makes,)})

    def _watch_copies(self, module: Any) -> None:
        copy_file, copy_folder = module._copy_files, module._copy_files_selector

        def check_file(source: Any, path: str, target: Any, to: str, *rest: Any) -> None:
            if not self._skips(target):
                _use(source, path, self._arrow_reads)
                _use(target, to, self._arrow_writes)
                copy_file(source, path, target, to, *rest)

        def check_folder(source: Any, selector: Any, target: Any, to: str, *rest: Any) -> None:
            if not self._skips(target):
                _use(target, to, partial(self._arrow_writes, is_folder=True))  # as for a dataset
                copy_folder(source, selector, target, to, *rest)

        module._copy_files, module._copy_files_selector = check_file, check_folder

    def _watch_datasets(self, module: Any) -> None:
        """Which objects such a write replaces is decided in C++, so all in its folder count."""
        write = module._filesystemdataset_write

        @wraps(write)
        def check_and_write(data: Any, folder: Any, names: Any, system: Any, *rest: Any) -> None:
            if not self._skips(system):
                _use(system, folder, partial(self._arrow_writes, is_folder=True))
                write(data, folder, names, system, *rest)

        def note_scan(source: Any) -> None:
            if isinstance(source, module.UnionDataset):
                for child in source.children:
                    note_scan(child)
            # Its own `filesystem` crashes if it has none, and `get_fragments` refuses a filter.
            is_dataset = isinstance(source, module.FileSystemDataset)
            for each in source._get_fragments(None) if is_dataset else [source]:
                if not isinstance(each, module.FileFragment) or not _on_s3(each.filesystem):
                    break  # a local path may not be UTF-8, which `path` demands
                _use(each.filesystem, each.path, self._arrow_reads)

        def watched(begin: Callable[..., Any], at: int) -> Callable[..., Any]:
            @wraps(begin)
            def note_and_begin(*args: Any, **kwargs: Any) -> Any:
                note_scan(args[at] if args[at:] else kwargs.get("dataset", kwargs.get("fragment")))
                return begin(*args, **kwargs)

            return note_and_begin

        module._filesystemdataset_write = check_and_write
        for name in ("from_dataset", "from_fragment"):
            begin = watched(getattr(module.Scanner, name), 0)
            claims.set_method(module.Scanner, name, staticmethod(begin))
        claims.set_method(module.FileFragment, "open", watched(module.FileFragment.open, 0))
        scan = sys.modules["pyarrow._dataset"].ScanNodeOptions  # for sorts and joins
        scan.__init__ = watched(scan.__init__, 1)

    def _arrow_reads(self, system: Any, path: str) -> None:
        self._note_read(_arrow_server(system), path)

    def _skips(self, system: Any) -> bool:
        return self._effects.replays and _on_s3(system)

    def _arrow_removes(self, system: Any, path: str, is_folder: bool = False) -> None:
        self._check_with_arrow(system, path)
        self._will_change(path, is_folder, is_removal=True)
        self._note_removed(_arrow_server(system), path)

    def _arrow_writes(self, system: Any, path: str, is_folder: bool = False) -> None:
        self._check_with_arrow(system, path)
        self._will_change(path, is_folder)
        self._note_made(_arrow_server(system), path)

    def _check_with_arrow(self, system: Any, path: str) -> None:
        if not self._effects.is_fenced:
            return
        from pyarrow.fs import FileSelector

        found = [system.get_file_info(path)]
        if not found[0].is_file:
            found = system.get_file_info(FileSelector(path, allow_not_found=True, recursive=True))
        for each in found:
            if each.is_file and (_arrow_server(system), each.path) not in self._effects.made:
                writes.overreach()


def _server(endpoint: str | None) -> str:
    """A bucket's name means the same at all of AWS's endpoints."""
    host = (endpoint or "").rpartition("://")[2].rstrip("/").lower()
    return "" if host.endswith(".amazonaws.com") else host


def _arrow_server(system: Any) -> str:
    """Arrow shows its options only to pickle. Without that one, it goes by these variables."""
    given = system.__reduce__()[1][0]["endpoint_override"]
    return _server(given or os.getenv("AWS_ENDPOINT_URL_S3") or os.getenv("AWS_ENDPOINT_URL"))


def _as_if_uploaded(request: Any) -> dict[str, Any]:
    """What a task does next may hang on whether a conditional write succeeds."""
    if "IfNoneMatch" in request or "IfMatch" in request:
        writes.overreach()
    tag = {"ETag": '""'}
    copies = {"CopyObjectResult": tag, "CopyPartResult": tag}
    return {**tag, **copies, "UploadId": "replay", **_SUCCESS}


def _on_s3(system: Any) -> bool:
    while system is not None and system.type_name == "subtree":
        system = system.base_fs
    return system is not None and system.type_name == "s3"


def _use(system: Any, path: Any, *uses: Use) -> None:
    """Does nothing unless this file system of Arrow's leads to S3."""
    if _on_s3(system):
        while system.type_name == "subtree":
            system, path = system.base_fs, f"{system.base_path}{path}"
        for use in uses:
            use(system, str(path))


def _source(copied: Any) -> str:
    """botocore takes a copy's source as a path, or in parts."""
    return copied.lstrip("/") if isinstance(copied, str) else _path(copied)


def _changed_by(operation: str, request: Any) -> list[dict[str, Any]]:
    objects = [request] if operation in (*_MAKING, "DeleteObject") else []
    if operation == "DeleteObjects":
        objects = request.get("Delete", {}).get("Objects", [])
    return [{"Bucket": request.get("Bucket"), "Key": each.get("Key")} for each in objects]


def objects_changed_by(operation: str, request: Any) -> list[str]:
    return list(map(_path, _changed_by(operation, request)))


def _signed(operation: str, request: Any) -> Any:
    if sources.is_signing and operation in ("PutObject", "CreateMultipartUpload"):
        return request | {
            "Metadata": {**request.get("Metadata", {}), sources.IN_METADATA: str(sources.key)}
        }
    return dict(request)  # botocore quotes a copy's source in place


def _path(request: Any) -> str:
    return f"{request.get('Bucket')}/{request.get('Key')}"
