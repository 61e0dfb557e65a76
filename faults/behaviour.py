"""Jobs whose tasks have state, side effects, or code of their own.

The tasks here are pickled by value, with the globals that they use.
"""

from __future__ import annotations

import importlib
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import CancelledError
from pathlib import Path
from typing import Any

import cloudpickle
import numpy as np

from faults import kernels
from faults.jobs import SIZES, Answer, Job, digest_of, digest_of_words
from slackwater import fire_and_forget, wait
from slackwater.bench.kernels import Words, noise, scramble, summary
from slackwater.config.limits import KIB, MIB

cloudpickle.register_pickle_by_value(sys.modules[__name__])

UNCANCELLED_SECONDS = 600  # longer than any run, so a task that is not stopped is a hang
_uploading = threading.Lock()  # so that each task is submitted with one known module
_calls: list[int] = []


def _drawer(seed: int) -> Callable[[int], Any]:
    cards = [seed + 1, seed]  # not a generator, which tasks may not share

    def draw(index: int, seen: list[int] = []) -> Any:  # noqa: B006
        seen.append(index)
        _calls.append(index)
        return cards.pop(), seen[:], _calls[:]

    return draw


def stateful(job: Job) -> Answer:
    """Each task changes its function's closure, default and global, which no other may see."""
    seed, indices = job.random.randrange(2), range(4 * job.nodes)  # so jobs send equal functions
    draw = _drawer(seed)
    plain = job.client.map(draw, indices, pure=False)
    found = job.client.gather([*plain, *(job.submit(draw, index) for index in indices)])
    return digest_of(found), lambda: digest_of([(seed, [index], [index]) for index in indices] * 2)


def _model(entries: int, seed: int) -> dict[str, dict[str, Any]]:
    return {f"k{n}": {"weight": n * seed % 997, "tags": [n % 7]} for n in range(entries)}


def _score(model: dict[str, dict[str, Any]], index: int) -> tuple[int, int, int]:
    if index % 7 == 0:
        model[f"k{index}"]["tags"].append(index)
    if index % 11 == 0:
        del model[f"k{index + 1}"]
    if index % 13 == 0:
        model["k0"]["weight"] += 1
    tags = sum(len(entry["tags"]) for entry in model.values())
    return len(model), tags, model["k0"]["weight"]


def _hot_object(job: Job, entries: int) -> Answer:
    indices = range(job.random.choice((5, 60, 150)))
    if job.random.random() < 0.5:
        model = job.submit(_model, entries, job.seed)
    else:
        (model,) = job.client.scatter([_model(entries, job.seed)])
    found = job.client.gather([job.submit(_score, model, index, pace=0.002) for index in indices])

    def reference() -> str:
        deleted = [index % 11 == 0 for index in indices]
        return digest_of(
            [
                (entries - gone, entries - gone + (index % 7 == 0), int(index % 13 == 0))
                for index, gone in zip(indices, deleted, strict=True)
            ]
        )

    return digest_of(found), reference


def hot_object(job: Job) -> Answer:
    """Many tasks take one dict of dicts and lists. Some change it, and only they may see that."""
    return _hot_object(job, job.random.choice((500, 12_000)))


def large_hot_object(job: Job) -> Answer:
    return _hot_object(job, 150_000)


def _grow(mebibytes: int, seed: int) -> Words:
    return summary(
        np.concatenate([p[:64] for p in [noise(MIB, seed, n) for n in range(mebibytes)]])
    )


def _overwrite(part: Words, index: int) -> Words:
    part[index::97] = index
    return summary(part)


