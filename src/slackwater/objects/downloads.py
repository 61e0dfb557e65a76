"""Fails a download of s3fs's own whose ranges came from two versions. It changes no request."""

from __future__ import annotations

import functools
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any


@dataclass
class _Answers:
    tags: set[str] = field(default_factory=set)
    size: int | None = None  # of the object, if it came in ranges


_answers = ContextVar[_Answers | None]("answers", default=None)


def install(s3fs: Any) -> None:
    """Changes `s3fs.core`. Its open files hold themselves to one version."""
    kind = s3fs.S3FileSystem
    kind._cat_file, kind._get_file = _checked(kind._cat_file), _checked(kind._get_file)


def note(parsed: dict[str, Any], **_: Any) -> None:
    """Is told of each answer to a GET."""
    if (answers := _answers.get()) is None or "ETag" not in parsed:
        return
    if (size := parsed.get("ContentRange", "").rpartition("/")[2]).isdecimal():
        answers.tags.add(parsed["ETag"])
        answers.size = int(size)
    else:  # it begins again
        answers.tags, answers.size = {parsed["ETag"]}, None


def _checked(download: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(download)
    async def download_and_check(fs: Any, *args: Any, **kwargs: Any) -> Any:
        from slackwater.objects.ranges import Replaced

        token = _answers.set(answers := _Answers())
        try:
            data = await download(fs, *args, **kwargs)
        finally:
            _answers.reset(token)
        # `cat_file` takes the size from an earlier answer, or from a listing.
        is_whole = len(args) < 3 and kwargs.get("start") is None and kwargs.get("end") is None
        is_cut = is_whole and data is not None and answers.size not in (None, len(data))
        if is_cut or len(answers.tags) > 1:
            raise Replaced(args[0] if args else kwargs.get("path") or kwargs["rpath"], "")
        return data

    return download_and_check
