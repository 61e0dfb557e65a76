"""Lists many objects from several places at once.

S3 gives 1,000 keys at a time, in order, and can begin after any key. Where to begin is guessed from
the keys seen so far. A bad guess costs a request, and changes no result.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from os.path import commonprefix
from typing import Any
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from slackwater.objects.clients import CONNECTIONS, in_group

Listing = dict[str, tuple[int, str]]  # each object's size and ETag, by bucket and key


@dataclass
class _Page:
    objects: Listing = field(default_factory=dict)  # by key
    last: str = ""  # key or folder
    token: str | None = None  # of the next page


_page = ContextVar[_Page | None]("page", default=None)


class _Unordered(Exception):
    """As are S3's directory buckets, and stores that walk a tree."""


async def list_objects(fs: Any, bucket: str, prefix: str, is_deep: bool) -> Listing:
    """Those whose keys begin with `prefix` and, unless `is_deep`, have no further slash."""
    client = await fs.set_session()
    client.meta.events.register("before-send.s3.ListObjectsV2", partial(_send, client), __name__)
    asked = {"Bucket": bucket, "Prefix": prefix, "Delimiter": "" if is_deep else "/", **fs.req_kw}
    try:
        found = await _Lister(fs, asked, 1 if bucket.endswith("--x-s3") else CONNECTIONS).run()
    except _Unordered:
        found = await _Lister(fs, asked, 1).run()
    return {f"{bucket}/{key}": found[key] for key in sorted(found)}


class _Lister:
    def __init__(self, fs: Any, asked: dict[str, str], most: int) -> None:
        self._fs, self._asked, self._most = fs, asked, most
        self._found: Listing = {}
        self._running = 0

    async def run(self) -> Listing:
        await in_group(lambda group: self._start(group, "", None))
        return self._found

    def _start(self, group: asyncio.TaskGroup, after: str, until: str | None) -> None:
        self._running += 1
        group.create_task(self._list(group, after, until))

    async def _list(self, group: asyncio.TaskGroup, after: str, until: str | None) -> None:
        where = {"StartAfter": after} if after else {}
        while True:
            _page.set(page := _Page())
            await self._fs._call_s3("list_objects_v2", **self._asked, **where)
            self._found |= page.objects
            keys = [after, *page.objects]
            if self._most > 1 and keys != sorted(keys):
                raise _Unordered
            if page.token is None or (until is not None and page.last >= until):
                break
            where, after = {"ContinuationToken": page.token}, keys[-1]
            cuts = _cuts(keys[1:], len(self._asked["Prefix"]))
            cuts = (each for each in cuts if page.last < each and (until is None or each < until))
            for cut in [*cuts][: self._most - self._running]:
                self._start(group, cut, until)
                until = cut
        self._running -= 1


def _cuts(keys: list[str], fixed: int) -> Iterator[str]:
    """Where later keys may begin, the furthest first: these keys' common start, counted up."""
    same = len(commonprefix(keys[len(keys) // 2 :]))  # noqa: RUF071
    signs = {sign for key in keys for sign in key[same : same + 2] if sign.isalnum()}
    for at, own in enumerate(keys[-1][:same] if keys else ""):
        if at >= fixed and own in signs:
            yield from (keys[-1][:at] + each for each in sorted(signs, reverse=True) if each > own)


async def _send(client: Any, request: Any, **_: Any) -> Any:
    """Takes the keys out of a page, which botocore would be many times slower to parse."""
    if (page := _page.get()) is None:
        return None
    answer = await client._endpoint.http_session.send(request)
    if answer.status_code == 200 and _parse(await answer.content, page):
        answer._content = b"<ListBucketResult/>"
    return answer


def _parse(body: bytes, page: _Page) -> bool:
    """False for what is no page, and so is botocore's to report."""
    try:
        root = ElementTree.fromstring(body)
    except ElementTree.ParseError:
        return False
    space, name = root.tag.rpartition("}")[::2]
    if name == "Error":
        return False
    space += "}" * bool(space)
    decode = unquote_plus if root.findtext(space + "EncodingType") == "url" else str
    key, size, tag = (space + each for each in ("Key", "Size", "ETag"))
    page.objects = {
        decode(each.findtext(key, "")): (int(each.findtext(size, "0")), each.findtext(tag, ""))
        for each in root.iterfind(space + "Contents")
    }
    folders = root.iterfind(f"{space}CommonPrefixes/{space}Prefix")
    page.last = max([*page.objects, *(decode(each.text or "") for each in folders)], default="")
    if root.findtext(space + "IsTruncated") == "true":
        page.token = root.findtext(space + "NextContinuationToken", "")
    return True
