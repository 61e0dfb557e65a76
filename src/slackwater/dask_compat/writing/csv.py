"""`to_csv` into one file, or onto existing ones: parts are written side by side, then committed."""

from __future__ import annotations

import copy
import os
import warnings
from collections.abc import Sequence
from functools import partial
from types import FunctionType, SimpleNamespace
from typing import Any

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.switch import declaring, is_for_us
from slackwater.dask_compat.writing import jobs, stages
from slackwater.dask_compat.writing.drafts import (
    beneath,
    check_target,
    home_of,
    is_disk,
    open_draft,
)
from slackwater.dask_compat.writing.jobs import call
from slackwater.dask_compat.writing.stages import Stage
from slackwater.system import cached_files, sources, writes

_Begun = tuple[str, int, list[str]]  # the token, the bytes that stay, and the writes that it ends
_Part = tuple[Any, Any, dict[str, Any]]  # a partition, its file, and pandas' options
_TRIED = "tried"  # so the file may be an earlier run's
_MOST_OLDER = 16  # so that a `_Begun` is small enough to be kept


def install(module: Any) -> None:
    divert(module.to_csv, _to_csv)


def _to_csv(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    options = by_name(original, args, kwargs)
    computes, is_single = options.get("compute", True), options.get("single_file")
    given = {"scheduler": options.get("scheduler"), **(options.get("compute_kwargs") or {})}
    is_shared = is_single or "a" in options.get("mode", "w")
    if not is_for_us(given["scheduler"] if computes else None):
        return original(*args, **kwargs)
    from slackwater.dask_compat.batches.lines import ForCsv

    options["df"] = ForCsv(options["df"])
    if not is_shared:
        return original(**options)
    files: dict[str, list[_Part]] = {}
    copies: dict[str, list[str]] = {}

    def note(frame: Any, file: Any, depend_on: Any = None, **rest: Any) -> None:
        placed = copy.copy(file)
        placed.fs, placed.path = beneath(file.fs, file.path)
        copies[file.path] = cached_files.copies_of(file.fs, file.path)
        files.setdefault(file.path, []).append((frame, placed, rest))

    names = original.__globals__ | {"delayed": lambda *_, **__: note}
    with declaring():
        FunctionType(original.__code__, names, None, original.__defaults__)(
            **options | {"compute": False}
        )
    firsts = [parts[0][1] for parts in files.values()]
    count = max(map(len, files.values()))
    is_whole_object = count == 1 and "w" in firsts[0].mode and not is_disk(firsts[0].fs)
    if is_whole_object or not all(map(_can_be_staged, firsts)):
        return original(**options)

    def build(token: Any) -> list[Any]:
        return [_written(token, name, parts, copies[name]) for name, parts in files.items()]

    if not computes:
        return jobs.lazily(build)
    paths = [file.path for file in firsts]
    try:
        return jobs.at_once(build, partial(stages.clear, firsts[0].fs, paths, count=count), given)
    finally:
        for each in copies.values():
            cached_files.drop(each)


def _can_be_staged(file: Any) -> bool:
    """Nothing can be added to the end of a zip archive."""
    is_possible = file.compression != "zip" or "a" not in file.mode
    return is_possible and stages.can_be_staged(file.fs, file.path)


def _written(token: Any, name: str, parts: list[_Part], copies: list[str]) -> Any:
    file = parts[0][1]
    begun = call(begin, file, jobs.after(parts[0][0], token))
    staged = [call(stage_csv, part[0], begun, file, at, part[2]) for at, part in enumerate(parts)]
    return call(end, file, call(commit_csv, file, begun, staged), name, copies, len(parts))


def begin(file: Any, token: str) -> _Begun:
    if "x" in file.mode and file.fs.exists(file.path):
        raise FileExistsError(file.path)
    check_target(file.fs, file.path)
    if is_disk(file.fs) and file.fs.auto_mkdir:
        os.makedirs(os.path.dirname(file.path), exist_ok=True)
    stage = Stage(file.fs, file.path, token)
    stage.begin()
    if "a" in file.mode:
        return token, stage.size(), []
    return token, 0, stage.others()[:_MOST_OLDER]


def stage_csv(frame: Any, begun: _Begun, file: Any, number: int, options: dict[str, Any]) -> None:
    """Each part is compressed by itself, as on Dask. But a zip archive has one member for all."""
    token, size, _ = begun
    with Stage(file.fs, file.path, token).draft(number) as draft:
        draft.name, draft.start = file.path, size + number
        if file.compression == "zip":
            file = _into(draft, file)
            file.compression = None
        with _into(draft, file) as opened:
            frame.to_csv(opened, **options)


@writes.unfenced()
@sources.signing(is_repeatable=True)
def commit_csv(file: Any, begun: _Begun, staged: list[None]) -> _Begun:
    stage = Stage(file.fs, file.path, begun[0])
    if not begun[1] and is_disk(file.fs) and not file.compression and "b" not in file.mode:
        _mark_byte_order(stage, len(staged), "".encode(file.encoding or "utf-8"))
    if "a" in file.mode:
        stage.append(len(staged))
        return begun
    stage.check(len(staged))
    with stage.locked():
        stage.settle_others()
        if is_new := "x" in file.mode and not stage.has(_TRIED):
            stage.note(_TRIED)
        with open_draft(file.fs, file.path, "xb" if is_new else "wb") as draft:
            target = _into(draft, file)
            target.mode, target.compression = "wb", "zip" if file.compression == "zip" else None
            with target as opened:
                opened.writelines(stage.pieces(len(staged)))
    return begun


def _mark_byte_order(stage: Stage, count: int, mark: bytes) -> None:
    """Only the first part gets the mark by itself, and not if it is empty."""
    if mark:
        stage.check(count)
        sizes = (os.path.getsize(stage / number) for number in range(count))
        if not next(sizes) and any(sizes):
            with stage.draft(0) as draft:
                draft.write(mark)


@writes.unfenced()
def end(
    file: Any, begun: _Begun, name: str = "", copies: Sequence[str] = (), count: int = 0
) -> str:
    """A task of its own, since the commit needs the stage until it is known to have finished."""
    cached_files.drop(copies)
    try:
        Stage(file.fs, file.path, begun[0]).clear(count)
        for token in begun[2]:
            Stage(file.fs, file.path, token).clear()
    except Exception as error:  # a write that raises must have added nothing
        text = f"{file.path} is written, but its parts are still in {home_of(file.path)}: {error!r}"
        warnings.warn(text, stacklevel=1)
    return str(os.path.normpath(name or file.path))


def _into(draft: Any, file: Any) -> Any:
    placed = copy.copy(file)
    placed.fs = SimpleNamespace(open=lambda *_, **__: draft)
    return placed
