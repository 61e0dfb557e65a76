"""Runs one owner's set-up once a worker, in a process from which task processes then descend.

The base runs `client.run`, plugins and preloads, and keeps any threads that they start. It also
imports the large libraries that tasks do: with pandas, each task process would hold 100 MiB of its
own. After each step it is forked into a new template, which has no threads and is never busy, so
it can fork at any moment. If either dies, a fork of the other takes its place. A line that has
needed no such step has neither.

Plugins are given to the base one at a time, and to task processes only once the base has lived
through them. So one that hangs or crashes does so in the base alone.

A base that has a tied plugin is its line's *home*: it runs the tasks itself, one at a time. No fork
can take its place, so if it dies, the line is set up afresh.
"""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field

from slackwater.config.limits import MIB
from slackwater.core.worker.files import EVERYONE, Code, Files
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.processes.tree import FRESH_FORK, Tree, size_at_start
from slackwater.core.worker.store import Store
from slackwater.protocol.base import session_of
from slackwater.protocol.libraries import LIBRARIES, Import
from slackwater.protocol.plugins import plugin_name
from slackwater.protocol.slots import Context, Identity, Prepare, Prepared

WORTH_SHARING = 32  # copies of libraries that take less than this fraction of memory are left alone
SLOW_IMPORTS = 32 * MIB  # of libraries, which take a third of a second
MOST_DEATHS = 2  # of the base while it sets one plugin up, or tears it down
WITHDRAWN_SECONDS = 2.0  # for which the set-up of a plugin that is no longer wanted may go on
TURN_SECONDS = 10.0  # for the tasks of one line, while another waits that does not fit beside it

Environment = dict[bytes, bytes | None]


@dataclass(slots=True)
class Common:
    """What all of a worker's lines know. Plugins are named by their sources."""

    tree: Tree
    files: Files
    store: Store
    identity: Identity = field(default_factory=Identity)
    preloads: tuple[str, ...] = ()
    steps: int = 0  # so far, which number the lines and their epochs
    sizes: dict[str, int] = field(default_factory=dict)  # of one set-up of each plugin
    repeated: set[str] = field(default_factory=set)  # as in Context
    once: set[str] = field(default_factory=set)
    apart: set[str] = field(default_factory=set)  # repeated, and kept by no base
    bereft: set[int] = field(default_factory=set)  # sessions whose calls were lost with their line


