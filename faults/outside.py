"""Jobs that change files outside the cluster, and then look at them. They need a shared folder.

The tasks here are pickled by value.
"""

from __future__ import annotations

import shutil
import sys
import time
from pathlib import Path
from typing import Any

import cloudpickle
from dask.base import annotate

from faults import kernels
from faults.jobs import SIZES, Answer, Job
from slackwater import Future, wait
from slackwater.bench.kernels import Words, noise
from slackwater.config.limits import KIB

cloudpickle.register_pickle_by_value(sys.modules[__name__])

LINES = 5  # of each file
LOSS_SECONDS = 1.5  # for which results are held, so that they may be lost
SPIN_SECONDS = 1.2  # of a core
STEADY_SECONDS = 5.0  # longer than a lease


def _clear(folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()


def _write(folder: Path, index: int, part: Words, _: None) -> None:
    with (folder / str(index)).open("w", buffering=1) as file:
        for word in part[:LINES]:
            print(word, file=file)
            time.sleep(0.03)


def _succeed(futures: list[Future[Any]]) -> None:
    """Unlike `gather`, it fetches nothing."""
    wait(futures)
    for future in futures:
        if future.status != "finished":
            future.result()


def exported(job: Job) -> Answer:
    """One task clears a folder and others fill it. It is full from when they have finished."""
    folder, indices = Path(job.folder, job.name), range(3 * job.nodes)
    cleared = job.submit(_clear, folder)
    parts = [job.submit(noise, 64 * KIB, job.seed, index) for index in indices]
    writes = [job.submit(_write, folder, i, part, cleared) for i, part in enumerate(parts)]
    del cleared, parts

    def look() -> dict[int, list[int]]:
        return {int(f.name): [*map(int, f.read_text().split())] for f in folder.iterdir()}

    _succeed(writes)
    looks = [look()]
    time.sleep(LOSS_SECONDS)
    looks.append(look())
    job.submit(len, writes).result()
    looks.append(look())
    expected = {index: noise(64 * KIB, job.seed, index)[:LINES].tolist() for index in indices}
    return str([sorted(i for i in indices if each.get(i) != expected[i]) for each in looks]), (
        lambda: str([[]] * len(looks))
    )


def _append(path: Path, index: int) -> None:
    with path.open("a") as file:
        print(index, file=file)
    time.sleep(0.2)


def appended(job: Job) -> Answer:
    """Tasks that are marked `once` add a row each. Even if some fail, no row is there twice."""
    path, indices = Path(job.folder, job.name), range(3 * job.nodes)
    path.touch()
    with annotate(once=True):
        appends = [job.submit(_append, path, index) for index in indices]
    wait(appends)
    time.sleep(LOSS_SECONDS)
    rows = sorted(map(int, path.read_text().split()))
    if len(set(rows)) == len(rows):
        job.client.gather(appends)
    return str(rows), lambda: str(list(indices))


def unseeded_read(source: Path, size: int) -> Words:
    words = noise(size, day := int(source.read_text()))
    words[0] = day
    return words


def snapshot(job: Job) -> Answer:
    """Parts are read, and held or published. Their source is then refreshed in place."""
    (source := Path(job.folder, job.name)).write_text("1")
    size = job.random.choice(SIZES)
    parts = [job.submit(unseeded_read, source, size) for _ in range(2 * job.nodes)]
    _succeed(parts)
    (newer := source.with_suffix(".new")).write_text("2")
    newer.replace(source)
    if is_published := job.random.random() < 0.5:
        job.client.publish_dataset(parts, name=f"parts-{job.seed}")
        del parts
    time.sleep(LOSS_SECONDS)
    if is_published:
        parts = job.client.get_dataset(f"parts-{job.seed}")
        job.client.unpublish_dataset(f"parts-{job.seed}")
    return str({int(part[0]) for part in job.client.gather(parts)}), lambda: "{1}"


def steady(job: Job) -> Answer:
    """A task that outlasts a lease, and so shows whether a scheduler's absence stops it."""
    return str(job.submit(abs, -1, pace=STEADY_SECONDS).result()), lambda: "1"


def _add_and_spin(path: Path, index: int) -> None:
    kernels.noting_effect(f"{path.name}/_add_and_spin-{index + 1}", _append, path, index)
    until = time.thread_time() + SPIN_SECONDS
    while time.thread_time() < until:
        pass


def lingering(job: Job) -> Answer:
    """Unmarked tasks add a row and then compute, for long on a machine that crawls.

    Only a lost run may add its row twice, which the trace shows.
    """
    path, indices = Path(job.folder, job.name), range(job.nodes)
    job.client.gather([job.submit(_add_and_spin, path, index) for index in indices])
    return str(sorted(set(map(int, path.read_text().split())))), lambda: str(list(indices))
