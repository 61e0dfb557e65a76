"""The names that users give their jobs."""

from __future__ import annotations

import uuid
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from dask.base import annotate, get_annotations

from slackwater.config.limits import MAX_JOB_NAME_CHARS
from slackwater.graph.expressions import SPAN, span_of


@contextmanager
def span(*tags: str) -> Iterator[str]:
    """Names the jobs that are submitted in the block. Nested names are joined with "/".

    It sets the annotation that dask.distributed's `span` does, so the two can be mixed.
    """
    if not tags:
        raise ValueError("span takes at least one name")
    outer: Any = get_annotations().get(SPAN)
    outer = outer if _name_in(outer) else {"name": (), "ids": ()}
    names, ids = tuple(map(checked_name, tags)), tuple(uuid.uuid4().hex for _ in tags)
    inner = {"name": (*outer["name"], *names), "ids": (*outer.get("ids", ()), *ids)}
    with annotate(**{SPAN: inner}):
        yield ids[-1]


def checked_name(name: object) -> str:
    if not isinstance(name, str):
        raise TypeError(f"a job's name must be text, not {type(name).__name__}")
    if not name.strip():
        raise ValueError("a job's name can't be empty")
    return _fitted(name)


def span_name(graph: Any = None) -> str:
    """Of the span that is open, or else the one in which the graph was built. "" for none."""
    name = _name_in(get_annotations().get(SPAN))
    return name or ("" if graph is None else _name_in(span_of(graph)))


def _name_in(annotation: Any) -> str:
    """Anyone may use the annotation for something else."""
    tags = annotation and isinstance(annotation, Mapping) and annotation.get("name")
    return _fitted("/".join(map(str, tags))) if isinstance(tags, tuple) else ""


def _fitted(name: str) -> str:
    name = name.strip().encode(errors="backslashreplace").decode()
    return name if len(name) <= MAX_JOB_NAME_CHARS else f"{name[: MAX_JOB_NAME_CHARS - 1]}…"
