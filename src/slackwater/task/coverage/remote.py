"""Lists the objects and web pages that a task asks for.

botocore, Arrow and fsspec say which object they mean. Any other request is known by its URL.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from typing import Any

from slackwater.protocol.covers import Cover, Sort, entry
from slackwater.system.imports import after_import
from slackwater.system.remote_names import is_remote, protocols_of, url_of, web_url
from slackwater.task.coverage import looks
from slackwater.task.coverage.looks import Kind
from slackwater.task.plugins.claims import set_method

_MAKING = ("PutObject", "CreateMultipartUpload", "CopyObject")
_ASKING = ("Get", "Head", "List", "Select")
_CREDENTIALS = "http://169.254.", "http://metadata.google.internal/"  # of a machine in a cloud

_is_listed = ContextVar("is_listed", default=False)  # what the present requests are for


def is_covered(url: str, cover: Cover) -> bool:
    above = (url[:at] for at, each in enumerate(f"{url}/") if each == "/")
    entries = entry(Sort.OBJECT, url), *(entry(Sort.OBJECTS, each) for each in above)
    return not cover.entries.isdisjoint(entries)


def install() -> None:
    for module, watch in _WATCHES.items():
        after_import(module, watch, needed_by=module)


@contextmanager
def _as_listed() -> Iterator[None]:
    former = _is_listed.set(True)
    try:
        yield
    finally:
        _is_listed.reset(former)


def _note_on_s3(kind: Kind, path: str) -> None:
    looks.note(kind, f"s3://{path.strip('/')}")


def _note_call(operation: str, request: Any) -> None:
    folder = (request.get("Prefix") or "").rpartition("/")[0]  # in which that may begin any name
    path = f"{request.get('Bucket')}/{request.get('Key') or folder}"
    if source := request.get("CopySource"):
        _note_on_s3(
            Kind.OBJECT, source if type(source) is str else "{Bucket}/{Key}".format(**source)
        )
    if operation in _MAKING:
        _note_on_s3(Kind.MAKES_OBJECT, path)
    elif operation.startswith(_ASKING) and "Object" in operation:
        _note_on_s3(Kind.OBJECT, path)


def _with_tag_noted(request: Any, answer: Any) -> Any:
    if looks.is_on and "ETag" in answer:
        looks.tags[f"s3://{request.get('Bucket')}/{request.get('Key')}"] = answer["ETag"]
    return answer


def _watch_boto(module: Any) -> None:
    call = module.BaseClient._make_api_call

    @wraps(call)
    def note_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
        if looks.is_on:
            _note_call(operation_name, api_params)
        with _as_listed():
            return _with_tag_noted(api_params, call(client, operation_name, api_params))

    module.BaseClient._make_api_call = note_and_call


def _watch_aioboto(module: Any) -> None:
    call = module.AioBaseClient._make_api_call

    @wraps(call)
    async def note_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
        if looks.is_on:
            _note_call(operation_name, api_params)
        with _as_listed():
            return _with_tag_noted(api_params, await call(client, operation_name, api_params))

    module.AioBaseClient._make_api_call = note_and_call


def _watch_arrow(module: Any) -> None:
    """What it opens is in `sources.objects`."""
    find = module.S3FileSystem.get_file_info

    @wraps(find)
    def note_and_find(system: Any, paths_or_selector: Any) -> Any:
        asked = paths_or_selector
        for each in asked if isinstance(asked, list | tuple) else [asked]:
            _note_on_s3(Kind.OBJECT, str(getattr(each, "base_dir", each)))
        return find(system, asked)

    set_method(module.S3FileSystem, "get_file_info", note_and_find)


def _is_unseen(system: Any) -> bool:
    """Whether only fsspec tells what it reads. A layer, such as a zip file, reads from another."""
    is_layer = hasattr(system, "fs") or hasattr(system, "fo")
    return is_remote(system) and not is_layer and {"s3", "http"}.isdisjoint(protocols_of(system))


def _note_paths(system: Any, paths: Any) -> None:
    for path in paths if isinstance(paths, list) else [paths]:
        looks.note(Kind.OBJECT, url_of(system, path if isinstance(path, str) else ""))


def _watch_files(spec: Any) -> None:
    open_file = spec.AbstractFileSystem.open

    @wraps(open_file)
    def note_and_open(system: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
        if looks.is_on and "r" in mode and _is_unseen(system):
            _note_paths(system, path)
        return open_file(system, path, mode, *args, **kwargs)

    spec.AbstractFileSystem.open = note_and_open


def _watch_calls(asyn: Any) -> None:
    sync = asyn.sync

    @wraps(sync)
    def note_and_sync(loop: Any, func: Any, *args: Any, **kwargs: Any) -> Any:
        system = getattr(func, "__self__", None) if looks.is_on and args else None
        if not (isinstance(system, asyn.AsyncFileSystem) and _is_unseen(system)):
            return sync(loop, func, *args, **kwargs)
        _note_paths(system, args[0])
        with _as_listed():
            return sync(loop, func, *args, **kwargs)

    asyn.sync = note_and_sync


def _note_request(method: Any, url: str) -> None:
    is_read = str(method).upper() in ("GET", "HEAD") and not url.startswith(_CREDENTIALS)
    if is_read and not _is_listed.get():
        looks.note(Kind.OBJECT, web_url(url))


def _watch_http(client: Any) -> None:
    send = client.HTTPConnection.putrequest

    @wraps(send)
    def note_and_send(link: Any, method: Any, url: Any, *args: Any, **kwargs: Any) -> Any:
        if looks.is_on:
            scheme = "https" if link.default_port == client.HTTPS_PORT else "http"
            host = f"[{link.host}]" if ":" in link.host else link.host
            _note_request(method, f"{scheme}://{host}:{link.port}{url}" if url[:1] == "/" else url)
        return send(link, method, url, *args, **kwargs)

    client.HTTPConnection.putrequest = note_and_send


def _watch_aiohttp(client: Any) -> None:
    send = client.ClientSession._request

    @wraps(send)
    def note_and_send(session: Any, method: Any, str_or_url: Any, *args: Any, **kwargs: Any) -> Any:
        if looks.is_on:
            _note_request(method, str(session._build_url(str_or_url)))
        return send(session, method, str_or_url, *args, **kwargs)

    client.ClientSession._request = note_and_send


_WATCHES = {
    "botocore.client": _watch_boto,
    "aiobotocore.client": _watch_aioboto,
    "pyarrow._s3fs": _watch_arrow,
    "fsspec.spec": _watch_files,
    "fsspec.asyn": _watch_calls,
    "http.client": _watch_http,
    "aiohttp.client": _watch_aiohttp,
}
