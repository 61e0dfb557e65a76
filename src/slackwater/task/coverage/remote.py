"""Lists the objects and web pages that a task asks for.

botocore, Arrow and fsspec say which object they mean. Any other request is known by its URL.
"""

from __future__ import annotations

import re
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import wraps
from math import inf
from typing import Any

from slackwater.protocol.covers import Cover, Sort, entry, url_digest
from slackwater.system.imports import after_import
from slackwater.system.remote_names import is_remote, protocols_of, url_of, web_url, written_at
from slackwater.system.versions import digest_of
from slackwater.task.coverage import looks
from slackwater.task.coverage.looks import Kind
from slackwater.task.plugins.claims import set_method

_MAKING = ("PutObject", "CreateMultipartUpload", "CopyObject")
_ASKING = ("Get", "Head", "List", "Select")
_ABSENT = ("404", "NoSuchKey")
_CREDENTIALS = "http://169.254.", "http://metadata.google.internal/"  # of a machine in a cloud

_is_listed = ContextVar("is_listed", default=False)  # what the present requests are for


def is_covered(url: str, cover: Cover) -> bool:
    return entry(Sort.OBJECT, url) in cover.entries or is_below(url, cover)


def is_below(url: str, cover: Cover) -> bool:
    """Whether it is in a folder that is covered whole."""
    return not cover.entries.isdisjoint(_folders_of(url))


def has_come_since(url: str, written: float, cover: Cover) -> bool:
    """For an object that a task has found. Once that is gone, its name would be the same."""
    if entry(Sort.OBJECT, url, digest_of(None)) in cover.entries:
        return True
    listings = list(filter(None, map(cover.listings.get, _folders_of(url))))
    digest = url_digest(url)
    return bool(listings) and not any(digest in e.urls or written <= e.until for e in listings)


def ask_again(cover: Cover) -> None:
    """Finds the objects at each place in a covered folder that the task has asked another store
    for. Comes after the task."""
    for url, (system, path) in looks.unanswered.items():
        if is_below(url, cover):
            try:
                system.invalidate_cache()
                found = system.find(path, detail=True)
            except Exception:
                found = {f"{path}/?": {}}  # which no listing has
            looks.objects |= {url_of(system, at): written_at(it) for at, it in found.items()}


def _folders_of(url: str) -> Iterator[int]:
    return (entry(Sort.OBJECTS, url[:at]) for at, each in enumerate(f"{url}/") if each == "/")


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


def _note_found(path: str, written: Any) -> None:
    url, seconds = f"s3://{path.strip('/')}", written.timestamp() // 1 if written else inf
    looks.objects[url] = max(seconds, looks.objects.get(url, 0.0))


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


@contextmanager
def _calling(operation: str, request: Any) -> Iterator[dict[str, Any]]:
    """Notes the version of its object, from the answer that is put in what it gives."""
    _note_call(operation, request)
    url, answer = f"s3://{request.get('Bucket')}/{request.get('Key')}", dict[str, Any]()
    try:
        with _as_listed():
            yield answer
    except Exception as error:
        if (getattr(error, "response", None) or {}).get("Error", {}).get("Code") in _ABSENT:
            looks.tags.setdefault(url, None)
        raise
    if "ETag" in answer:
        looks.tags[url] = answer["ETag"]
    if "LastModified" in answer:
        _note_found(url.removeprefix("s3://"), answer["LastModified"])
    for each in (*answer.get("Contents", ()), *answer.get("CommonPrefixes", ())):
        key = each.get("Key") or each.get("Prefix")
        _note_found(f"{request.get('Bucket')}/{key}", each.get("LastModified"))


def _watch_boto(module: Any) -> None:
    call = module.BaseClient._make_api_call

    @wraps(call)
    def note_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
        if not looks.is_on:
            return call(client, operation_name, api_params)
        with _calling(operation_name, api_params) as noted:
            noted |= (answer := call(client, operation_name, api_params))
        return answer

    module.BaseClient._make_api_call = note_and_call


def _watch_aioboto(module: Any) -> None:
    call = module.AioBaseClient._make_api_call

    @wraps(call)
    async def note_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
        if not looks.is_on:
            return await call(client, operation_name, api_params)
        with _calling(operation_name, api_params) as noted:
            noted |= (answer := await call(client, operation_name, api_params))
        return answer

    module.AioBaseClient._make_api_call = note_and_call


def _watch_arrow(module: Any) -> None:
    """What it opens is in `sources.objects`."""
    find = module.S3FileSystem.get_file_info

    @wraps(find)
    def note_and_find(system: Any, paths_or_selector: Any) -> Any:
        asked = paths_or_selector
        for each in asked if isinstance(asked, list | tuple) else [asked]:
            _note_on_s3(Kind.OBJECT, str(getattr(each, "base_dir", each)))
        found = find(system, asked)
        for each in (found if isinstance(found, list) else [found]) if looks.is_on else ():
            if each.type.name != "NotFound":
                _note_found(each.path, each.mtime)
        return found

    set_method(module.S3FileSystem, "get_file_info", note_and_find)


def _is_unseen(system: Any) -> bool:
    """Whether only fsspec tells what it reads. A layer, such as a zip file, reads from another."""
    is_layer = hasattr(system, "fs") or hasattr(system, "fo")
    return is_remote(system) and not is_layer and {"s3", "http"}.isdisjoint(protocols_of(system))


def _note_paths(system: Any, paths: Any) -> None:
    for path in paths if isinstance(paths, list) else [paths]:
        looks.note(
            Kind.OBJECT, url := url_of(system, text := path if isinstance(path, str) else "")
        )
        if (fixed := re.split(r"[*?[]", text)[0]) != text:  # a pattern may find all in its folder
            url = url_of(system, text := fixed.rpartition("/")[0])
        looks.unanswered[url] = system, text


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


def _note_request(method: Any, url: str) -> str:
    """Returns the URL as it is listed, if it is."""
    is_read = str(method).upper() in ("GET", "HEAD") and not url.startswith(_CREDENTIALS)
    if not is_read or _is_listed.get():
        return ""
    looks.note(Kind.OBJECT, url := web_url(url))
    return url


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
    async def note_and_send(
        session: Any, method: Any, str_or_url: Any, *args: Any, **kwargs: Any
    ) -> Any:
        url = looks.is_on and _note_request(method, str(session._build_url(str_or_url)))
        response = await send(session, method, str_or_url, *args, **kwargs)
        if url and "ETag" in response.headers:
            looks.tags[url] = response.headers["ETag"]
        return response

    client.ClientSession._request = note_and_send


def _watch_httpcore(core: Any) -> None:
    """It sends httpx's requests."""
    make = core.Request.__init__

    @wraps(make)
    def make_and_note(request: Any, *args: Any, **kwargs: Any) -> None:
        make(request, *args, **kwargs)
        if looks.is_on:
            _note_request(request.method.decode(), bytes(request.url).decode())

    core.Request.__init__ = make_and_note


_WATCHES = {
    "botocore.client": _watch_boto,
    "aiobotocore.client": _watch_aioboto,
    "pyarrow._s3fs": _watch_arrow,
    "fsspec.spec": _watch_files,
    "fsspec.asyn": _watch_calls,
    "http.client": _watch_http,
    "aiohttp.client": _watch_aiohttp,
    "httpcore": _watch_httpcore,
}
