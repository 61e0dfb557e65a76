"""Jobs on what users leave on the cluster: names, and results that can't be made again."""

from __future__ import annotations

import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from dask.delayed import delayed

from faults import kernels
from faults.jobs import SIZES, Answer, Job, digest_of_words
from faults.record import Original
from slackwater import Future, wait
from slackwater.bench.kernels import noise, scramble, summary
from slackwater.config.limits import MIB

NAMES = "versions-of-"  # and then the client that alone publishes it
_versions: Counter[str] = Counter()
_numbering = threading.Lock()


def save(job: Job, spilling: bool) -> list[Original]:
    """Those that are `spilling` don't fit in memory, and have two copies each."""
    sizes = [8 * MIB] * 10 * job.nodes if spilling else [*SIZES[1:], *SIZES[1:], *SIZES[1:]]
    originals = []
    for index, size in enumerate(sizes):
        name, copies = f"original-{job.seed}-{index}", 2 if spilling or index % 2 else 1
        if job.folder and index % 4 == 0:
            (ticket := Path(job.folder, name)).touch()
            future = job.submit(kernels.unseeded_once, size, ticket)
        else:
            future = job.submit(kernels.unseeded_fit, size)
        value = future.result()
        if copies > 1:
            job.client.replicate([future], n=copies)
        job.client.publish_dataset(future, name=name)
        digests = digest_of_words(value), digest_of_words(kernels.checksum(value))
        originals.append(Original(name, copies, *digests))
    return originals


def read_every_copy(job: Job, original: Original) -> Answer:
    """The client reads the bytes, and so does a task on each worker that is said to hold them."""
    future: Future[Any] = job.client.get_dataset(original.name)
    found = digest_of_words(future.result())
    reads = [
        job.client.submit(
            kernels.checksum, future, workers=[holder], allow_other_workers=True, pure=False
        )
        for holder in job.client.who_has([future])[future.key]
    ]
    sums = {digest_of_words(each) for each in job.client.gather(reads)} - {original.checksum}
    return found + "".join(sums), lambda: original.digest


def use_original(job: Job) -> Answer:
    """Makes the cluster want a result that it can't make again, while its holder may be away."""
    original = job.random.choice(job.originals)
    job.copies = original.copies
    read = job.submit(kernels.checksum, job.client.get_dataset(original.name))
    return digest_of_words(read.result()), lambda: original.checksum


def publish(job: Job) -> Answer:
    """Replaces this client's name with its next version, which is now and then nothing."""
    name = NAMES + job.user
    for _ in range(3):
        with _numbering:
            _versions[name] += 1
            version = _versions[name]
        if version % 5 == 0:
            with job.call("unpublish", name, version):
                job.client.unpublish_dataset(name)
            continue
        size = job.random.choice(SIZES[:3])
        if job.random.random() < 0.5:
            future = job.client.scatter(kernels.versioned(version, size), hash=False)
        else:
            future = job.submit(kernels.versioned, version, size)
        with job.call("publish", name, version):
            job.client.publish_dataset(future, name=name, override=True)
    return "", str


def read_published(job: Job) -> Answer:
    """`faults.names` judges which version each read gave. Here it must be one whole version."""
    spoilt = []
    for name in (f"{NAMES}c{index}" for index in range(job.clients)):
        with job.call("read", name) as call:
            if (future := job.client.get_dataset(name, None)) is not None:
                value = future.result()
                call.version = int(value[0])
                if value.tobytes() != kernels.versioned(call.version, value.nbytes).tobytes():
                    spoilt.append(name)
    time.sleep(0.05)
    return " ".join(spoilt), str


def persisted(job: Job) -> Answer:
    """Persisted parts are used twice, the second time through a name, after the first handles."""
    size, indices = job.random.choice(SIZES), range(2 * job.nodes)
    parts = job.client.persist([delayed(noise)(size, job.seed, i) for i in indices])
    first = job.client.gather(job.client.compute([delayed(summary)(p) for p in parts]))
    wait(parts)
    job.client.publish_dataset(parts, name=(name := f"parts-{job.seed}"))
    del parts
    time.sleep(0.5)  # in which parts may be lost
    parts = job.client.get_dataset(name)
    job.client.unpublish_dataset(name)
    second = job.client.gather(job.client.compute([delayed(scramble)(p) for p in parts]))

    def reference() -> str:
        parts = [noise(size, job.seed, i) for i in indices]
        return digest_of_words(*map(summary, parts), *map(scramble, parts))

    return digest_of_words(*first, *second), reference
