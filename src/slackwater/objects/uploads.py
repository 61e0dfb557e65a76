"""Uploads an object in parts while it is being written. It appears only if it is committed."""

from __future__ import annotations

import asyncio
import hashlib
import re
from collections import deque
from collections.abc import Coroutine
from concurrent.futures import Future
from contextlib import suppress
from itertools import pairwise
from typing import Any

from slackwater.config.limits import MIB
from slackwater.objects import is_plain_s3

PART = 5 * MIB  # the least that S3 takes
LARGEST_WHOLE = 8 * MIB  # parts would not be sooner, as they need two more requests
MOST_BEHIND, MOST_REQUESTS = 8 * PART, 32  # s3fs itself holds 50 MiB
PARTS_A_SIZE = 1000  # which then doubles, as S3 takes only 10,000
LARGEST_COPY = 1024 * MIB  # for one request

# What an append keeps of the older object, as s3fs's does.
_DESCRIBING = (
    *("CacheControl", "ContentDisposition", "ContentEncoding", "ContentLanguage", "ContentType"),
    *("Expires", "Metadata", "StorageClass", "WebsiteRedirectLocation"),
    *("ServerSideEncryption", "SSEKMSKeyId", "BucketKeyEnabled"),
    *("ObjectLockMode", "ObjectLockRetainUntilDate", "ObjectLockLegalHoldStatus"),
)
# Options of requests that mean the same however an object is cut up.
_FOR_ANY_PARTS = frozenset({
    *_DESCRIBING, "ACL", "ExpectedBucketOwner", "RequestPayer", "Tagging",
    "GrantFullControl", "GrantRead", "GrantReadACP", "GrantWriteACP", "SSEKMSEncryptionContext",
    "SSECustomerAlgorithm", "SSECustomerKey", "SSECustomerKeyMD5",
})  # fmt: skip


def suits(fs: Any) -> bool:
    """Unless the user has a say in how objects are cut up, or has an option that is not listed."""
    if not is_plain_s3(fs):
        return False
    has_sizes = fs.storage_options.keys() & {"fixed_upload_size", "default_block_size"}
    return not has_sizes and _FOR_ANY_PARTS.issuperset(fs.s3_additional_kwargs)


class Behind:
    """The requests that one writer has under way, for any number of its objects."""

    def __init__(self) -> None:
        self._requests = deque[tuple[Any, Future[Any], int]]()

    def start(self, fs: Any, work: Coroutine[Any, Any, Any], size: int = 0) -> Future[Any]:
        future = asyncio.run_coroutine_threadsafe(work, fs.loop)
        self._requests.append((fs.loop, future, size))
        return future

    def make_room(self) -> None:
        """Raises the error of any request that has failed."""
        requests = self._requests
        while requests:
            is_full = sum(each[2] for each in requests) >= MOST_BEHIND
            if not (is_full or len(requests) >= MOST_REQUESTS or requests[0][1].done()):
                return
            loop, future, _ = requests[0]
            if not future.done():
                _wait(loop, [future])
            requests.popleft()
            future.result()

    def __enter__(self) -> Behind:
        return self

    def __exit__(self, kind: Any, *_: Any) -> None:
        """No request outlives the block."""
        if self._requests:
            futures = [each[1] for each in self._requests]
            _wait(self._requests[0][0], futures)
            for future in futures if kind is None else ():
                future.result()


def _wait(loop: Any, futures: list[Future[Any]]) -> None:
    from fsspec.asyn import sync

    sync(loop, _ended, futures)


async def _ended(futures: list[Future[Any]]) -> None:
    await asyncio.gather(*map(asyncio.wrap_future, futures), return_exceptions=True)


