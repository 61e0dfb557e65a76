"""The least of S3 that the store uses, on loopback, with refusals on demand."""

import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


class Bucket(ThreadingHTTPServer):
    """`refuse(method, name, key_id)` may return a status and a code."""

    url = "s3://night/results"

    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects, self.puts, self.refuse = {}, [], lambda *_: None
        self._keys = folder / "keys"
        self.use_key("first")
        self.env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}",
            "AWS_SHARED_CREDENTIALS_FILE": str(self._keys),
            "AWS_ACCESS_KEY_ID": "",
            "AWS_SECRET_ACCESS_KEY": "",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_MAX_ATTEMPTS": "1",  # so that the only retries are the porter's
        }
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def use_key(self, key_id):
        self._keys.write_text(f"[default]\naws_access_key_id={key_id}\naws_secret_access_key=x\n")

    def answer(self, method, name, key_id, body):
        refusal = self.refuse(method, name, key_id)
        if not refusal and method in ("GET", "HEAD") and name not in self.objects:
            refusal = 404, "NoSuchKey"
        if refusal:
            return refusal[0], f"<Error><Code>{refusal[1]}</Code><Message/></Error>".encode()
        if method == "PUT":
            self.objects[name] = body
            self.puts.append(name)
        elif method == "DELETE":
            self.objects.pop(name, None)
        return 200, self.objects[name] if method in ("GET", "HEAD") else b""

    def handle_error(self, *_):
        """A porter that is killed hangs up."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def _serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        name = urlsplit(self.path).path.rpartition("/")[2]
        key_id = re.search(r"Credential=([^/]*)", self.headers["Authorization"])[1]
        status, data = self.server.answer(self.command, name, key_id, body)
        span = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if span and status == 200:
            status, data = 206, data[int(span[1]) : int(span[2]) + 1]
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else data)

    do_GET = do_PUT = do_HEAD = do_DELETE = _serve
