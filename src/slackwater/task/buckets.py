"""Shows `Effects` what is read, written and removed on S3, through botocore or Arrow.

An object's stamp comes from its ETag, or for Arrow, which hides that, from its time and size.
"""

from __future__ import annotations

from contextlib import suppress
from functools import wraps
from typing import TYPE_CHECKING, Any

from slackwater.system import sources
from slackwater.system.imports import after_import
from slackwater.task import claims

if TYPE_CHECKING:
    from slackwater.task.effects import Effects

_MAKING = ("PutObject", "CopyObject", "CompleteMultipartUpload")


class Buckets:
    def __init__(self, effects: Effects) -> None:
        self._effects = effects
        self.unstamped: dict[str, Any] = {}  # what Arrow has written, with its file system
        after_import("botocore.client", self._watch_boto, needed_by="botocore.client")
        after_import("aiobotocore.client", self._watch_aioboto, needed_by="aiobotocore.client")
        after_import("pyarrow._s3fs", self._watch_arrow, needed_by="pyarrow._s3fs")
        after_import("pyarrow.dataset", self._watch_datasets, needed_by="pyarrow.dataset")

    def _watch_boto(self, module: Any) -> None:
        call = module.BaseClient._make_api_call

        @wraps(call)
        def check_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
            for named in self._at_risk(operation_name, api_params):
                try:
                    self._check(named, call(client, "HeadObject", named))
                except client.exceptions.ClientError as error:
                    self._check(named, error.response)
            answer = call(client, operation_name, _signed(operation_name, api_params))
            return self._note(operation_name, api_params, answer)

        module.BaseClient._make_api_call = check_and_call

    def _watch_aioboto(self, module: Any) -> None:
        call = module.AioBaseClient._make_api_call

        @wraps(call)
        async def check_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
            for named in self._at_risk(operation_name, api_params):
                try:
                    head = await call(client, "HeadObject", named)
                except client.exceptions.ClientError as error:
                    head = error.response
                self._check(named, head)
            answer = await call(client, operation_name, _signed(operation_name, api_params))
            return self._note(operation_name, api_params, answer)

        module.AioBaseClient._make_api_call = check_and_call

    def _at_risk(self, operation: str, request: Any) -> list[dict[str, Any]]:
        if not self._effects.is_fenced or (operation in _MAKING and self._effects.may_overwrite):
            return []
        objects = [request] if operation in (*_MAKING, "DeleteObject") else []
        if operation == "DeleteObjects":
            objects = request["Delete"]["Objects"]
        named = [{"Bucket": request.get("Bucket"), "Key": each.get("Key")} for each in objects]
        return [each for each in named if _path(each) not in self._effects.made]

    def _check(self, named: dict[str, Any], head: Any) -> None:
        is_absent = head["ResponseMetadata"]["HTTPStatusCode"] == 404
        is_folder = _path(named).endswith("/") and head.get("ContentLength") == 0
        if not (is_absent or is_folder):
            self._effects.require_left(_path(named), f"{_path(named)} {head.get('ETag')}")

    def _note(self, operation: str, request: Any, answer: Any) -> Any:
        if operation in _MAKING:
            self._effects.made.add(path := _path(request))
            tag = answer.get("CopyObjectResult", answer).get("ETag", "")
            self._effects.leave(f"{path} {tag}", is_whole=path not in sources.objects)
        elif operation == "GetObject":
            metadata = {name.lower(): text for name, text in answer.get("Metadata", {}).items()}
            self._note_read(_path(request), metadata.get(sources.IN_METADATA, ""))
        return answer

    def _note_read(self, path: str, signature: str = "") -> None:
        if path not in self._effects.made and not sources.objects.get(path):
            sources.objects[path] = signature

    def _watch_arrow(self, module: Any) -> None:
        def watch(name: str, removed: str = "", written: str = "") -> None:
            """The paths are its first arguments, and have those names."""
            method = getattr(module.S3FileSystem, name)

            @wraps(method)
            def check_and_call(system: Any, *args: Any, **kwargs: Any) -> Any:
                names = ("src", "dest") if written == "dest" else ("path",)
                paths = kwargs | dict(zip(names, args, strict=False))
                for each in paths.keys() & {removed, written}:
                    self._check_with_arrow(system, str(paths[each]))
                if written in paths:
                    self._note_arrows(system, str(paths[written]))
                self._effects.note()
                return method(system, *args, **kwargs)

            claims.set_method(module.S3FileSystem, name, check_and_call)

        def watch_reading(name: str) -> None:
            method = getattr(module.S3FileSystem, name)

            @wraps(method)
            def call_and_note(system: Any, path: Any, *args: Any, **kwargs: Any) -> Any:
                file = method(system, path, *args, **kwargs)
                self._note_read(str(path))
                return file

            claims.set_method(module.S3FileSystem, name, call_and_note)

        for name in ("open_input_file", "open_input_stream"):
            watch_reading(name)
        for name in ("delete_file", "delete_dir", "delete_dir_contents"):
            watch(name, removed="path")
        watch("open_output_stream", written="path")
        watch("copy_file", written="dest")
        watch("move", removed="src", written="dest")

    def _watch_datasets(self, module: Any) -> None:
        """Which objects such a write replaces is decided in C++, so all in its folder count."""
        write = module._filesystemdataset_write

        @wraps(write)
        def check_and_write(data: Any, folder: Any, names: Any, system: Any, *rest: Any) -> None:
            if system.type_name == "s3":
                self._check_with_arrow(system, folder)
                self._effects.note()
            write(data, folder, names, system, *rest)

        module._filesystemdataset_write = check_and_write

    def _note_arrows(self, system: Any, path: str) -> None:
        self._effects.made.add(path)
        self.unstamped[path] = system

    def _check_with_arrow(self, system: Any, path: str) -> None:
        if not self._effects.is_fenced:
            return
        from pyarrow.fs import FileSelector

        found = [system.get_file_info(path)]
        if not found[0].is_file:
            found = system.get_file_info(FileSelector(path, allow_not_found=True, recursive=True))
        for each in found:
            if each.is_file and each.path not in self._effects.made:
                self._effects.require_left(each.path, _version(each))

    def stamp_arrows(self) -> None:
        for path, system in self.unstamped.items():
            with suppress(OSError):  # a second run then takes it for another's
                version = _version(system.get_file_info(path))
                self._effects.leave(version, is_whole=path not in sources.objects)


def _signed(operation: str, request: Any) -> Any:
    if sources.is_signing and operation in ("PutObject", "CreateMultipartUpload"):
        return request | {
            "Metadata": {**request.get("Metadata", {}), sources.IN_METADATA: str(sources.key)}
        }
    return request


def _path(request: Any) -> str:
    return f"{request.get('Bucket')}/{request.get('Key')}"


def _version(found: Any) -> str:
    """In whole seconds, since only listings give a finer time."""
    return f"{found.path} {(found.mtime_ns or 0) // 10**9} {found.size}"