class Upload:
    """A file to write to. Its object is there, or surely is not, once `behind` has been left."""

    def __init__(self, fs: Any, path: str, behind: Behind) -> None:
        self._fs, self._path, self._behind = fs, path, behind
        bucket, key, _ = fs.split_path(path)
        if not key:
            raise ValueError(f"Attempt to open non key-like path: {path}")
        self._name = {"Bucket": bucket, "Key": key, **fs.req_kw}
        self._unsent = deque[memoryview]()
        self._size = self._sent = 0
        self._begun: Future[Any] | None = None
        self._parts: list[Future[Any]] = []
        acl = fs.s3_additional_kwargs.get("acl")  # which s3fs's files take for `ACL`
        self._described: dict[str, Any] = {"ACL": acl} if acl else {}

    def begin_with_older(self) -> None:
        """Makes it an append. s3fs's own commits an empty object if it can't fetch the old one."""
        from fsspec.asyn import sync

        from slackwater.objects.ranges import Version

        fs = self._fs
        try:
            head = fs.call_s3("head_object", **self._name)
        except FileNotFoundError:
            return
        kept = head.keys() & _DESCRIBING - fs.s3_additional_kwargs.keys()
        self._described |= {name: head[name] for name in kept}
        older = Version(fs, self._path, head["ContentLength"], head.get("ETag", ""))
        if older.size < PART:
            return self.write(sync(fs.loop, older.read, 0, older.size))
        count = -(-older.size // LARGEST_COPY)
        for start, end in pairwise(older.size * at // count for at in range(count + 1)):
            copy: dict[str, Any] = {
                "CopySource": {name: self._name[name] for name in ("Bucket", "Key")}
            }
            if count > 1:
                copy |= {"CopySourceRange": f"bytes={start}-{end - 1}"}
                copy |= {"CopySourceIfMatch": older.tag}
            self._add_part("upload_part_copy", copy)
        self._size = self._sent = older.size

    def ask_if_there(self) -> Future[bool]:
        """Whether it will replace an object that the user may see."""

        async def is_there() -> bool:
            with suppress(FileNotFoundError, PermissionError):
                return bool(await self._fs._call_s3("head_object", **self._name))
            return False

        return self._behind.start(self._fs, is_there())

    def seekable(self) -> bool:
        return False

    def tell(self) -> int:
        return self._size

    def write(self, data: Any) -> None:
        self._unsent.append(view := memoryview(bytes(data)))
        self._size += len(view)
        while self._size > LARGEST_WHOLE and self._size - self._sent >= self._part_size:
            self._send_part()

    def commit(self) -> None:
        if self._begun is None:
            self._behind.make_room()
            body = self._take(self._size)
            self._behind.start(self._fs, self._put(body), len(body))
            return
        if self._size > self._sent:
            self._send_part()
        self._behind.start(self._fs, self._complete())

    def discard(self) -> None:
        self._unsent.clear()
        if self._begun is not None:
            self._behind.start(self._fs, self._abort())

    @property
    def _part_size(self) -> int:
        return PART << len(self._parts) // PARTS_A_SIZE

    def _take(self, most: int) -> bytes:
        taken, unsent = [], self._unsent
        while unsent and most:
            view = unsent.popleft()
            if len(view) > most:
                unsent.appendleft(view[most:])
            taken.append(view[:most])
            most -= len(taken[-1])
        self._sent += len(body := b"".join(taken))
        return body

    def _send_part(self) -> None:
        self._add_part("upload_part", {"Body": self._take(self._part_size)})

    def _add_part(self, method: str, given: dict[str, Any]) -> None:
        self._behind.make_room()
        if self._begun is None:
            begin = self._call("create_multipart_upload", **self._described)
            self._begun = self._behind.start(self._fs, begin)
        work = self._put_part(method, len(self._parts) + 1, given)
        self._parts.append(self._behind.start(self._fs, work, len(given.get("Body", b""))))

    async def _call(self, method: str, **given: Any) -> Any:
        if self._begun is not None and method != "create_multipart_upload":
            given["UploadId"] = (await asyncio.wrap_future(self._begun))["UploadId"]
        return await self._fs._call_s3(method, **self._name, **given)

    async def _put(self, body: bytes) -> None:
        await self._call("put_object", Body=body, **self._described)
        self._fs.invalidate_cache(self._path)

    async def _put_part(self, method: str, number: int, given: dict[str, Any]) -> dict[str, Any]:
        """An upload that was begun with a checksum's algorithm must list each part's."""
        answer = await self._call(method, PartNumber=number, **given)
        answer = answer.get("CopyPartResult", answer)
        algorithm = self._fs.s3_additional_kwargs.get("ChecksumAlgorithm", "SHA256")
        names = answer.keys() & {"ETag", f"Checksum{algorithm.upper()}"}
        return {"PartNumber": number} | {name: answer[name] for name in names}

    async def _complete(self) -> None:
        try:
            await _ended(self._parts)
            parts = [each.result() for each in self._parts]
            try:
                await self._call("complete_multipart_upload", MultipartUpload={"Parts": parts})
            except FileNotFoundError:  # as when its answer was lost, and it was sent again
                info = await self._fs._info(self._path, refresh=True)
                if info.get("ETag", "").strip('"') != _tag_of(parts):
                    raise
        except Exception:
            await self._abort()
            raise
        self._fs.invalidate_cache(self._path)

    async def _abort(self) -> None:
        await _ended(self._parts)  # S3 may keep one that ends afterwards
        with suppress(Exception):  # the first error is the one to report
            await self._call("abort_multipart_upload")


def _tag_of(parts: list[dict[str, Any]]) -> str:
    """As S3 makes it. A store that does otherwise has no such tag."""
    tags = (each["ETag"].strip('"') for each in parts)
    digests = b"".join(bytes.fromhex(tag) for tag in tags if re.fullmatch("[0-9a-f]{32}", tag))
    return f"{hashlib.md5(digests, usedforsecurity=False).hexdigest()}-{len(parts)}"
