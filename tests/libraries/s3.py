"""A stand-in for S3 on loopback: one bucket in memory, with what s3fs needs to read and write."""

import hashlib
import http.server
import threading
import uuid
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.etree import ElementTree
from xml.sax.saxutils import escape


class S3(http.server.ThreadingHTTPServer):
    """Use it in a `with` block, and give `options` as `storage_options` for "s3://bucket/...".

    `before(method, key)` and `after(method, key)` may be replaced, to stop or fail a request.
    """

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects = {}  # by key
        self.metadata = {}  # by key: the headers that a user gave
        self.uploads = {}  # unfinished ones: their parts by number, by id
        self.commits = []  # (key, bytes) of every object that there has ever been
        self.before = self.after = lambda method, key: None
        self.options = {
            "key": "dummy",
            "secret": "dummy",
            "endpoint_url": f"http://127.0.0.1:{self.server_port}",
            "client_kwargs": {"region_name": "us-east-1"},
            "config_kwargs": {"request_checksum_calculation": "when_required"},
        }

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Tests kill its clients."""


def _xml(root, inner="", **fields):
    inner += "".join(f"<{name}>{escape(str(value))}</{name}>" for name, value in fields.items())
    return f"<{root}>{inner}</{root}>"


def _tag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def serve(self):
        url, size = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        self.key = unquote(url.path)[1:].partition("/")[2]
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        self.body = self.rfile.read(size)
        if len(self.body) < size:
            self.close_connection = True
            return
        self.server.before(self.command, self.key)
        try:
            status, body, headers = getattr(self, self.command.lower())()
        except KeyError:
            status, body, headers = 404, _xml("Error", Code="NoSuchKey"), {}
        self.server.after(self.command, self.key)
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def get(self):
        if not self.key:
            return 200, self.listing(), {}
        data = self.server.objects[self.key]
        headers = {"ETag": _tag(data), "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        headers |= self.server.metadata.get(self.key, {})
        if span := self.headers.get("Range"):
            first, last = span.removeprefix("bytes=").split("-")
            return 206, data[int(first) : int(last or len(data)) + 1], headers
        return 200, data, headers

    head = get

    def listing(self):
        prefix, delimiter = self.query.get("prefix", ""), self.query.get("delimiter")
        entries = {}
        for key, data in sorted(self.server.objects.copy().items()):
            if not key.startswith(prefix):
                continue
            if delimiter and (at := key.find(delimiter, len(prefix))) >= 0:
                entries[key[: at + 1]] = _xml("CommonPrefixes", Prefix=key[: at + 1])
            else:
                entries[key] = _xml("Contents", Key=key, Size=len(data), ETag=_tag(data))
        return _xml("ListBucketResult", "".join(entries.values()), KeyCount=len(entries))

    def put(self):
        data, answer = self.body, ""
        if source := self.headers.get("x-amz-copy-source"):
            data = self.server.objects[unquote(source).lstrip("/").partition("/")[2]]
            answer = _xml("CopyPartResult", ETag=_tag(data))
        if "uploadId" in self.query:
            self.server.uploads[self.query["uploadId"]][int(self.query["partNumber"])] = data
        elif self.key:
            self.keep_metadata()
            self.commit(data)
        return 200, answer, {"ETag": _tag(data)}

    def post(self):
        if "delete" in self.query:
            for key in ElementTree.fromstring(self.body).findall(".//{*}Key"):
                self.server.objects.pop(key.text, None)
            return 200, _xml("DeleteResult"), {}
        if "uploads" in self.query:
            self.server.uploads[upload := uuid.uuid4().hex] = {}
            return 200, _xml("InitiateMultipartUploadResult", UploadId=upload), {}
        parts = self.server.uploads.pop(self.query["uploadId"])
        self.commit(data := b"".join(part for _, part in sorted(parts.items())))
        return 200, _xml("CompleteMultipartUploadResult", ETag=_tag(data)), {}

    def delete(self):
        if "uploadId" in self.query:
            del self.server.uploads[self.query["uploadId"]]
        else:
            self.server.objects.pop(self.key, None)
        return 204, "", {}

    def keep_metadata(self):
        given = {name: text for name, text in self.headers.items() if "x-amz-meta-" in name.lower()}
        self.server.metadata[self.key] = given

    def commit(self, data):
        self.server.objects[self.key] = data
        self.server.commits.append((self.key, data))

    def log_message(self, *_):
        pass
