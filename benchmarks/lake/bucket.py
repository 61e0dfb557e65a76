"""A stand-in for S3 on each machine: as slow as a remote one, and without limit in total.

Its input has any number of names for a few files. It keeps what is written in a folder.
"""

from __future__ import annotations

import asyncio
import bisect
import os
import uuid
from pathlib import Path
from xml.sax.saxutils import escape

from aiohttp import web

SECONDS_A_REQUEST, BYTES_A_SECOND, CHUNK, PAGE = 0.04, 80e6, 1 << 21, 1000
STAMP = {"ETag": '"1"', "Last-Modified": "Mon, 04 Jan 2027 00:00:00 GMT"}


class Bucket:
    def __init__(self, inputs: dict[str, Path], outputs: Path) -> None:
        self._inputs, self._outputs = inputs, outputs
        self._names = sorted(inputs)
        self._sizes = {path: path.stat().st_size for path in set(inputs.values())}

    def serve(self, port: int) -> None:
        app = web.Application(client_max_size=1 << 40)
        app.router.add_route("*", "/{bucket}{key:.*}", self._answer)
        web.run_app(app, host="127.0.0.1", port=port, reuse_port=True, backlog=1024, print=None)

    async def _answer(self, request: web.Request) -> web.StreamResponse:
        await asyncio.sleep(SECONDS_A_REQUEST)
        bucket, key = request.match_info["bucket"], request.match_info["key"].lstrip("/")
        if not key:
            return self._listing(request, self._names if bucket == "lake" else [])
        if request.method in ("PUT", "POST"):
            return await self._write(request, self._outputs / key.replace("/", "-"))
        if bucket != "lake" or key not in self._inputs:
            return _xml("Error", "<Code>NoSuchKey</Code>", status=404)
        return await self._read(request, self._inputs[key])

    def _listing(self, request: web.Request, names: list[str]) -> web.Response:
        query, rows = request.query, []
        prefix, delimiter = query.get("prefix", ""), query.get("delimiter")
        after = query.get("continuation-token") or query.get("start-after", "")
        most = min(int(query.get("max-keys", PAGE)), PAGE)
        place = max(bisect.bisect_left(names, prefix), bisect.bisect_right(names, after))
        while (more := place < len(names) and names[place].startswith(prefix)) and len(rows) < most:
            after = name = names[place]
            if delimiter and (end := name.find(delimiter, len(prefix)) + 1):
                rows.append(f"<CommonPrefixes><Prefix>{name[:end]}</Prefix></CommonPrefixes>")
                after = name[:end] + "~"
            else:
                rows.append(
                    f"<Contents><Key>{name}</Key><Size>{self._sizes[self._inputs[name]]}</Size>"
                    '<ETag>"1"</ETag><LastModified>2027-01-04T00:00:00Z</LastModified></Contents>'
                )
            place = bisect.bisect_right(names, after)
        token = f"<NextContinuationToken>{escape(after)}</NextContinuationToken>" * more
        ending = f"<KeyCount>{len(rows)}</KeyCount><IsTruncated>{str(more).lower()}</IsTruncated>"
        return _xml("ListBucketResult", "".join(rows) + ending + token)

    async def _read(self, request: web.Request, path: Path) -> web.StreamResponse:
        size, response = self._sizes[path], web.StreamResponse(headers=STAMP)
        start, stop, _ = request.http_range.indices(size)
        if "Range" in request.headers:
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
        response.content_length = stop - start
        await response.prepare(request)
        loop = asyncio.get_running_loop()
        began = loop.time()
        with path.open("rb") as file:
            for place in range(start, stop, CHUNK) if request.method == "GET" else ():
                end = min(place + CHUNK, stop)
                await asyncio.sleep(began + (end - start) / BYTES_A_SECOND - loop.time())
                await loop.sendfile(request.transport, file, place, end - place)
        return response

    async def _write(self, request: web.Request, path: Path) -> web.Response:
        query, loop = request.query, asyncio.get_running_loop()
        if "uploads" in query:
            return _xml("InitiateMultipartUploadResult", f"<UploadId>{uuid.uuid4().hex}</UploadId>")
        draft, began = path.with_name(f".{uuid.uuid4().hex}"), loop.time()
        with draft.open("wb") as file:
            if request.method == "POST":
                await request.read()
                for part in sorted(self._outputs.glob(f".{query['uploadId']}-*")):
                    file.write(part.read_bytes())
                    part.unlink()
            else:
                async for chunk in request.content.iter_any():
                    file.write(chunk)
                await asyncio.sleep(began + file.tell() / BYTES_A_SECOND - loop.time())
        if "partNumber" in query:
            path = path.with_name(f".{query['uploadId']}-{int(query['partNumber']):05}")
        os.replace(draft, path)
        if request.method == "POST":
            return _xml("CompleteMultipartUploadResult", '<ETag>"1"</ETag>')
        return web.Response(headers=STAMP)


def _xml(tag: str, body: str, status: int = 200) -> web.Response:
    return web.Response(text=f"<{tag}>{body}</{tag}>", status=status, content_type="text/xml")
