"""Keeps the teardowns of a worker's processes from replacing each other's rows unseen.

One with rows claims each file, object or URL that it fills, and later ones are refused there. What
it tells any other server can't be read, so it then claims the worker's name, if it has read that.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import functools
import gc
import glob
import os
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from slackwater.task import descriptors, file_systems
from slackwater.task.scopes import NameUse

_gate = ctypes.PyDLL(None)


@dataclass(slots=True)
class _Teardown:
    has_known_client: bool = False  # which claims its keys, whatever else it sends
    has_put: bool = False


_running: list[_Teardown] = []


class SharedName(Exception):
    """A teardown has told a server something, perhaps under a name that another has used."""


@contextlib.contextmanager
def claiming(prefix: str, has_rows: bool, name_use: NameUse, own: set[int]) -> Iterator[None]:
    """For a teardown. Emptying a file that another has written its rows to raises FileExistsError.

    Claims are links whose paths begin with `prefix`. The `own` connections lead to no server.
    """
    _gate.slackwater_claim_files(os.fsencode(prefix), has_rows)
    _running.append(teardown := _Teardown())
    connects = descriptors.connects()
    is_connected = name_use.is_possible and bool(
        descriptors.connections() - file_systems.connections() - own
    )
    try:
        with name_use.noting():
            yield
        has_server = is_connected or descriptors.connects() > connects
        is_unread = has_server and not (teardown.has_known_client or teardown.has_put)
        if is_unread and name_use.is_seen() and _gate.slackwater_is_claimed(b"worker://name"):
            raise SharedName
    finally:
        _running.clear()
        _gate.slackwater_claim_files(None, False)
        for link in glob.glob(glob.escape(prefix) + ".claim-*") if has_rows else ():
            with contextlib.suppress(OSError):
                owner, _, path = os.readlink(link).partition(":")
                was_for_staging = not ("://" in path or os.path.exists(path))
                if int(owner) == os.getpid() and was_for_staging:
                    os.unlink(link)


def is_claiming() -> bool:
    return bool(_running)


def claim_objects(validate: Any) -> None:
    """Has `claiming` cover S3. Changes `botocore.validate`, which boto3 and s3fs both use."""
    serialize = validate.ParamValidationDecorator.serialize_to_request

    @functools.wraps(serialize)
    def claim_and_serialize(self: Any, parameters: Any, operation: Any) -> Any:
        for teardown in _running:
            teardown.has_known_client = True  # so the PUT that makes a bucket claims nothing
        if operation.name in ("PutObject", "CreateMultipartUpload"):
            claim(f"s3://{parameters.get('Bucket')}/{parameters.get('Key')}")
        return serialize(self, parameters, operation)

    validate.ParamValidationDecorator.serialize_to_request = claim_and_serialize


def claim_remote_files(spec: Any) -> None:
    """Likewise for what fsspec opens in other stores, as GCS and Azure. Changes `fsspec.spec`."""
    open_file = spec.AbstractFileSystem.open

    @functools.wraps(open_file)
    def claim_and_open(self: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
        if is_claiming() and "w" in mode and self.async_impl:
            claim(self.unstrip_protocol(self._strip_protocol(path)))
        return open_file(self, path, mode, *args, **kwargs)

    spec.AbstractFileSystem.open = claim_and_open


def claim_arrows_objects(module: Any) -> None:
    """Likewise for Arrow's S3 client. Changes `pyarrow._s3fs`, whose class refuses `setattr`."""
    kind = module.S3FileSystem
    open_stream = kind.open_output_stream

    @functools.wraps(open_stream)
    def claim_and_open(self: Any, path: Any, *args: Any, **kwargs: Any) -> Any:
        claim(f"s3://{path}")
        return open_stream(self, path, *args, **kwargs)

    gc.get_referents(vars(kind))[0]["open_output_stream"] = claim_and_open
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(kind)


def claim_put(sender: Any, target: object) -> None:
    """HTTP's PUT replaces what is there, unless a query makes it mean something else."""
    if _running and not _running[0].has_known_client and "?" not in (url := str(target)):
        _running[0].has_put = True
        _claim(url if "://" in url else f"http://{getattr(sender, 'host', '')}{url}")


def claim(url: str) -> None:
    for teardown in _running:
        teardown.has_known_client = True
    _claim(url)


def _claim(url: str) -> None:
    if _gate.slackwater_is_claimed(url.encode(errors="replace")):
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), url)


def met_a_claim() -> tuple[bool, bool]:
    """Whether the last teardown did, and whether it had removed that file first."""
    met = ctypes.c_int.in_dll(_gate, "slackwater_met_claim").value
    return met != 0, met < 0
