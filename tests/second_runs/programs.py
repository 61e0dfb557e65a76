"""Random tasks, each with the work that comes before it and the work that comes after."""

import http.client
import os
import pickle
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from hashlib import sha256
from random import Random

from slackwater import worker_client
from tests.second_runs.steps import BLIND, FAMILIES, READS, STEPS, Spot

LARGE = 300_000  # too large to be saved but for the allowance
NAMES = ["a", "b"]
WEIGHTS = {"files": 5, "names": 4, "programs": 5, "s3": 2, "shared": 2}  # the others have 1
MAKERS = {  # the steps that give a family's others something to work on
    "files": ["w"],
    "names": ["w", "subfolder"],
    "programs": ["w"],
    "frames": ["to_csv", "to_parquet"],
    "arrays": ["save", "new Zarr"],
    "hdf": ["w"],
    "s3": ["put"],
    "shared": ["set", "put", "signal", "publish"],
}
SHAPES = [  # what has become of the result before it is lost
    "held",
    "read",
    "freed",  # once another large result was made of it
    "unseen",  # by anyone: its only taker waits for a gate
]
KEEP_FILES_OPEN = "kept handle", "scratch and a log"
UNMARKED = *KEEP_FILES_OPEN, "touch", "utime", "chmod"
FORKABLE = "files", "names", "programs", "sqlite with a log"


@dataclass(frozen=True)
class Step:
    label: str
    at: Spot
    way: str = "directly"

    def __repr__(self):
        return f"<{self.label} on {self.at.name} {self.way}>"

    def take(self):
        """Returns the name of its error, and what it saw."""
        if self.way != "directly":
            return WAYS[self.way](replace(self, way="directly"))
        try:
            return "", STEPS[self.label](self.at)
        except Exception as error:
            return type(error).__name__, None


def in_a_thread(step):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(step.take).result()


def in_a_child_task(step):
    with worker_client() as client:
        return client.submit(step.take, pure=False).result()


def in_a_fork(step):
    source, sink = os.pipe()
    if not (child := os.fork()):
        try:
            os.write(sink, pickle.dumps(step.take()))
        finally:
            os._exit(0)
    os.close(sink)
    with open(source, "rb") as pipe:
        outcome = pickle.load(pipe)
    os.waitpid(child, 0)
    return outcome


WAYS = {"in a thread": in_a_thread, "in a child task": in_a_child_task, "in a fork": in_a_fork}


@dataclass(frozen=True)
class Program:
    at: Spot
    families: list
    before: list
    steps: list
    later: list
    returns_what_it_saw: bool
    shape: str

    def __repr__(self):
        work = f"{self.steps} after {self.before}, and then {self.later}"
        name = "/".join(self.at.folder.parts[-2:])
        return f"{name} ({self.shape}, sees: {self.returns_what_it_saw}): {work}"

    @property
    def must_get_through(self):
        """Whether it only reads what stays as it is, and writes blindly."""
        labels = {step.label for step in self.steps}
        reads, writes = labels & READS, labels & BLIND
        may_differ = self.later or (reads and writes and self.returns_what_it_saw)
        return labels == reads | writes and not may_differ

    @property
    def is_surely_marked(self):
        """If it changes anything."""
        return not any(step.label.endswith(UNMARKED) for step in self.steps)

    def submit(self, client, gate):
        future = client.submit(self.run, key=self.at.folder.name)
        if self.shape == "unseen":
            return client.submit(lambda value, _: value, future, gate)
        return client.submit(str.lower, future) if self.shape == "freed" else future

    def run(self):
        self._tell("began")
        outcomes = [step.take() for step in self.steps]
        errors = ",".join(error for error, _ in outcomes if error)
        seen = outcomes if self.returns_what_it_saw else [error for error, _ in outcomes]
        value = f"{sha256(repr(seen).encode()).hexdigest()}-{errors}"
        self._tell(value)
        return value.ljust(LARGE)

    def _tell(self, news):
        """By a GET, which is no side effect."""
        server = http.client.HTTPConnection(self.at.s3.removeprefix("http://"))
        server.request("GET", f"/bucket/news/{self.at.folder.name}/{news}")
        server.getresponse().read()
        server.close()


def draw(seed, at, labels=()):
    """Its task begins with the steps that have these labels."""
    random = Random(seed)
    weights = [WEIGHTS.get(each, 1) for each in FAMILIES]
    families = [each.partition(":")[0] for each in labels]
    families += random.choices(list(FAMILIES), weights, k=random.choice([0, 0, 1]) + (not labels))
    known = [label for each in families for label in FAMILIES[each]]
    changes = [each for each in known if each not in READS and not each.endswith(KEEP_FILES_OPEN)]
    makers = [f"{each}: {maker}" for each in families for maker in MAKERS.get(each, ["insert"])]

    def step(label, text, ways=("directly",)):
        name, other = random.sample(NAMES, 2) if random.random() < 0.4 else NAMES
        way = random.choice(ways)
        if way == "in a fork" and not label.startswith(FORKABLE):
            way = "directly"
        return Step(label, replace(at, name=name, other_name=other, text=text), way)

    ways = ["directly"] * 9 + list(WAYS)
    own = [*labels, *random.choices(known, k=random.choice([0, 0, 1, 2]) + (not labels))]
    filled = random.choice([0.0, 0.6, 1.0, 1.0])
    before = [(each, name) for each in makers for name in NAMES if random.random() < filled]
    later = random.choices(changes + makers, k=random.choice([0, 1, 2, 3]))
    return Program(
        at,
        families,
        [Step(each, replace(at, name=name, text="older")) for each, name in before],
        [step(each, "task", ways) for each in own],
        [step(each, "later work") for each in later],
        returns_what_it_saw=random.random() < 0.5,
        shape=random.choice(SHAPES),
    )
