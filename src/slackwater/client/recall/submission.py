"""Names one submission's tasks, and puts the results of equal ones in their place."""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Iterator
from contextlib import nullcontext, suppress
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from slackwater.client.errors import ClusterError
from slackwater.client.recall import overwriting, replay
from slackwater.client.recall.files import Files
from slackwater.client.recall.modules import NO_MODULES, Modules
from slackwater.client.recall.names import Namer
from slackwater.client.recall.replay import Replay
from slackwater.client.recall.resuming import Resuming
from slackwater.client.recall.set_up import set_up_of
from slackwater.client.session.holds import Lease
from slackwater.client.session.outgoing import UNNUMBERED, pieces
from slackwater.client.session.state import Session
from slackwater.graph import Batch, compile_literals
from slackwater.graph.batch import result_keys
from slackwater.protocol import recall as steps
from slackwater.protocol.base import basis_of, session_of
from slackwater.protocol.clients import Submit, TaskSpec, Want
from slackwater.protocol.kits import read_kit
from slackwater.protocol.recall import FOUND, NAMED, OUTCOMES, Finding
from slackwater.serialization import class_data
from slackwater.serialization.class_news import Bulletin
from slackwater.system.collector import collector_paused
from slackwater.system.installed import packages_digest
from slackwater.system.versions import digest_of, package_folders, packages_in

_FREED = Finding.FREED, Finding.FETCHED

_numbers = itertools.count(1)


def _namer_for_cache(session: Session, own: object) -> Namer:
    """`own` is what the client gives its tasks apart from their payloads."""
    answer = session.ask("recall", {"step": steps.Survey()})
    found, modules = msgspec.convert(answer, steps.Surroundings), Modules()
    runs, set_up = set_up_of(session, found.of_plugins, modules)
    # With no worker to ask, only an answer that this client's own packages give is right.
    of_workers = found.packages or [packages_digest(packages_in(package_folders()))]
    surroundings = digest_of(found.common, modules.packages, of_workers, own, runs)
    return Namer(modules, Files(), surroundings, set_up, found.plugins, of_workers)


