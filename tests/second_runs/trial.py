"""Runs random programs on a real cluster, loses their results, and judges what follows."""

import os
import subprocess
from collections import Counter, defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path
from random import Random
from unittest.mock import patch

from slackwater import DataLost, ResultDiverged, wait
from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually
from tests.libraries.databases import execute, postgres
from tests.libraries.s3 import S3
from tests.second_runs import programs, world
from tests.second_runs.steps import Spot

PATIENCE = 120
AWS = {
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_DEFAULT_REGION": "us-east-1",
}


@contextmanager
def servers(folder):
    """Gives a fleet that is yet to start, S3, and PostgreSQL's URI."""
    with ExitStack() as stack:
        stack.enter_context(patch.dict(os.environ, AWS))
        s3, uri = stack.enter_context(S3()), stack.enter_context(postgres()).format("owner")
        fleet = stack.enter_context(Fleet(folder))
        (folder / "temporary").mkdir()  # or the programs' folders would be in it
        fleet.environment["TMPDIR"] = str(folder / "temporary")
        source = Path(__file__).with_name("static.c")
        subprocess.run(["cc", "-static", "-o", folder / "static", source], check=True)
        yield fleet, s3, uri


class Trial:
    def __init__(self, fleet, s3, uri, client):
        self.fleet, self.client, self._s3, self._uri = fleet, client, s3, uri
        self.programs, self.futures = {}, {}  # by name, as are the next three
        self.news = defaultdict(list)  # from each run: "began", and then its value
        self.effects, self.left = {}, {}
        self.faults, self.outcomes = [], Counter()
        self._gate = fleet.folder / "gate"
        s3.before = self._hear

    def _hear(self, _, key):
        if key.startswith("news/"):
            _, name, news = key.split("/")
            self.news[name].append(news)

    def _look(self, name):
        return world.look(self.programs[name], self._s3, self.client)

    def _take(self, steps):
        with self.client.as_current():
            for step in steps:
                step.take()

    def add(self, seed, labels=()):
        home = "temporary" if Random(f"home {seed}").random() < 0.2 else "out"
        (folder := self.fleet.folder / home / f"p{seed}").mkdir(parents=True)
        endpoint, static = self._s3.options["endpoint_url"], str(self.fleet.folder / "static")
        at = Spot(folder, "", "", "", endpoint, self._uri, static)
        program = self.programs[folder.name] = programs.draw(seed, at, labels)
        if "postgres" in program.families:
            execute(self._uri, f"create schema {folder.name}")
        self._take(program.before)
        self.left[folder.name] = self._look(folder.name)

    def run_first(self):
        gate = self.client.submit(eventually, self._gate.exists, 10 * PATIENCE, key="gate")
        self.futures = {name: it.submit(self.client, gate) for name, it in self.programs.items()}
        eventually(self._have_all_ended, PATIENCE)
        shown = [self.futures[name] for name, it in self.programs.items() if it.shape != "unseen"]
        wait(shown, timeout=PATIENCE)

    def _have_all_ended(self):
        have_returned = all(len(self.news[name]) > 1 for name in self.programs)
        return have_returned and sum(map(len, self.client.processing().values())) == 1

    def do_later_work(self):
        for name, program in self.programs.items():
            assert len(self.news[name]) == 2, (program, self.news[name])
            if program.shape == "read":
                self.client.submit(len, self.futures[name]).result(PATIENCE)
            self.effects[name] = world.changes(self.left[name], self._look(name))
            self._take(program.later)
            self.left[name] = self._look(name)

    def ask_again(self):
        self._gate.touch()
        ask = self.client.submit
        return {name: ask(str.strip, each, pure=False) for name, each in self.futures.items()}

    def judge(self, answers, is_saved):
        wait(list(answers.values()), timeout=PATIENCE)
        for name, answer in answers.items():
            error = answer.exception()
            self.outcomes[type(error).__name__ if error else "value"] += 1
            self.outcomes["second runs"] += self.news[name].count("began") > 1
            for fault in self._faults(name, error, error or answer.result(), is_saved):
                self.faults.append(f"{fault}\n    {self.programs[name]}")

    def _faults(self, name, error, value, is_saved):
        program, first = self.programs[name], self.news[name][1]
        kinds = {kind for kind, _ in self.effects[name]} - {"folder"}
        changes = world.changes(self.left[name], now := self._look(name))
        self.left[name] = now
        # What a first run that changed nothing did not do, the second does not repeat.
        may_add = {"folder", *(["file", "object", "table"] if not kinds else [])}
        for (kind, what), (old, new) in changes.items():
            if kind == "file" and kind in may_add and world.is_appended(old, new):
                continue
            if old is not None:
                yield f"an older {kind} changed: {what} from {old!r:.90} to {new!r:.90}"
            elif kind not in may_add:
                yield f"a new {kind} appeared: {what}"
        is_fair_to_differ = program.shape == "unseen" and program.later and not kinds
        if not error and value.lower() != first.lower() and not is_fair_to_differ:
            yield f"another value: {value}, and at first {first}"
        if is_saved and kinds and program.is_surely_marked and self.news[name].count("began") > 1:
            yield "it ran again, though its result should have been saved"
        if error and program.must_get_through and first.endswith("-"):
            yield f"a needless error: {error!r:.200}"
        elif error and not isinstance(error, DataLost | ResultDiverged):
            yield f"a strange error: {error!r:.200}"
