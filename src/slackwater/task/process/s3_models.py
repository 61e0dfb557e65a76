"""Reads botocore's descriptions of S3 in a parent, or each fork would for its first client."""

from __future__ import annotations

import functools
import importlib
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
