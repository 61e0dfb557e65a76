"""Lists many objects from several places at once.

S3 gives 1,000 keys at a time, with a token for the next page, and can also begin after any key.
Where to begin is guessed, and servers differ in what they make of a key that is not there. So a
guess only supplies a token. Every key comes from the first page or from a token's, and a token is
dropped only if its page has a key from which another token has been followed.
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
    token: str | None = None  # of the next page


_page = ContextVar[_Page | None]("page", default=None)


async def list_objects(fs: Any, bucket: str, prefix: str, is_deep: bool) -> Listing:
    """Those whose keys begin with `prefix` and, unless `is_deep`, have no further slash."""
    client = await fs.set_session()
    client.meta.events.register("before-send.s3.ListObjectsV2", partial(_send, client), __name__)
    asked = {"Bucket": bucket, "Prefix": prefix, "Delimiter": "" if is_deep else "/", **fs.req_kw}
    found = await _Lister(fs, asked, 1 if bucket.endswith("--x-s3") else CONNECTIONS).run()
    return {f"{bucket}/{key}": found[key] for key in sorted(found)}


class _Lister:
    def __init__(self, fs: Any, asked: dict[str, str], most: int) -> None:
        self._fs, self._asked, self._most = fs, asked, most
        self._found: Listing = {}
        self._followed: set[str] = set()  # the last keys of pages whose tokens were followed
        self._running = 0

    async def run(self) -> Listing:
        await in_group(lambda group: self._start(group, "", None))
        return self._found

    def _start(self, group: asyncio.TaskGroup, after: str, until: str | None) -> None:
        self._running += 1
        group.create_task(self._list(group, after, until))

    async def _list(self, group: asyncio.TaskGroup, after: str, until: str | None) -> None:
        """It makes no guesses past `until`, where another began."""
        where = {"StartAfter": after} if after else {}
        while True:
            _page.set(page := _Page())
            await self._fs._call_s3("list_objects_v2", **self._asked, **where)
            if "StartAfter" not in where:
                self._found |= page.objects
            keys = [*page.objects]
            if page.token is None or not self._followed.isdisjoint(keys):
                break
            self._followed.update(keys[-1:])
            where = {"ContinuationToken": page.token}
            if not keys or keys != sorted(keys) or keys[0] <= after:  # as when it walks a tree
                continue
            cuts = _cuts(keys, len(self._asked["Prefix"]))
            cuts = (each for each in cuts if until is None or each < until)
            for cut in [*cuts][: self._most - self._running]:
                self._start(group, cut, until)
                until = cut
        self._running -= 1


def _cuts(keys: list[str], fixed: int) -> Iterator[str]:
    """Where later keys may begin, the furthest first: these keys' common start, counted up."""
    same = len(commonprefix(keys[len(keys) // 2 :]))  # noqa: RUF071
    signs = {sign for key in keys for sign in key[same : same + 2] if sign.isalnum()}
    for at, own in enumerate(keys[-1][:same]):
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
    if root.findtext(space + "IsTruncated") == "true":
        page.token = root.findtext(space + "NextContinuationToken", "")
    return True