def growing(job: Job) -> Answer:
    """Tasks that need more than their like did, or that write into their input, start once."""
    sizes = [job.random.choice((1, 1, 8, 30)) for _ in range(2 * job.nodes)]
    size = job.random.choice((300 * KIB, 5 * MIB))
    part = job.submit(noise, size, job.seed)
    grown = [job.submit(_grow, each, job.seed) for each in sizes]
    written = [job.submit(_overwrite, part, index) for index in range(job.nodes)]
    found = job.client.gather([*grown, *written, job.submit(summary, part)])
    return digest_of_words(*found), lambda: digest_of_words(
        *(_grow(each, job.seed) for each in sizes),
        *(_overwrite(noise(size, job.seed), index) for index in range(job.nodes)),
        summary(noise(size, job.seed)),
    )


def _note_version(model: Words, path: Path) -> None:
    with path.open("a") as file:
        print(model[0], file=file)


def written(job: Job) -> Answer:
    """Tasks write files from an unseeded fit, and are waited for and let go. One fit made all.

    A worker that was given up may still write, so a file may have other versions too.
    """
    model = job.submit(kernels.unseeded_fit, job.random.choice(SIZES[1:]))
    paths = [Path(job.folder, f"{job.name}-{index}") for index in range(6)]
    for batch in (paths[:3], paths[3:]):
        writes = [job.submit(_note_version, model, path) for path in batch]
        wait(writes)
        for write in writes:
            if write.status != "finished":
                write.result()
        del writes, write
        time.sleep(0.7)  # in which the model may be lost
    versions = [set(path.read_text().split()) for path in paths]
    return "one fit" if set.intersection(*versions) else str(versions), lambda: "one fit"


def _fail() -> None:
    raise ZeroDivisionError("as planned")


def abandoned(job: Job) -> Answer:
    """A task that is running when it is let go, or when its sibling fails, is not cut short."""
    dropped = job.submit(noise, KIB, job.seed, pace=0.4)
    time.sleep(0.2)
    del dropped
    both = job.submit(max, job.submit(noise, KIB, job.seed, pace=0.4), job.submit(_fail))
    try:
        return repr(both.result()), lambda: "as planned"
    except ZeroDivisionError as error:
        return str(error), lambda: "as planned"


def _touch(path: Path) -> None:
    path.touch()


def fired(job: Job) -> Answer:
    """Work that is fired and forgotten happens."""
    path = Path(job.folder, job.name)
    witness = job.submit(abs, 1)  # fails if the session is lost
    fire_and_forget(job.submit(_touch, path, pace=0.2))
    while not path.exists():
        job.client.submit(abs, witness, pure=False).result()
        time.sleep(0.1)
    return "", str


def cancelled(job: Job) -> Answer:
    """Cancels a running task and a finished input. What was made from the input lives on."""
    size = job.random.choice(SIZES)
    source = job.submit(noise, size, job.seed)
    made = job.submit(scramble, source)
    wait(made)
    endless = job.submit(time.sleep, UNCANCELLED_SECONDS)
    follower = job.submit(repr, endless)
    time.sleep(0.3)
    job.client.cancel([endless, source])
    try:
        ending = follower.result()
    except CancelledError:
        ending = "cancelled"
    time.sleep(0.5)  # in which `made` may be lost
    return ending + digest_of_words(
        made.result()
    ), lambda: "cancelled" + digest_of_words(scramble(noise(size, job.seed)))


def _rates() -> list[int]:
    return [importlib.import_module("uploaded_rates").RATE] * 2000


def uploaded(job: Job) -> Answer:
    """Every client uploads a module of one name. A task runs the one it was submitted with."""
    rates, parts = (job.seed, job.seed + 1), []
    with _uploading, tempfile.TemporaryDirectory() as folder:
        for rate in rates:
            (module := Path(folder, "uploaded_rates.py")).write_text(f"RATE = {rate}\n")
            job.client.upload_file(module)
            parts += [job.submit(_rates, pace=0.05) for _ in range(2 * job.nodes)]
        wait(parts)
    time.sleep(0.7)  # in which parts may be lost, and others upload
    found = [part[0] for part in job.client.gather(parts)]
    return digest_of(found), lambda: digest_of([r for r in rates for _ in range(2 * job.nodes)])
