"""Jobs whose tasks and clients work together: locks, queues, tasks of tasks, plugins and users.

The tasks here are pickled by value.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import secrets
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import cloudpickle
from dask.utils import SerializableLock

from faults import kernels
from faults.jobs import Answer, Job, digest_of, digest_of_words
from slackwater import (
    Client,
    ClusterError,
    Event,
    Lock,
    Queue,
    Semaphore,
    Variable,
    WorkerPlugin,
    wait,
    worker_client,
)
from slackwater.bench.kernels import Words, noise, scramble, total
from slackwater.config.limits import KIB, MIB
from slackwater.net.tokens import new_ticket, user_token

cloudpickle.register_pickle_by_value(sys.modules[__name__])

HOLD_SECONDS = 0.05


def _hold(lock: Any, seats: list[Path], witness: Path) -> None:
    """The kernel's own locks are the judge: a frozen process keeps one, and a dead one does not."""
    with lock:
        for seat in seats:
            with seat.open("a") as file, contextlib.suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return time.sleep(HOLD_SECONDS)
        witness.touch()  # which outlasts a task whose result is thrown away


def locked(job: Job) -> Answer:
    """Tasks and the client take turns at a lock or a semaphore."""
    leases, witness = job.random.choice((1, 1, 2)), Path(job.folder, f"{job.name}-held-twice")
    seats = [Path(job.folder, f"{job.name}-seat-{index}") for index in range(leases)]
    lock = Lock(job.name, job.client) if leases == 1 else Semaphore(leases, job.name, job.client)
    holders = [job.submit(_hold, lock, seats, witness) for _ in range(4 * job.nodes)]
    for _ in range(3):
        _hold(lock, seats, witness)
    job.client.gather(holders)
    return "", lambda: "held twice" if witness.exists() else ""


def serialised(job: Job) -> Answer:
    """Calls of one `map` take turns at Dask's own lock."""
    seat, witness = (Path(job.folder, f"{job.name}-{name}") for name in ("seat", "held-twice"))
    locks = [SerializableLock()] * (4 * job.nodes)
    job.client.gather(job.client.map(_hold, locks, seats=[seat], witness=witness, pure=False))
    return "", lambda: "held twice" if witness.exists() else ""


def _produce(queue: Queue, start: Event, index: int) -> None:
    start.wait()
    queue.put((index, secrets.token_hex(8)))


def queued(job: Job) -> Answer:
    """Each value goes to one getter, in order. A task that runs again puts another value."""
    numbers, tokens = (Queue(f"{job.name}-{name}", job.client) for name in ("numbers", "tokens"))
    start, indices = Event(job.name, job.client), list(range(job.nodes))
    producers = [job.submit(_produce, tokens, start, index) for index in indices]
    start.set()
    with ThreadPoolExecutor(2) as pool:
        getters = [pool.submit(lambda: [numbers.get() for _ in range(15)]) for _ in range(2)]
        for number in range(30):
            numbers.put(number)
            time.sleep(0.01)
    first, second = (getter.result() for getter in getters)
    job.client.gather(producers)
    made = Counter(tokens.get(batch=True))
    found = {
        "numbers": sorted(first + second) == list(range(30)) and not numbers.qsize(),
        "order": first == sorted(first) and second == sorted(second),
        "tokens": sorted({index for index, _ in made}) == indices and max(made.values()) == 1,
    }
    return " ".join(name for name, right in found.items() if not right), str


def _read(variable: Variable) -> Words:
    with worker_client():
        return scramble(variable.get().result())


def variable(job: Job) -> Answer:
    """A variable gives what was last set, and keeps a future that nothing else holds."""
    shared, seen = Variable(job.name, job.client), []
    try:
        for version in range(3):
            shared.set(job.submit(noise, 300 * KIB, job.seed, version))
            time.sleep(0.2)
            seen.append(shared.get().result())
        seen.append(job.submit(_read, shared).result())
    finally:
        shared.delete()
    versions = [noise(300 * KIB, job.seed, version) for version in range(3)]
    return digest_of_words(*seen), lambda: digest_of_words(*versions, scramble(versions[-1]))


def _descend(depth: int, *path: int) -> Words:
    if not depth:
        time.sleep(0.05)
        return noise(8 * KIB, *path)
    with worker_client() as client:
        children = [client.submit(_descend, depth - 1, *path, index) for index in range(3)]
        return total(*client.gather(children))


def nested(job: Job) -> Answer:
    """Tasks start tasks, and wait for them."""

    def alone(depth: int, *path: int) -> Words:
        if not depth:
            return noise(8 * KIB, *path)
        return total(*(alone(depth - 1, *path, index) for index in range(3)))

    found = job.submit(_descend, 2, job.seed).result()
    return digest_of_words(found), lambda: digest_of_words(alone(2, job.seed))


def ranks(job: Job) -> Answer:
    """Calls that start together give their answer or a clear error, and none starts twice."""
    indices = range(2)
    names = [f"{job.name}/rank-{index}" for index in indices]
    call = [0.4] * 2, [noise] * 2, [KIB] * 2, [job.seed] * 2, indices
    found = job.client.gather(job.client.map_together(kernels.traced, names, *call))
    return digest_of_words(*found), lambda: digest_of_words(
        *(noise(KIB, job.seed, index) for index in indices)
    )


def iterated(job: Job) -> Answer:
    """A loop whose arguments outweigh its result, which is therefore saved in their place."""
    steps = range(30)
    state = job.submit(noise, 8 * KIB, job.seed)
    for step in steps:
        state = job.submit(kernels.checksum, state, noise(MIB, job.seed, step))
        wait(state)

    def reference() -> str:
        state = noise(8 * KIB, job.seed)
        for step in steps:
            state = kernels.checksum(state, noise(MIB, job.seed, step))
        return digest_of_words(state)

    time.sleep(0.5)  # in which it may be lost
    return digest_of_words(state.result()), reference


class _Marker(WorkerPlugin):
    def __init__(self, variable: str, value: str) -> None:
        self._variable, self._value = variable, value

    def setup(self, worker: Any) -> None:
        os.environ[self._variable] = self._value


def set_up(job: Job) -> Answer:
    """A plugin reaches every task process, those of restarted workers too, before its next task."""
    name, indices = f"FAULTS_PLUGIN_{job.user}", range(6 * job.nodes)
    try:
        job.client.register_plugin(_Marker(name, job.name), name=name)
    except ClusterError as error:  # it is registered all the same
        if "left before" not in str(error):
            raise
    found = job.client.gather([job.submit(os.getenv, name, pace=0.05) for _ in indices])
    return digest_of(found), lambda: digest_of([job.name for _ in indices])


def guest(job: Job) -> Answer:
    """A user with a token can't unpublish another's name, and a revoked token stays revoked."""
    operator, name, ticket = job.client, f"guest-of-{job.user}", new_ticket()
    address, token = job.address, user_token(operator.link.token, ticket)
    operator.ask("set_user", name=name, ticket=ticket)
    allowed = []
    with Client(address, token=token, set_as_default=False, timeout=120) as client:
        with contextlib.suppress(ClusterError):
            client.unpublish_dataset(job.originals[0].name)
            allowed.append("unpublishing")
        answer = client.submit(noise, KIB, job.seed).result()
    operator.ask("set_user", name=name, ticket=0)
    time.sleep(0.5)  # in which the scheduler may be replaced
    with contextlib.suppress(PermissionError):
        Client(address, token=token, set_as_default=False, timeout=120).close()
        allowed.append("connecting")
    found = " ".join([*allowed, digest_of_words(answer)])
    return found, lambda: digest_of_words(noise(KIB, job.seed))
