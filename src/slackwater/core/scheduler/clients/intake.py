"""Checks each of a client's changes, and only then commits it. A bad one fails alone."""

from __future__ import annotations

from collections.abc import Callable

from msgspec.structs import replace

from slackwater.config.limits import MAX_FILE_BYTES, MAX_SESSION_TASKS
from slackwater.core.scheduler.accounts import note_failure
from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.naming import plugins
from slackwater.core.scheduler.naming.names import Names
from slackwater.core.scheduler.placement.pacing import note_read
from slackwater.core.scheduler.recall.steps import Recall
from slackwater.core.state.facts import Fact
from slackwater.core.state.records import Result, Session
from slackwater.core.state.specs import Specs
from slackwater.core.state.stored import Shelf, StoredFile, batch_row
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure, session_of
from slackwater.protocol.environments import NAME, parts
from slackwater.protocol.kits import KIT_FILE
from slackwater.protocol.plugins import PLUGIN_SUFFIX, owner_of
from slackwater.protocol.recall import NAMED, OUTCOMES


class NoRoom(Exception):
    """The state folder has no room for a change just now. Nothing of it has been committed."""


class _Refusal(Exception):
    """Raised before anything of a change is committed."""

    cause = Cause.REFUSED


class _Mismatch(_Refusal):
    cause = Cause.UNLIKE