class Line:
    """Everyone's, or a user's own, whose first base is a fork of everyone's template."""

    def __init__(self, common: Common, owner: int = EVERYONE, parent: Line | None = None) -> None:
        common.steps += parent is not None
        self.owner, self.parent = owner, parent
        self.number = self.epoch = common.steps if parent else 0
        self.template: Process | None = None
        self.base: Process | None = None
        self.awaits_room = False  # for its base
        self.settled: tuple[str, ...] = ()  # its own plugins that the base has been through
        self.inherited = parent.settled if parent else ()  # and everyone's, when it began
        self.inherited_epoch = parent.epoch if parent else 0
        self.repeats: tuple[bytes, ...] = parent.repeats if parent else ()  # see Prepared
        self.environment: Environment = {}  # all that its own set-up has changed
        self.replaced: set[str] = set()  # see Prepared
        self.tied: list[str] = []  # likewise
        self.callers: set[int] = set()  # the sessions whose calls the base has made
        self.again = b""  # of the call that the base is finishing: see Prepared
        self.calls_due: tuple[bytes, ...] = ()  # everyone's, that its base is to make too
        self.began_after = common.files.ended.get(owner, 0)
        self.used_at = self.ready_at = common.store.now
        self.is_early = False  # its libraries were imported on a client's word, and are unused
        self.is_parting = False  # task processes are tearing down what the base is to remove
        self._common, self._tree, self._files = common, common.tree, common.files
        self._step: Import | Context | None = None  # that the base is taking
        self._is_following = False  # it is making those calls
        self._former: Process | None = None  # its last home, which may be tearing down
        self._spoilt = False  # a fork of it would not work afterwards
        self._held_before = 0  # by the base, when that began
        self._giving: tuple[str, ...] = ()  # the plugins that are settled after that step
        self._awaited = set(self.plugins) if parent else set()  # which its tasks count on
        self._withdrawn_at: float | None = None  # one of them
        self._deaths: Counter[str] = Counter()
        self._broken: dict[str, str] = {}  # those that have had too many, and why
        self._rests_until = 0.0
        self._calling: int | None = None  # the session whose call the base is finishing
        self._wanted: dict[str, None] = {}  # libraries that tasks have imported, in order
        self._shared: set[str] = set(parent._shared if parent else ())  # the base has been given
        self._lacks: list[str] = []  # and is to be given

    @property
    def plugins(self) -> tuple[str, ...]:
        own = self._files.plugins.get(self.owner, ())
        return own if self.parent else self._common.preloads + own

    @property
    def is_importing(self) -> bool:
        return isinstance(self._step, Import) or bool(self._lacks and not self._step)

    @property
    def is_busy(self) -> bool:
        return self._step is not None

    @property
    def is_unique(self) -> bool:
        """Whether beginning again would not give what it has."""
        return bool(self.callers or self.tied)

    @property
    def is_stale(self) -> bool:
        """Whether it has not inherited all of everyone's set-up."""
        return self.parent is not None and self.parent.epoch != self.inherited_epoch

    @property
    def origin(self) -> Process | None:
        """Of its task processes."""
        return self.template or (self.parent.template if self.parent else None)

    @property
    def broken(self) -> dict[str, str]:
        return self.parent.broken | self._broken if self.parent else dict(self._broken)

    @property
    def missed(self) -> Environment:
        """Everyone's variables that it has not inherited, and has not set for itself."""
        if not (self.parent and self.is_stale):
            return {}
        return {n: v for n, v in self.parent.environment.items() if n not in self.environment}

    @property
    def _owes_calls(self) -> bool:
        return bool(self.calls_due or (self._step and self._is_following))

    def idle_base(self) -> Process | None:
        self.awaits_room = self.short > 0
        if self.base is None and not self.awaits_room:
            self.base = self._fork(self.origin)
        return self.base if self.base and self.base.is_idle else None

    @property
    def short(self) -> int:
        """Of memory, to start a base and then its template."""
        size = 0 if self.base else size_at_start(self.origin) + FRESH_FORK
        return size and max(size - self._common.store.ledger.available, 0)

    def holds_up_tasks(self) -> bool:
        """While it is behind."""
        changed = set(self.plugins) ^ set(self.settled)
        is_awaited = self._owes_calls or not self._awaited.isdisjoint(changed)
        return self.is_parting or is_awaited or any(map(self._files.is_awaited, changed))

    def catch_up(self) -> bool:
        """Gives the base its next step. True while it is behind with the plugins or calls."""
        if (plugins := self.plugins) and self.is_early:
            self.evict()  # as they may install a library, or set a variable that it reads
        if not ((is_behind := plugins != self.settled or self._owes_calls) or self._lacks):
            return False
        is_resting = self._common.store.now < self._rests_until or self._former in self._tree.ending
        if self._step or is_resting:
            return is_behind
        if self._awaits_teardowns(set(self.settled).difference(plugins)):
            return True
        if base := self.idle_base():
            if not is_behind:
                self._step, self._held_before = Import(self._lacks), base.held
                self._lacks = []
                self._tree.order(base, self._step)
            elif (code := self._files.for_plugins(self.owner)) is not None:
                missing = [each for each in plugins if each not in self.settled]
                giving = tuple(each for each in plugins if each not in missing[1:])
                base.context = self.base_context(code, giving)
                self._tree.order(base, Prepare(base.context, self.calls_due))
                self.began(base.context)
                self._giving, self._is_following, self.calls_due = giving, bool(self.calls_due), ()
        return is_behind

    def _awaits_teardowns(self, leaving: set[str]) -> bool:
        """Idle processes tear a plugin down before the base does, or sets up its successor."""
        everyone = self._tree.leaves + self._tree.parents + self._tree.ending if leaving else []
        owing = [each for each in everyone if not leaving.isdisjoint(each.owes)]
        owing = [each for each in owing if each is not self.base]
        self.is_parting = bool(owing) or (self.is_parting and bool(leaving))
        for each in owing:
            each.is_spent = True
        return any(not (each.task or each.kept or each in self._tree.parents) for each in owing)

    def tick(self, now: float) -> None:
        """Ends a base that is stuck in the set-up of a plugin that has been withdrawn."""
        if not (self._step and set(self._giving).difference(self.settled, self.plugins)):
            self._withdrawn_at = None
        elif self._withdrawn_at is None:
            self._withdrawn_at = now
        elif self.base and now > self._withdrawn_at + WITHDRAWN_SECONDS:
            self._giving = self.settled  # so that none is blamed
            self.end(self.base)
        self.catch_up()

    def base_context(self, code: Code, own: tuple[str, ...], refusal: str | None = None) -> Context:
        """Only that of a call has a `refusal`, even an empty one."""
        everyones = self.parent.settled if self.parent else ()
        plugins = (*filter(self.inherited.__contains__, everyones), *own)
        return Context(
            self._common.identity,
            code,
            tuple(each for each in plugins if each not in self._common.apart),
            owes=self.base.owes if self.base else [],
            broken=self.broken,
            environment=self.missed,
            refusal=refusal or "",
            keeps_installed=not self.parent and bool(self._files.token_holders),
            is_for_call=refusal is not None,
        )

    def began(self, context: Context) -> None:
        self._step, self._held_before = context, self.base.held if self.base else 0
        self._giving = self.settled

    def prepared(self, report: Prepared) -> None:
        common, self._spoilt, self.tied = self._common, not report.is_forkable, report.tied
        is_doomed = self._spoilt and not self.tied
        if report.has_called and self.base and self.base.task:
            common.bereft.discard(session := session_of(self.base.task.run.key))
            self._calling = None if is_doomed and not report.repeat else session
        self.again = report.again
        self.replaced.update(report.replaced)
        self.repeats += (report.repeat,) if report.repeat else ()
        self.environment = self.environment | report.environment
        common.sizes.update(report.sizes)
        common.repeated.update(report.repeated)
        common.once.update(report.once)
        common.apart.update(report.repeated if is_doomed else ())

    def finished(self, base: Process) -> None:
        """The base is idle."""
        common = self._common
        if isinstance(self._step, Context):
            common.steps += 1
            self.epoch, self.ready_at, self.is_parting = common.steps, common.store.now, False
            for each in set(self._giving) ^ set(self.settled):
                del self._deaths[each]
            for each in set(self.settled).difference(self._giving):
                self._broken.pop(each, None)
                for known in common.repeated, common.once, common.apart, self._awaited:
                    known.discard(each)
                common.sizes.pop(each, None)
            self.settled = self._giving
        if self._calling is not None:
            self.callers.add(self._calling)
        if self.tied:
            base.is_home, base.epoch, self._lacks = True, self.epoch, []
        if self._spoilt and not self.tied:
            self.end(base)
        elif self._step and not self._spoilt:
            base.is_home = bool(self.tied)
            if self.template is not None:
                freed = min(max(base.peak, self._held_before) - base.held, self._held_before)
                self._tree.charge_for_freed(self.template, max(freed, 0))
                self._tree.end(self.template)
            self.template = self._fork(base)
        self._step = self._calling = None
        self.again, self._is_following = b"", False

    def end(self, process: Process) -> None:
        """Gives up the base or the template."""
        if process is self.template:
            self._tree.end(process)
            # If neither has come up, the base is to be its fork, and each would await the other.
            can_fork = self.base is not None and (self.base.was_up or process.was_up)
            self.template = self._fork(self.base) if can_fork else None
        else:
            if isinstance(self._step, Context):
                self._blame(process)
            if process.is_home or self.tied:
                self._begin_afresh()
            else:
                owes, process.owes = process.owes, []
                self._end(process)
                # If it never came up, another would fail to start in the same way.
                self.base = self._fork(self.template) if self.template and process.was_up else None
                if self.base:
                    self.base.owes = owes
            self._step, self._spoilt, self._lacks, self._calling = None, False, [], None
        if not (self.base or self.template):
            if not self.repeats:
                self._common.bereft |= self.callers
                self.callers = set()
            # A new base sets them up again, as task processes would each have to.
            self._awaited.update(self.settled)
            self.settled = tuple(filter(self._common.apart.__contains__, self.settled))

    def _begin_afresh(self) -> None:
        self._common.bereft |= self.callers
        self._former, self.callers, self.tied = self.base, set(), []
        self._shared = set(self.parent._shared if self.parent else ())
        self.close()

    def _end(self, process: Process) -> None:
        store = self._common.store
        for stub in filter(store.has, process.kept):
            store.damaged(stub)  # its value is lost
        self._tree.end(process)

    def _blame(self, base: Process) -> None:
        """One that has waited for memory in vain tries again, unless it could never fit."""
        ledger, why = self._common.store.ledger, "its set-up ended the process that ran it, twice"
        changing = set(self._giving) ^ set(self.settled)
        if changing and base.request is not None:
            is_shared = any(each.line not in (0, self.number) for each in self._tree.parents)
            is_crowded = is_shared or any(each.task for each in self._tree.leaves)
            if is_crowded and base.request.wanted < ledger.usable * 3 // 4:
                self._rests_until = self._common.store.now + TURN_SECONDS
                return
            why = (
                f"the set-up of the plugin {', '.join(map(plugin_name, changing))} needs "
                f"{base.request.wanted // MIB:,} MiB or more, and does not fit beside the rest of "
                f"a worker's set-up under its cap of {ledger.cap / MIB:g} MiB"
            )
            self._deaths.update(changing)
        self._deaths.update(changing)
        self._broken.update({each: why for each in changing if self._deaths[each] >= MOST_DEATHS})

    def close(self) -> None:
        """The base tears its plugins down."""
        for each in filter(None, (self.template, self.base)):
            self._end(each)
        self.template = self.base = self._step = None

    def expect(self, modules: list[str]) -> None:
        """A client's tasks will import these. Only an idle worker with no set-up heeds that."""
        is_busy = self.is_busy or any(each.task for each in self._tree.leaves)
        if not self.is_early and (is_busy or self.epoch or self.plugins):
            return
        before = set(self._shared)
        is_slow = "pandas" in modules or "s3fs" in modules  # so even one slot then starts sooner
        self.note_import(*modules, least_spared=int(is_slow))
        self.is_early |= bool(new := self._shared - before)
        for each in self._tree.leaves:  # which would import them too, unless a fork took its place
            spared = sum(map(LIBRARIES.__getitem__, new - each.imported))
            is_plain = each.is_used and not (each.values or each.kept or each.holder)
            each.is_spent |= is_plain and spared > max(SLOW_IMPORTS, sum(each.caches))

    def note_import(self, *modules: str, least_spared: int = 0) -> None:
        """By a task. The libraries are shared once the slots' copies would be large, or
        slow to make in processes that have yet to run anything."""
        self._wanted |= dict.fromkeys(modules)
        size, usable = (
            sum(map(LIBRARIES.__getitem__, self._wanted)),
            self._common.store.ledger.usable,
        )
        # Copies; but for a moment there is one more.
        spared = max(self._common.identity.slots - 1, least_spared)
        unused = any(not (each.task or each.is_used) for each in self._tree.leaves)
        pays = size * spared > usable // WORTH_SHARING or (unused and size >= SLOW_IMPORTS)
        if size < usable * min(spared / 8, 1 / 3) and pays:
            self.share_libraries()

    def share_libraries(self) -> None:
        self.share(list(self._wanted))

    def share(self, modules: list[str]) -> None:
        """Each is tried once, whether or not it can be imported."""
        if self.base and self.base.is_home:  # what tasks have left there may not survive a fork
            return
        self._lacks += [each for each in modules if each not in self._shared]
        self._shared.update(modules)
        self.catch_up()

    def size_shared(self, modules: set[str]) -> int:
        """Of those that its template has."""
        shared = modules & self._shared if self.template and not self.is_importing else ()
        return sum(LIBRARIES[each] for each in shared)

    def is_needless(self, process: Process) -> bool:
        """Whether it has yet to run a task, and would import libraries that a new fork shares."""
        is_new = process.is_idle and not process.is_used and not self._shared.isdisjoint(LIBRARIES)
        return is_new and self.template not in (None, process.origin) and not self.is_importing

    def evict(self) -> bool:
        """Ends the base and the template. False if they are not there only for libraries."""
        if self.epoch or isinstance(self._step, Context) or not (self.template or self.base):
            return False
        self.close()
        self._wanted, self._shared, self._lacks, self.is_early = {}, set(), [], False
        return True

    def _fork(self, origin: Process | None) -> Process:
        new = self._tree.start(origin, self._tree.parents)
        new.line = self.number
        return new
