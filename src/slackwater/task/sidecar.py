"""The process in which `run_on_scheduler` calls functions. It ends with its scheduler."""

from __future__ import annotations

import os
import pickle
import socket
import sys
import tempfile
from pathlib import Path

from msgspec import msgpack

from slackwater.config.limits import MAX_SIDECAR_BYTES
from slackwater.serialization import class_changes, class_data, classes, pack_exception
from slackwater.system.confinement import confine
from slackwater.system.kinship import die_with_parent
from slackwater.task.setup import call


def _call(pickled: bytes, refusal: str) -> bytes:
    """Answers with a pickle of (the result, or None; the packed exception, or None)."""
    try:
        if refusal:
            raise PermissionError(refusal)
        class_changes.begin_task(0)
        function, args, kwargs = classes.loads(pickled)
        class_data.begin_code()
        result = call(function, False, *args, **kwargs)
        answer = class_changes.without_changes(lambda: classes.dumps((result, None)))
        if len(answer) > MAX_SIDECAR_BYTES:
            raise ValueError(f"its result takes {len(answer):,} bytes, past {MAX_SIDECAR_BYTES:,}")
    except Exception as error:
        return pickle.dumps((None, (pack_exception(error), repr(error))))
    return answer


def _confine(hidden: list[str]) -> str:
    """Returns why no call may run, if it can't be done."""
    folder = Path(tempfile.gettempdir(), f"slackwater-sidecars-{os.geteuid()}")
    try:
        folder.mkdir(mode=0o700, exist_ok=True)
        os.environ["TMPDIR"] = tempfile.tempdir = str(folder)
        confine(hidden, [str(folder), "/dev/null", "/dev/shm"])
    except OSError as error:
        return (
            f"code beside the scheduler can't be kept from the cluster's token ({error}). That "
            "needs Landlock, from Linux 5.13, so only an operator's own client may run any"
        )
    return ""


def main() -> None:
    die_with_parent()
    refusal = _confine(sys.argv[2:]) if sys.argv[2:] else ""
    link = socket.socket(fileno=int(sys.argv[1]))
    with link.makefile("rb") as frames:
        while header := frames.read(4):
            pickled = msgpack.decode(frames.read(int.from_bytes(header, "little")))
            answer = msgpack.encode(_call(pickled, refusal))
            link.sendall(len(answer).to_bytes(4, "little") + answer)


if __name__ == "__main__":
    main()