class Submission:
    def __init__(self, session: Session, kit: bytes, is_cached: bool) -> None:
        self.found: dict[Hashable, Lease] = {}  # the outputs that need no task
        self.steps: int | None = None  # of the tasks that are left, if any were left out
        self._session, self._is_cached, self._replay = session, is_cached, replay.current
        self._number, self._has_looked = next(_numbers), False
        self._leases: list[Lease] = []
        self._outcomes = Counter[str]()
        self._untold: dict[str, int] = self._outcomes  # to the job
        self._bulletin = Bulletin()
        run = self._replay
        self._script = run.script if run else 0
        set_up = run.set_up if run else 0
        shipped = read_kit(kit)
        packages = [(each.name, each.digest) for each in shipped.packages]
        own = shipped.variables, packages, set_up  # all that a script's runs must agree on
        self.namer = _namer_for_cache(session, own) if is_cached else Namer(NO_MODULES, None, 0)
        self._own = [digest_of(*own)] if any(own) else []
        self._resuming: Resuming | None = None

    def batches(self, batches: Iterable[Batch], kept: Collection[int] = ()) -> Iterator[Batch]:
        """Those that are left to send. The literals that are `kept` are sent even if none is."""
        run, named = self._replay, map(self._named, batches)
        if run:
            run.look_at_files(self._session)
            self._resuming = run.resuming(self._session)
            if self._resuming is None and (overwrite := overwriting.pending.get()):
                overwrite.go_ahead()
        if self._is_cached or self._resuming:
            with collector_paused():
                named = iter(self._without_known(list(named), kept))  # type: ignore[assignment]
        return map(partial(self._hold_inputs, run), named) if run and run.unheld else named

    def sign(self, submit: Submit, batch: Batch) -> None:
        submit.names = batch.names
        if batch.tasks and self._is_cached:  # with a count of none, the names still matter
            submit.recalled, self._untold = self._untold or {steps.HITS: 0}, {}
        if self._replay and batch.tasks:
            self._replay.sign(submit)

    def end(self) -> None:
        """Once its batches have been sent, or never will be."""
        if self._has_looked and self._session.error is None:
            with suppress(ClusterError):
                is_last = self._replay is not None and not self._replay.is_looking
                taken = steps.Taken(self._number, dict(self._outcomes), is_last)
                self._session.pose("recall", {"step": taken})
        self._leases.clear()

    def _named(self, batch: Batch) -> Batch:
        with self._replay.lock if self._replay else nullcontext():
            self.namer.name_all(batch)
            if self._replay:
                self._replay.named += len(batch.tasks)
        batch.names = self._names(batch.tasks)
        return batch

    def _names(self, tasks: list[TaskSpec]) -> bytes:
        names = self.namer.names
        return b"".join([NAMED.pack(names[e.key].packed(), self._basis(e.deps)) for e in tasks])

    def _basis(self, keys: Iterable[int]) -> int:
        inputs = sorted(itertools.filterfalse(self.namer.literals.__contains__, keys))
        return basis_of(self._own + inputs)

    def _hold_inputs(self, run: Replay, batch: Batch) -> Batch:
        if taken := run.unheld.intersection(key for task in batch.tasks for key in task.deps):
            run.unheld -= taken
            self._hold(sorted(taken))
        return batch

    def _hold(self, keys: list[int]) -> None:
        self._leases += self._session.holds.lease(keys)
        for piece in pieces(keys):
            self._session.send(Want(UNNUMBERED, piece))

    def _without_known(self, batches: list[Batch], kept: Collection[int]) -> list[Batch]:
        tasks = [task for batch in batches for task in batch.tasks]
        outputs = {name: key for batch in batches for name, key in batch.outputs.items()}
        self._refuse_to_cache(tasks)
        needed = set(outputs.values())
        findings = self._look([each for each in tasks if not each.literal or each.key in needed])
        known = self._accepted(tasks, findings, needed)
        needed.update(kept)
        for task in reversed(tasks):
            if not needed.isdisjoint(keys := result_keys(task)):
                needed.update(keys if task.key in known else (*keys, *task.deps))
                if task.key in findings and (text := OUTCOMES.get(findings[task.key][2])):
                    self._count(task, text, known)
        self._take(tasks, outputs, known, findings, needed)
        needed.difference_update(known)
        left = [self._rest_of(each, needed, known) for each in batches]
        if self._outcomes and not needed:  # so that there is a job to report on
            left = list(compile_literals([(steps.HITS, None)], self._session.reserve))
            left[0].outputs = {}
            self._named(left[0])
        self.steps = sum(task.steps for batch in left for task in batch.tasks)
        return left

    def _count(self, task: TaskSpec, text: str, known: dict[int, int]) -> None:
        if task.options and task.options.cache:
            if not (name := self.namer.names[task.key]).is_lasting:
                text = OUTCOMES[Finding.PLAIN_URL if name.has_url else Finding.UNNAMED]
            elif text == steps.HITS and task.key not in known:
                text = OUTCOMES[Finding.FAILED]
            self._outcomes[text] += 1

    def _refuse_to_cache(self, tasks: list[TaskSpec]) -> None:
        """What writes must run, and so must all that follows. A shuffle's blocks don't last."""
        barred = set[int]()
        blocks = {key for task in tasks if task.sections for key in task.deps}
        for task in tasks if self._is_cached else ():
            its = task.options
            is_barred = its is not None and bool(its.writes or its.once or its.gang)
            if is_barred or not barred.isdisjoint(task.deps):
                barred.update(result_keys(task))
            if its and its.cache and (task.key in barred or task.key in blocks):
                task.options = replace(its, cache=0)

    def _look(self, tasks: list[TaskSpec]) -> dict[int, tuple[int, int, Finding]]:
        run, resuming = self._replay, self._resuming
        if resuming is None:
            tasks = [each for each in tasks if each.options and each.options.cache]
        names = [self.namer.names[each.key].packed() for each in tasks]
        flags = bytes(bool(each.options and each.options.cache) for each in tasks)
        look = steps.Look(self._number, b"".join(names), flags, self._script)
        if run and resuming:
            with run.lock:
                look.run, look.repeats = run.run, resuming.repeats(names)
        self._has_looked = True
        found = msgspec.convert(self._session.ask("recall", {"step": look}), steps.Found)
        if run and resuming and found.undone:
            with run.lock:
                resuming.end(found.undone)
            self._resuming = None
            return self._look(tasks)
        keys = (each.key for each in tasks)
        return dict(zip(keys, FOUND.iter_unpack(found.findings), strict=True))

    def _anew(self, tasks: list[TaskSpec], findings: dict[int, Any], outputs: set[int]) -> set[int]:
        """The tasks that an earlier run had too, but that must be new ones."""
        anew = {key for key, (_, _, finding) in findings.items() if finding == Finding.STOPPED}
        if self._resuming and not self._resuming.had_effects:  # which may have changed inputs
            # These are about to be fetched again, and only a new task may give another value.
            by_key = {task.key: task for task in tasks}
            stack = [key for key in outputs if findings.get(key, _NONE)[2] == Finding.FETCHED]
            anew.update(stack)
            while stack:
                inputs = by_key[stack.pop()].deps
                stack += (new := {e for e in inputs if findings.get(e, _NONE)[2] in _FREED} - anew)
                anew |= new
        return anew

    def _accepted(
        self, tasks: list[TaskSpec], findings: dict[int, Any], outputs: set[int]
    ) -> dict[int, int]:
        """The earlier key for each result that needs no task."""
        anew = self._anew(tasks, findings, outputs)
        known, overwrite = self._matched(tasks, findings, anew), overwriting.pending.get()
        writers = {task.key for task in tasks if task.options and task.options.writes}
        is_whole = writers | outputs <= known.keys()
        # The steps of a write go together if it keeps notes, or clears its folder.
        if not is_whole and (overwrite or any(e.options and e.options.opens for e in tasks)):
            known = self._matched(tasks, findings, anew | writers)
        if self._replay and self._resuming:
            with self._replay.lock:
                self._claim(self._resuming, tasks, findings, known, anew, outputs)
        if overwrite and writers and not is_whole:
            overwrite.go_ahead()
        return known

    def _claim(
        self,
        resuming: Resuming,
        tasks: list[TaskSpec],
        findings: dict[int, Any],
        known: dict[int, int],
        anew: set[int],
        outputs: set[int],
    ) -> None:
        """Any other task that has to run is one that the earlier runs did not have."""
        resuming.claim(set(known.values()), {findings[key][0] for key in anew})
        needed, new = set(outputs), None
        for task in reversed(tasks):
            if task.key not in known and not needed.isdisjoint(result_keys(task)):
                needed.update(task.deps)
                is_helper = task.literal and task.key not in outputs
                if not (
                    task.key in anew or is_helper or (task.options and task.options.incidental)
                ):
                    new = task
        if new is not None:
            resuming.end(f"it submits {new.name}, which its earlier run had not at that point")

    def _matched(
        self, tasks: list[TaskSpec], findings: dict[int, Any], anew: set[int]
    ) -> dict[int, int]:
        names, known = self.namer.names, dict[int, int]()
        given = {key for task in tasks for key in task.deps if key not in names}
        for task in tasks:
            key, basis, finding = findings.get(task.key, _NONE)
            if not key or key in given or task.key in anew:
                continue
            if finding == Finding.CACHED:
                lease = self._session.holds.with_id(key)
                is_same = lease is None or lease.hold.failure is None
            else:
                is_same = basis == self._basis(known.get(each, each) for each in task.deps)
            if is_same:
                known.update(zip(result_keys(task), itertools.count(key)))
        return known

    def _take(
        self,
        tasks: list[TaskSpec],
        outputs: dict[Hashable, int],
        known: dict[int, int],
        findings: dict[int, Any],
        needed: set[int],
    ) -> None:
        """Holds the earlier results that new tasks take, and those that are outputs."""
        holds, run = self._session.holds, self._replay
        new = (task for task in tasks if task.key in needed and task.key not in known)
        taken = {key for task in new for key in task.deps if key in known}
        found = {name: key for name, key in outputs.items() if key in known}
        # A script that only waits for these, on its way to where it was lost, needs no value.
        freed = {key for key in found.values() if findings.get(key, _NONE)[2] == Finding.FREED}
        unheld = [known[key] for key in freed - taken]
        self._hold(sorted(known[key] for key in taken.union(found.values()) - (freed - taken)))
        leases = holds.lease(known[key] for key in found.values())
        holds.name(found, leases)
        self.found = dict(zip(found, leases, strict=True))
        if run and unheld:
            run.unheld.update(unheld)
            holds.end(unheld)
        if class_data.sendings:
            self._note_classes(tasks, [known[key] for key in needed & known.keys()])

    def _note_classes(self, tasks: list[TaskSpec], taken: list[int]) -> None:
        """The earlier results may hold the script's classes, as the new ones would have."""
        self._bulletin.news_for([key for task in tasks for key in task.deps])
        earlier = [TaskSpec(key, "", 0, [], b"") for key in sorted(taken)]
        for _, together in itertools.groupby(earlier, lambda each: session_of(each.key)):
            self._bulletin.note_keys(list(together))

    def _rest_of(self, batch: Batch, new: set[int], known: dict[int, int]) -> Batch:
        batch.tasks = [task for task in batch.tasks if task.key in new]
        for task in batch.tasks:
            task.deps = [known.get(key, key) for key in task.deps]
        batch.hold = [key for key in batch.hold if key in new]
        batch.release = [key for key in batch.release if key in new]
        batch.outputs = {name: key for name, key in batch.outputs.items() if key in new}
        batch.uploads = [each for each in batch.uploads if each[0] in new]
        batch.contents = {key: each for key, each in batch.contents.items() if key in new}
        batch.names = self._names(batch.tasks)
        return batch


_NONE = 0, 0, Finding.NEW
