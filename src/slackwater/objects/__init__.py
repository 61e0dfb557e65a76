"""Reads, writes and lists S3's objects with many requests at once.

Every request goes through the user's own s3fs client, so its options, credentials and endpoint mean
what they mean to Dask. All run on that client's event loop, as each further thread would have its
worker keep memory clear. See journal/object-storage.md.
"""

from __future__ import annotations

import sys
from typing import Any


def is_s3(fs: Any) -> bool:
    return isinstance(fs, getattr(sys.modules.get("s3fs.core"), "S3FileSystem", ()))


def is_plain_s3(fs: Any) -> bool:
    """Whether this package may stand in for the file system's own methods."""
    kind = getattr(sys.modules.get("s3fs.core"), "S3FileSystem", None)
    if type(fs) is not kind or fs.version_aware or fs.cache_regions:
        return False
    return bool(fs.storage_options.get("max_concurrency") != 1)
