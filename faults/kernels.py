"""What the jobs' tasks do. They are pickled by value, so workers need not have this package."""

from __future__ import annotations

import ctypes
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from xxhash import xxh3_64_intdigest

from slackwater.bench import kernels
from slackwater.bench.kernels import Words
from slackwater.system import writes
from slackwater.task import worker

T = TypeVar("T")

TRACE_VARIABLE = "FAULTS_TRACE"  # a file, in which a node's tasks note that they ran


def traced(name: str, pace: float, function: Callable[..., T], *arguments: Any) -> T:
    _note(name, "started")
    try:
        result: T = kernels.at_pace(pace, noting_effect, name, function, *arguments)
    except BaseException as error:
        _note(name, "raised" if isinstance(error, Exception) else "unwound")
        raise
    _note(name, "finished")
    return result


def noting_effect(name: str, function: Callable[..., T], *arguments: Any) -> T:
    result = function(*arguments)
    if writes.page is not None and writes.page.effects:
        _note(name, "acted")
    return result


def _note(name: str, event: str) -> None:
    if path := os.environ.get(TRACE_VARIABLE):
        key = worker.task._link.task if worker.task else 0
        _append_unseen(path, f"{name} {key} {event} {time.monotonic():.3f}\n".encode())


def _append_unseen(path: str, line: bytes) -> None:
    """Through libc's own functions, or the gate would mark every traced task as a writer."""
    libc = ctypes.CDLL("libc.so.6")
    file = libc.open(path.encode(), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    assert libc.write(file, line, len(line)) == len(line)
    libc.close(file)


def mix(part: Words, other: Words) -> Words:
    return kernels.scramble(part + other)


def stir(part: Words, statistics: Words) -> Words:
    """Needs no memory but its result's."""
    product: Words = part * (statistics[0] | 1)
    return product


def halves(part: Words) -> tuple[Words, Words]:
    """Two views of one new array."""
    whole = ~part
    return whole[: len(whole) // 2], whole[len(whole) // 4 :]


def spoke(hub: Words, index: int) -> Words:
    return kernels.scramble(kernels.summary(hub) + index)


def checksum(*values: Words | tuple[Words, ...]) -> Words:
    """Unlike a summary, it also depends on where each word is."""
    parts = [part for each in values for part in (each if isinstance(each, tuple) else [each])]
    return kernels.noise(512, *(xxh3_64_intdigest(part.data) for part in parts))


def text(seed: int, index: int) -> str:
    return " ".join(f"wörd{number % 5000}" for number in kernels.noise(40_000, seed, index))


def vocabulary(text: str) -> set[str]:
    return set(text.split())


def common(*vocabularies: set[str]) -> frozenset[str]:
    return frozenset(vocabularies[0].intersection(*vocabularies[1:]))


def counts(text: str, ignored: frozenset[str]) -> dict[str, int]:
    found: dict[str, int] = {}
    for word in text.split():
        if word not in ignored:
            found[word] = found.get(word, 0) + 1
    return found


def merge(*tallies: dict[str, int]) -> dict[str, int]:
    merged: dict[str, int] = {}
    for tally in tallies:
        for word, count in tally.items():
            merged[word] = merged.get(word, 0) + count
    return merged


def unseeded_fit(size: int, *_: Words) -> Words:
    return kernels.noise(size, int.from_bytes(os.urandom(8)))


def unseeded_once(size: int, ticket: Path) -> Words:
    """Stands for taking a message off a queue: a second try raises."""
    ticket.unlink()
    return unseeded_fit(size)


def versioned(version: int, size: int) -> Words:
    words = kernels.noise(size, version)
    words[0] = version
    return words


def predict(part: Words, model: Words) -> Words:
    """Starts with the model's first word, which names its version."""
    return kernels.concatenate(model[:1], kernels.summary(part, model), part[:512])


def refit(model: Words, statistics: Words) -> Words:
    """Like a prediction, it starts with the model's version."""
    return kernels.concatenate(model[:1], statistics)


def blend(size: int, seed: int, index: int, *inputs: Words) -> Words:
    """Also writes into its inputs, which no other user of them may see."""
    digests = [xxh3_64_intdigest(each.data) for each in inputs]
    for each in inputs:
        each[0] = index
    return kernels.noise(size, seed, index, *digests)


def refuse(*_: Any) -> Words:
    raise ZeroDivisionError("as planned")


def count(*parts: Words) -> int:
    return len(parts)
