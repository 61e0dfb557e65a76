"""Fetches parts of one version of an object, over many connections."""

from __future__ import annotations

import asyncio
import copy
import errno
import io
from collections.abc import Callable, Iterable
from typing import Any

from aiobotocore.response import StreamingBody
from aiohttp import ClientError
from botocore.exceptions import BotoCoreError
from s3fs.core import _error_wrapper
from s3fs.utils import FileExpired

from slackwater.config.limits import KIB, MIB
from slackwater.objects import clients
from slackwater.objects.clients import Unsigned, together

PIECE = 3 * MIB  # which one connection brings in about the time that S3 takes to answer
LONGEST_SKIP = 512 * KIB  # of unwanted bytes, which cost less than another request

Target = tuple[int, memoryview]  # where in the object some bytes are, and where they are to go


class Replaced(FileExpired):  # type: ignore[misc]
    def __init__(self, path: str, tag: str) -> None:
        text = f"s3://{path} was replaced as it was being read"
        text += f": its ETag is no longer {tag}" if tag else ""
        OSError.__init__(self, errno.EBUSY, text)
        self._given = path, tag

    def __reduce__(self) -> tuple[Any, ...]:
        return Replaced, self._given


class Version:
    """An object as it was at one moment. A read of any other raises `Replaced`."""

    def __init__(self, fs: Any, path: str, size: int, tag: str) -> None:
        self.fs, self.path, self.size, self.tag = fs, path, size, tag
        self._signed: Any = None

    @classmethod
    async def latest(cls, fs: Any, path: str) -> Version:
        info = await fs._info(path, refresh=True)
        return cls(fs, path, info["size"], info.get("ETag", ""))

    def check(self, tag: str | None) -> None:
        if tag and self.tag and tag.strip('"') != self.tag.strip('"'):
            raise Replaced(self.path, self.tag)

    async def read(self, start: int, end: int) -> bytes:
        stream = _stream(min(end, self.size) - start)
        await self.fill([(start, stream.getbuffer())])
        return stream.getvalue()

    async def fill(self, targets: Iterable[Target]) -> None:
        """They are in order, and don't overlap."""
        await together(self._fetch(each) for each in _pieces(targets))

    async def _fetch(self, piece: list[Target]) -> None:
        span = f"bytes={piece[0][0]}-{_end(piece[-1]) - 1}"
        if self._signed is None:
            self._signed = signed = asyncio.get_running_loop().create_future()
            try:
                return await self._ask(span, piece, signed)
            finally:
                if not signed.done():
                    signed.set_result(None)
        request = await asyncio.shield(self._signed)
        if request is None or not await self._ask_again(request, span, piece):
            await self._ask(span, piece)

    async def _ask(self, span: str, piece: list[Target], signed: Any = None) -> None:
        """Through botocore and s3fs, with their retries, redirections and errors."""
        bucket, key, _ = self.fs.split_path(self.path)
        has_conditions = self.tag and not self.fs.storage_options.get("local_expiry_check")
        pin = self.fs.req_kw | ({"IfMatch": self.tag} if has_conditions else {})

        async def attempt() -> None:
            clients.unsigned.set(Unsigned(span, signed))
            answer = await self.fs._call_s3("get_object", Bucket=bucket, Key=key, **pin)
            status = answer["ResponseMetadata"]["HTTPStatusCode"]
            await self._take(answer["Body"], status, answer.get("ETag"), piece)

        try:
            await _error_wrapper(attempt, retries=self.fs.retries)
        except OSError as error:
            answer = getattr(error.__cause__, "response", {})
            if answer.get("ResponseMetadata", {}).get("HTTPStatusCode") in (412, 416):
                raise Replaced(self.path, self.tag) from error
            raise

    async def _ask_again(self, request: Any, span: str, piece: list[Target]) -> bool:
        """For another range, at under half of botocore's cost. False if that did not work."""
        request = copy.copy(request)
        request.headers = {**request.headers, "Range": span}
        try:
            answer = await self.fs._s3._endpoint.http_session.send(request)
            status, headers = answer.status_code, answer.headers
            if status == 206:
                body = StreamingBody(answer.raw, headers.get("content-length"))
                await self._take(body, status, headers.get("etag"), piece)
                return True
            await answer.content if status >= 300 else answer.raw.close()
        except (BotoCoreError, ClientError):
            return False
        if status in clients.BUSY:
            await asyncio.sleep(clients.wait_after(1))
        return False

    async def _take(self, body: Any, status: int, tag: str | None, piece: list[Target]) -> None:
        try:
            self.check(tag)
            # A server may ignore a range, and send everything.
            if not await _copy(body.read, piece[0][0] if status == 206 else 0, piece):
                raise Replaced(self.path, self.tag)
            if status == 206:
                await body.read(1)  # at its end, botocore checks any checksum
        finally:
            body.close()


async def read_whole(fs: Any, path: str) -> bytes:
    """Its first request brings a small object, or else tells its size and version.

    Only a whole body's checksum can be verified, so ranges replace one only where s3fs's would.
    """
    bucket, key, _ = fs.split_path(path)

    async def attempt(in_ranges: bool) -> bytes:
        signed = asyncio.get_running_loop().create_future()
        token = clients.unsigned.set(Unsigned(None, signed))
        try:
            answer = await fs._call_s3("get_object", Bucket=bucket, Key=key, **fs.req_kw)
        finally:
            clients.unsigned.reset(token)
        body, size, tag = answer["Body"], answer.get("ContentLength", 0), answer.get("ETag")
        has_checksum = any(name.startswith("Checksum") for name in answer)
        most = fs.default_block_size if has_checksum else 0
        try:
            if size <= max(most, 2 * PIECE) or not (tag and in_ranges):
                return bytes(await body.read())
            version, stream = Version(fs, path, size, tag), _stream(size)
            version._signed = signed if signed.done() else None
            with stream.getbuffer() as view:
                first = version._take(body, 200, tag, [(0, view[: 2 * PIECE])])
                await together([first, version.fill([(2 * PIECE, view[2 * PIECE :])])])
            return stream.getvalue()
        finally:
            body.close()

    try:
        return bytes(await _error_wrapper(attempt, args=(True,), retries=fs.retries))
    except Replaced:  # one request gets one version, however often there is a new one
        return bytes(await _error_wrapper(attempt, args=(False,), retries=fs.retries))


def _stream(size: int) -> io.BytesIO:
    """Bytes can't be filled in place, but this gives up its own without a copy."""
    return io.BytesIO(bytes(max(size, 0)))


def _end(target: Target) -> int:
    return target[0] + len(target[1])


def _pieces(targets: Iterable[Target]) -> list[list[Target]]:
    """What each request is to bring."""
    pieces: list[list[Target]] = []
    for start, view in targets:
        step = -(-len(view) // max(round(len(view) / PIECE), 1))
        for at in range(0, len(view), step or 1):
            target = start + at, view[at : at + step]
            is_near = pieces and target[0] - _end(pieces[-1][-1]) <= LONGEST_SKIP
            if is_near and _end(target) - pieces[-1][0][0] <= PIECE:
                pieces[-1].append(target)
            else:
                pieces.append([target])
    return pieces


async def _copy(read: Callable[[int], Any], at: int, targets: list[Target]) -> bool:
    """From a body that begins `at`. False if that ends too soon."""
    for start, view in targets:
        end = start + len(view)
        while at < end:
            if not (some := await read((start if at < start else end) - at)):
                return False
            if at >= start:
                view[at - start : at - start + len(some)] = some
            at += len(some)
    return True
