"""Reads botocore's descriptions of S3 and its certificates in a parent, or each fork would."""

from __future__ import annotations

import functools
import importlib
import os
from typing import Any


@functools.cache
def load_for_forks() -> None:
    """They go to each process's first session alone, since a session may change them."""
    module: Any = importlib.import_module("botocore.session")
    create = module.create_loader
    ready = [loader := create()]
    for kind in "service-2", "endpoint-rule-set-1":
        loader.load_service_model("s3", kind, api_version=None)
    loader.load_data_with_path("endpoints")

    def create_loader(search_path_string: str | None = None) -> Any:
        try:
            return ready.pop() if search_path_string is None else create(search_path_string)
        except IndexError:
            return create()

    module.create_loader = create_loader
    _load_certificates()
    importlib.import_module("slackwater.objects.ranges")


def _load_certificates() -> None:
    """The usual ones, which take 60 ms even if a client then has no use for TLS."""
    kind = importlib.import_module("aiobotocore.httpsession").AIOHTTPSession
    build = kind._build_ssl_contexts
    bundle = os.getenv("AWS_CA_BUNDLE") or os.getenv("REQUESTS_CA_BUNDLE") or True  # as botocore's
    usual = build(kind(verify=bundle), None)

    def build_contexts(session: Any, proxy_url: str | None) -> Any:
        is_usual = session._verify == bundle and not (session._cert_file or proxy_url)
        return usual if is_usual else build(session, proxy_url)

    kind._build_ssl_contexts = build_contexts
