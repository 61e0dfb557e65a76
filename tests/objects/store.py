"""The stand-in for S3, with conditions, pages, faults and a log of requests."""

from urllib.parse import quote_plus

from tests.libraries import s3


class Store(s3.S3):
    """`fault(handler)` may return a status, "cut" to cut a body short, or "mute" to say nothing."""

    request_queue_size = 128

    def __init__(self):
        super().__init__()
        self.RequestHandlerClass = _Handler
        self.log = []  # (method, key, query, bytes in the answer)
        self.fault = lambda handler: None
        self.checks_conditions = self.takes_ranges = True
        self.page, self.order = 1000, str  # of a listing
        self.skips_folder = False  # if a listing is to begin after its name, as SeaweedFS does
        self.headers = {}  # that come with a whole object

    def asked(self, method="GET"):
        return [each for each in self.log if each[0] == method and each[1]]

    @property
    def sent(self):
        return sum(each[3] for each in self.asked())


class _Handler(s3._Handler):
    def answer(self, usual):
        self.fate = fault = self.server.fault(self)
        if isinstance(fault, int):
            code = {503: "SlowDown", 403: "AccessDenied", 400: "InvalidRequest"}[fault]
            return fault, s3._xml("Error", Code=code), {}
        answer = usual()
        self.server.log.append((self.command, self.key, self.query, len(answer[1])))
        if fault == "mute":
            raise ConnectionError
        return answer

    def end_headers(self):
        super().end_headers()
        if getattr(self, "fate", None) == "cut":
            self.wfile.write(b"\0")
            raise ConnectionError

    def get(self):
        return self.answer(self.read)

    head = get

    def read(self):
        if not self.server.takes_ranges:
            del self.headers["Range"]
        status, body, headers = super().get()
        wanted = self.headers.get("If-Match") if self.server.checks_conditions else None
        if wanted and wanted != headers["ETag"]:
            return 412, s3._xml("Error", Code="PreconditionFailed"), {}
        if status == 206:
            span = self.headers["Range"].replace("=", " ")
            headers["Content-Range"] = f"{span}/{len(self.server.objects[self.key])}"
        return status, body, headers | (self.server.headers if status == 200 else {})

    def listing(self):
        query, order = self.query, self.server.order
        prefix, delimiter = query.get("prefix", ""), query.get("delimiter")
        after = order(query.get("continuation-token") or query.get("start-after", ""))
        entries = {}
        if self.server.skips_folder and "start-after" in query:
            beneath = (key for key in self.server.objects if key.startswith(f"{after}/"))
            after = max(beneath, default=after)
        for key in sorted(self.server.objects, key=order):
            at = key.find(delimiter, len(prefix)) if delimiter else -1
            name, data = key[: at + 1] or key, self.server.objects[key]
            if key.startswith(prefix) and order(name) > after:
                fields = {"Key": quote_plus(key), "Size": len(data), "ETag": s3._tag(data)}
                folder = s3._xml("CommonPrefixes", Prefix=quote_plus(name))
                entries[name] = folder if at >= 0 else s3._xml("Contents", **fields)
        names = list(entries)[: self.server.page]
        fields = {"KeyCount": len(names), "EncodingType": "url"}
        if len(names) < len(entries):
            fields |= {"IsTruncated": "true", "NextContinuationToken": names[-1]}
        return s3._xml("ListBucketResult", "".join(map(entries.get, names)), **fields)

    def put(self):
        return self.answer(super().put)

    def post(self):
        return self.answer(super().post)