class Intake:
    """A change is committed whole or refused whole, and either way only once."""

    def __init__(self, engine: Engine, durable: Durable, names: Names, recall: Recall) -> None:
        self.busy: set[Session] = set()  # with a long change, which their next must wait for
        self._cluster = engine.cluster
        self._lifecycle = engine.lifecycle
        self._failures = engine.failures
        self._retries = engine.retries
        self._withheld = engine.generations.withheld
        self._restored = engine.second_runs.restored
        self._saving = engine.saving
        self._once_children = engine.states.once.children
        self._durable = durable
        self._holds = durable.holds
        self._names = names
        self._recall = recall
        self._quota = engine.quota
        self._environments = engine.environments

    def take(self, session: Session, change: link.Change) -> None:
        """Commits or refuses a change, unless it has been seen before. May raise NoRoom."""
        if change.seq <= session.seq:
            return
        if isinstance(change, link.Retry | link.Reset):
            return self._take_slowly(session, change)
        stored = self._durable.sessions[session.number]
        if isinstance(change, link.Submit) and (why := stored.cancelled.get(change.job)):
            return self.refuse(session, change, Failure(Cause.CANCELLED, why))
        try:
            self._commit(session, change)
        except _Refusal as refusal:
            self.refuse(session, change, Failure(refusal.cause, str(refusal)))
        else:
            self._advance(session, change.seq)

    def _take_slowly(self, session: Session, change: link.Retry | link.Reset) -> None:
        """Either is acknowledged at its end. A Reset that a restart cuts short is sent again, but
        a Retry must never count twice, so its number is stored with the failures that it clears."""

        def commit() -> None:
            if stored := self._durable.sessions.get(session.number):
                self._durable.commit(Shelf.SESSION, session.number, replace(stored, seq=change.seq))

        def chore() -> Chore:
            self.busy.add(session)
            if isinstance(change, link.Reset):
                yield from self._reset(session)
            else:
                yield from self._retry(
                    session, list(filter(None, map(session.held.get, change.keys))), commit
                )
            self.busy.remove(session)
            if session.number in self._durable.sessions:
                self._advance(session, change.seq)

        if self._cluster.recovering:  # when no chore would go on
            list(chore())
        else:
            self._lifecycle.chores.start(chore())

    def refuse(self, session: Session, change: link.Change, failure: Failure) -> None:
        if isinstance(change, link.Submit):
            self._cluster.history.dead_literals += [
                key
                for key, _ in Specs(change).uploaded_literals()
                if session_of(key) == session.number and not self._cluster.result(key)
            ]
            self._release(session, change.release)
            if change.job and (job := session.jobs.get(change.job)):
                note_failure(self._cluster, job, replace(failure, task=change.job_name))
        self._advance(session, change.seq, link.Refused(change.seq, failure))

    def confirmed(self, session: Session, seq: int) -> None:
        unheard = [each for each in self._refusals(session) if each.seq > seq]
        stored = replace(self._durable.sessions[session.number], refusals=unheard)
        self._durable.commit(Shelf.SESSION, session.number, stored)

    def _refusals(self, session: Session) -> list[link.Refused]:
        return self._durable.sessions[session.number].refusals

    def _advance(self, session: Session, seq: int, refusal: link.Refused | None = None) -> None:
        """A refusal is stored until it is confirmed, or a later Ack would pass for consent."""
        refusals = self._refusals(session)
        if refusal is not None:
            refusals = [*refusals, refusal]
            self._cluster.reply(session, refusal)
        stored = replace(self._durable.sessions[session.number], seq=seq, refusals=refusals)
        self._durable.commit(Shelf.SESSION, session.number, stored)
        self._cluster.history.acknowledge(session)

    def _commit(self, session: Session, change: link.Change) -> None:
        match change:
            case link.Submit():
                self._submit(session, change)
            case link.Release():
                self._release(session, change.keys)
            case link.Want():
                for result in self._cluster.results(change.keys):
                    self._holds.want(session, result)
                if gone := [key for key in change.keys if key not in session.held]:
                    failure = Failure(Cause.LOST, "was released")
                    self._advance(session, change.seq, link.Refused(change.seq, failure, gone))
            case link.Cancel():
                for result in self._cluster.results(change.keys):
                    if self._may_cancel(result, session):
                        failure = Failure(Cause.CANCELLED, "was cancelled")
                        self._lifecycle.linger(result)
                        self._lifecycle.cancel(result, failure)
            case link.Contain():
                if container := self._cluster.result(change.key):
                    for result in self._cluster.results(change.futures):
                        if result is not container:
                            self._holds.commit(container, Fact.CONTAINS, result.key)
            case link.Detach() if not self._durable.keys.has_revoked(session):
                for result in self._cluster.results(change.keys):
                    if change.is_left and result.group.session is session:
                        self._holds.leave(result)
                    elif not (result.ready or result.error or result.key in self._holds.detached):
                        self._holds.commit(result, Fact.DETACHED, 1)
            case link.Publish():
                if not change.override and change.name in self._durable.datasets:
                    raise _Refusal(link.name_taken(change.name))
                self._check_owner(session, change.name)
                if objection := self._names.objection(session, change.keys):
                    raise _Refusal(objection)
                self._check_room(session, len(change.description))
                self._names.publish(session, change)
            case link.Unpublish():
                self._check_owner(session, change.name)
                self._names.unpublish(change.name)
            case link.UploadFile():
                _check_file(change)
                name = self._stored_name(session, change)
                self._check_room(session, len(change.content))
                file = StoredFile(0, name, change.content, session.number, session.user)
                if name.endswith(PLUGIN_SUFFIX):
                    file.environment = self._environments.wanted_by(session)
                if owner_of(name) or not name.endswith(PLUGIN_SUFFIX):  # or else it is everyone's
                    file.kept_out = self._durable.files.closed_to(session.user)
                self._names.upload(file)
            case link.Unreadable():
                raise _Refusal(change.reason)

    def _retry(self, session: Session, results: list[Result], commit: Callable[[], None]) -> Chore:
        yield from self._withheld.lifting(results, session)
        yield from self._restored.unfencing(results, session, self._lifecycle.chores)
        yield from self._retries.retrying(results, commit, session)
        # The client has forgotten how these ended, so it is told again even if that stands.
        self._failures.revived += results

    def _reset(self, session: Session) -> Chore:
        """What others need, by a name or otherwise, is left to finish. The rest is stopped."""
        for each in self._cluster.sessions.values():
            if self._works_for(each, session):
                groups = [group for job in each.jobs.values() for group in job.groups.values()]
                each.reset_at = max((group.last_key for group in groups), default=0)
        for result in list(self._holds.detached.values()):
            if result.group.session is session:
                self._holds.commit(result, Fact.DETACHED, 0)
        for page in session.held.pages():
            self._release(session, [result.key for result in page])
            yield from self._lifecycle.chores.spend(len(page))

    def _may_cancel(self, result: Result, client: Session) -> bool:
        is_own = self._works_for(result.group.session, client)
        is_own = is_own or bool(self._recall.heritage.script_of(result.task, client))
        return is_own and not self._recall.caching.is_shared(result)

    def _works_for(self, session: Session | None, client: Session) -> bool:
        """Whether it is that client, or is in one of its tasks, however deep."""
        met = set[Session]()
        while not (session is None or session is client or session in met):
            met.add(session)
            session = self._cluster.sessions.get(session.parent)
        return session is client

    def _submit(self, session: Session, submit: link.Submit) -> None:
        if (specs := Specs(submit)).fault:
            raise _Refusal(f"the scheduler can't read this Submit: {specs.fault}")
        if max(submit.job_steps, session.tasks + len(specs.keys)) > MAX_SESSION_TASKS:
            raise _Refusal(
                f"a client may have at most {MAX_SESSION_TASKS:,} tasks at the scheduler"
            )
        if specs.keys:
            self._check_batch(session, specs)
            if mismatch := self._environments.objection(session, specs.unusual):
                raise _Mismatch(mismatch)
            name = parts(session.environment).get(NAME)
            if name in self._durable.files.closed_to(session.user):
                raise _Mismatch(
                    f"the environment {name!r} is kept for other users, and you are "
                    f"{session.user}: see `slackwater environment`"
                )
            submit.user, submit.by_token = session.user, session.by_token
            submit.files = self._files_for(session, submit)
            submit.named_at = self._cluster.now
            if submit.script and not self._recall.heritage.admits(session, submit):
                submit.script, submit.notes, submit.dropped = 0, b"", []
                submit.names = submit.names if submit.recalled else b""
            blob = batch_row(submit, specs.packed, len(specs.keys))
            uploaded = sum(size for _, size in specs.uploaded_literals())
            if objection := self._quota.objection(session.principal, len(blob), uploaded):
                raise NoRoom(objection)
            self._recall.heritage.submitted(session, submit, specs)
            self._durable.commit_batch(specs, blob)
            if any((its := each.options) and its.once for each in specs.unusual):
                self._once_children.submitted(
                    filter(None, map(self._cluster.tasks.get, specs.keys))
                )
            recalled = session.jobs[submit.job].recalled
            for outcome in submit.recalled.keys() & OUTCOMES.values():
                recalled[outcome] = recalled.get(outcome, 0) + submit.recalled[outcome]
            self._names.work_accepted()
        self._release(session, submit.release)

    def _files_for(self, session: Session, submit: link.Submit) -> int:
        job, kit = session.jobs.get(submit.job), submit.kit
        if (version := self._durable.files.version_for(job, session.user, kit)) is not None:
            return version
        if fault := self._durable.files.fault_of(kit):
            raise _Refusal(fault)
        self._check_room(session, len(kit))
        return self._names.add_kit(StoredFile(0, KIT_FILE, kit, session.number, session.user))

    def _check_batch(self, session: Session, specs: Specs) -> None:
        keys = set(specs.keys)
        if not session_of(min(keys)) == session_of(max(keys)) == session.number:
            raise _Refusal("a task has a key of another client's")
        is_reused = len(keys) < len(specs.keys) or self._cluster.tasks.has_any(keys)
        if is_reused or specs.keys[0] in self._durable.batches:
            raise _Refusal("two tasks have the same key")
        if len(specs.submit.names) not in (0, NAMED.size * len(keys)):
            raise _Refusal("a batch must name all of its tasks, or none")
        groups = len(specs.submit.groups)
        for spec in specs.unusual:
            if spec.group >= groups:
                raise _Refusal(f"the task {spec.name} is in no group")
            if len(deps := spec.deps) > 1 and len(set(deps)) < len(deps):
                raise _Refusal(f"the task {spec.name} lists an input twice")
            if deps and spec.literal is not None:
                raise _Refusal(f"the persisted value {spec.name} has inputs")
            if spec.options and (gang := spec.options.gang) and (gang[1] < 1 or spec.sections):
                raise _Refusal(f"the task {spec.name} can't be in a gang of {gang[1]}")
            if spec.options and (team := spec.options.team) and not 0 <= team[0] < team[1]:
                raise _Refusal(f"the task {spec.name} is in team {team[0]} of {team[1]}")

    def _check_owner(self, session: Session, name: str) -> None:
        found = self._durable.datasets.get(name)
        if found and not session.operator and (owner := found[1].user) not in ("", session.user):
            raise _Refusal(f"the dataset {name!r} is {owner}'s, and you are {session.user}")

    def _stored_name(self, session: Session, change: link.UploadFile) -> str:
        if not change.name.endswith(PLUGIN_SUFFIX):
            return change.name
        try:
            return plugins.stored_name(self._durable.files, session, change)
        except ValueError as error:
            raise _Refusal(str(error)) from None

    def _check_room(self, session: Session, size: int) -> None:
        if objection := self._quota.objection(session.principal, size):
            raise NoRoom(objection)
        self._cluster.history.reserve(size)

    def _release(self, session: Session, keys: list[int]) -> None:
        for key in keys:
            if result := session.held.get(key):
                if result.group.active and result.checksum and not result.dependents:
                    note_read(result.group, self._cluster.now)
                self._holds.release(session, result)
                if result.children:
                    self._saving.changed.setdefault(session)


def _check_file(upload: link.UploadFile) -> None:
    name = upload.name.rpartition("/")[2] if upload.name.endswith(PLUGIN_SUFFIX) else upload.name
    if name in ("", ".", "..", KIT_FILE) or "/" in name or "\0" in name:
        raise _Refusal(f"{name!r} is not a file's name")
    if len(upload.content) > MAX_FILE_BYTES:
        raise _Refusal(f"an uploaded file may have at most {MAX_FILE_BYTES:,} bytes")
