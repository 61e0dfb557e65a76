"""Whose set-up a task sees, and for how long each user's is kept.

Everyone's set-up is one line of processes. A user who has set-up of their own has another, which
begins when one of their tasks comes, and is evicted like a result.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from slackwater.core.worker.files import EVERYONE, Code, Files, with_packages
from slackwater.core.worker.processes.line import TURN_SECONDS, Common, Line
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.processes.tree import Tree
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import REPLAYS, session_of
from slackwater.protocol.plugins import LARGE_SET_UP, Applied, PluginState, plugin_name
from slackwater.protocol.scripts import DRIVER_DEPTH
from slackwater.protocol.slots import Context, Prepared
from slackwater.protocol.tasks import Run

MOST_WITHDRAWN = 100  # plugins whose last state is told again on each connection
MOST_LINES = 8  # of users, beside those that are in use or have calls, which can't be made again
MOST_WITH_CALLS = 64
WANTED_SECONDS = 1.0  # after one of its tasks was last looked at
UNUSED_SECONDS = 600.0  # after which a line without calls ends
LOST = (
    "what client.run had set up on this worker was lost, when the processes that kept it were "
    "ended. Call client.run again"
)
FOREIGN = (
    "it takes a result that can't be pickled, and one user's own set-up would reach another's "
    "tasks in the process that keeps it. Make that result as the user who takes it"
)
TIED = (
    "an operator's {} has no scope, so its tasks must run in the process that set it up, which "
    "your own set-up can't reach. Ask an operator to declare its scope"
)
REPLACED = (
    "an operator's set-up ran an upload there in place of the installed module {}, before any user "
    "had a token. Ask an operator to restart the worker"
)


class SetUp:
    def __init__(self, tree: Tree, files: Files, store: Store) -> None:
        self.common = Common(tree, files, store)
        self.everyones = Line(self.common)
        self.lines = {0: self.everyones}  # by number
        self._of_users: dict[int, Line] = {}
        self._own_epoch: dict[int, int] = {}  # that of each user's latest
        self._least_epoch = 0  # older processes lack a plugin that they can't set up for themselves
        self._asking = 0  # the user of the latest task that was looked at
        self._states: dict[str, PluginState] = {}  # as the scheduler knows them
        self._tree, self._files, self._store = tree, files, store

    @property
    def template(self) -> Process | None:
        return self.everyones.template

    @property
    def tears_down(self) -> bool:
        return any(each.owes for each in self._tree.by_index.values())

    def line_of(self, run: Run) -> Line | None:
        """None while the task must wait for its user's line to begin."""
        user, everyones = run.user, self.everyones
        self._asking = user
        if everyones.is_early and (run.sets_up or user in self._files.plugins):
            everyones.evict()  # set-up comes before any import
        if run.sets_up and not run.is_personal:
            return everyones
        if line := self._of_users.get(user):
            line.used_at = self._store.now
            if not line.is_stale:
                return line
            if self._is_free(line, but_for_scripts=True) and (
                not line.is_unique or self._lacks(line)
            ):
                self._drop(line)
            else:
                return None if self._lacks(line) and run.depth <= 0 else line
        if not (run.sets_up or (user != EVERYONE and user in self._files.plugins)):
            return everyones
        everyones.share([] if everyones.template else ["cloudpickle"])  # so that there is one
        if (everyones.catch_up() and everyones.holds_up_tasks()) or everyones.is_importing:
            return None
        own = set(self._files.plugins.get(user, ()))
        if any(not own.isdisjoint(each.owes) for each in self._tree.ending):
            return None  # its last line is being torn down
        line = self._of_users[user] = Line(self.common, user, everyones)
        self.lines[line.number] = line
        return line

    def goes_home(self, run: Run, line: Line) -> bool:
        """Whether it must run in the line's base."""
        return bool(line.tied) and _takes_part(run) and not self.host_of(run, line)

    def host_of(self, run: Run, line: Line) -> int:
        """The task in the line's home, if this one may be its guest. Or else 0."""
        home = line.base
        if not (run.elders and home and home.task and (host := home.task.run).key in run.elders):
            return 0
        is_alike = not (run.fence or host.fence) and self._files.outfit_of(run) == home.outfit
        return host.key if is_alike else 0

    def present_line(self, user: int) -> Line:
        return self._of_users.get(user, self.everyones)

    def refusal(self, line: Line, is_patient: bool = False) -> str:
        """Why the disk keeps it from setting up its next plugin, or ""."""
        is_behind = not set(line.settled).issuperset(line.plugins)
        return self._files.refusal_of_plugins(line.owner, is_patient) if is_behind else ""

    def line_at(self, base: Process) -> Line | None:
        """The line whose base this is."""
        line = self.lines.get(base.line)
        return line if line and line.base is base else None

    def context(self, process: Process, run: Run) -> Context:
        context = self._context(process, run)
        if process.packages:
            context = replace(context, code=with_packages(context.code, process.packages))
        edition = self._files.edition_of(run)
        return context if edition == context.edition else replace(context, edition=edition)

    def _context(self, process: Process, run: Run) -> Context:
        """A process that keeps a user's results comes to serve that user's line."""
        common, (code, refusal) = self.common, self._files.usable(run)
        if (replaced := self.everyones.replaced) and run.user in self._files.token_holders:
            refusal = REPLACED.format(min(replaced))
        if line := self.line_at(process) if run.sets_up else None:
            return line.base_context(code, line.settled, refusal)
        line, everyones = self.present_line(run.user), self.everyones
        is_anothers = process.is_home or process.keeps_for not in (None, run.user)
        if process.line != line.number and is_anothers:
            return replace(process.context or Context(common.identity), refusal=FOREIGN)
        if process.line != line.number:
            process.line, process.epoch, process.is_spent = line.number, -1, True
        plugins = everyones.settled + line.settled if line.parent else line.settled
        environment = line.missed
        if process.epoch != line.epoch:
            environment = everyones.environment | line.environment
        refusal = LOST if session_of(run.key) in common.bereft else refusal
        if line.parent and everyones.tied and _takes_part(run):
            refusal = TIED.format(plugin_name(everyones.tied[0]))
        only_for = self._files.only_for(run)
        for source in process.owes if process.is_home else ():
            self._tell(source, is_owed=True)
        if not plugins:
            return Context(
                common.identity,
                code,
                (),
                line.repeats,
                environment=environment,
                refusal=refusal,
                only_for=only_for,
                is_home=process.is_home,
            )
        process.repeated_size = self._repeated_size(line)
        broken = line.broken
        spared = everyones.tied + line.tied if run.depth == DRIVER_DEPTH or run.host else []
        return Context(
            common.identity,
            code,
            plugins,
            line.repeats,
            tuple(e for e in plugins if self._files.is_for(e, run.user) and e not in spared),
            tuple(filter(common.repeated.__contains__, plugins)),
            tuple(filter(common.once.__contains__, plugins)),
            tuple(each for each in plugins if each in common.sizes and each not in common.apart),
            broken=broken,
            environment=environment,
            refusal=refusal,
            only_for=only_for,
            is_home=process.is_home,
        )

    def has_own(self, process: Process, user: int) -> bool:
        """Whether it has inherited all of this user's set-up, and no other user's."""
        is_of_line = process.line == self.present_line(user).number
        return is_of_line and process.epoch >= max(self._own_epoch.get(user, 0), self._least_epoch)

    def is_current(self, process: Process) -> bool:
        line = self.lines.get(process.line)
        return line is not None and process.epoch == line.epoch

    def lasting_lines(self) -> list[Line]:
        """Those of users that will not begin again, to inherit a call of everyone's."""
        return [it for it in self._of_users.values() if it.is_unique or not self._is_free(it)]

    def is_full(self, line: Line) -> bool:
        """Whether one more process that repeated this line's set-up would leave tasks no room."""
        own = (each for each in self._tree.leaves if each.line == line.number)
        copies = [each.repeated_size for each in own if not (each.has_seceded or each.kept)]
        parents = sum(each.held for each in self._tree.parents if each.line in (0, line.number))
        size, room = self._repeated_size(line), self._store.ledger.usable * 7 // 8
        return bool(size) and any(copies) and parents + sum(copies) + size > room

    def heard(self, process: Process, message: Prepared | Applied) -> None:
        if isinstance(message, Prepared):
            if line := self.line_at(process):
                line.prepared(message)
            for source in message.sizes:
                self._tell(source)
            return
        paid, process.owes = set(process.owes).difference(message.owes), message.owes
        self.common.once.update(message.taken)
        self.common.repeated.difference_update(message.taken)
        self._note_once(set(message.taken))
        for source in message.taken + message.owes:
            self._tell(source, is_owed=source in message.owes and not self.line_at(process))
        for source in message.gathering:
            self._tell(source, has_rows=True)
        for source, why in message.failed.items():
            self._tell(source, loss=why)
        self._settle(paid)

    def finished(self, line: Line, base: Process, user: int | None) -> None:
        """Its base is idle. `user` is the one whose call it has just made."""
        before, again = line.settled, line.again
        for each in self.lasting_lines() if again and not line.parent else ():
            each.calls_due += (again,)
        line.finished(base)
        self._note_once(set(line.settled).difference(before))
        if user is not None and line is self.present_line(user):
            self._own_epoch[user] = line.epoch
        line.catch_up()

    def ended(self, process: Process) -> None:
        for source in process.owes if process.is_used else ():
            self._tell(source, loss="a process was killed before its teardown")
        paid, process.owes = set(process.owes), []
        self._settle(paid)

    def teardown_order(self) -> list[list[Process]]:
        """For a worker that ends: in turns, the processes that have something to finish."""
        users = [each.base for each in self._of_users.values()]
        others = [each for each in self._tree.leaves + self._tree.parents if not self.line_at(each)]
        turns: list[Sequence[Process | None]] = [others, users, [self.everyones.base]]
        return [
            [each for each in turn if each and (each.owes or each.has_served)] for turn in turns
        ]

    def in_use(self) -> list[Code]:
        """The plugins whose files must be kept."""
        owed = (tuple(each.owes) for each in self._tree.by_index.values())
        return [*(each.settled for each in self.lines.values()), *owed]

    def connected(self) -> None:
        names = {name for name, _ in self._files.registered()}
        for name in [each for each in self._states if each not in names][:-MOST_WITHDRAWN]:
            del self._states[name]
        self._store.outbox.extend(self._states.values())

    def stopping(self) -> None:
        """The worker is about to tear down, and will say in its LastWords what fails."""
        for name, state in self._states.items():
            self._store.outbox.append(replace(state, is_owed=False))
            self._states[name] = replace(state, is_owed=False, loss="")

    def at_stake(self) -> list[PluginState]:
        """What will be lost if the worker is killed now."""
        used = (each for each in self._tree.by_index.values() if each.is_used or each.task)
        names = self._names(source for each in used for source in each.owes)
        why = "the worker was killed as it tore down"
        return [replace(each, loss=why) for each in self._states.values() if each.name in names]

    def last_losses(self) -> list[PluginState]:
        """Once all its processes have gone: the teardowns that were lost since `stopping`."""
        for each in self._tree.by_index.values():
            each.is_used |= each.task is not None
            self.ended(each)
        return [each for each in self._states.values() if each.loss]

    def tick(self, now: float) -> None:
        for line in list(self.lines.values()):
            line.tick(now)
        free = sorted(filter(self._is_free, self._of_users.values()), key=lambda each: each.used_at)
        for has_calls, most in (False, MOST_LINES), (True, MOST_WITH_CALLS):
            alike = [each for each in free if each.is_unique == has_calls]
            for at, line in enumerate(alike):
                is_needed = has_calls or (line.plugins and now < line.used_at + UNUSED_SECONDS)
                is_spare = len(alike) - at > most or not is_needed
                if is_spare and now > line.used_at + WANTED_SECONDS:
                    self._drop(line)
        self.end_revoked()

    def end_revoked(self) -> None:
        for line in list(self._of_users.values()):
            is_serving = line.base in self._tree.leaves  # until its task has been stopped
            if line.began_after != self._files.ended.get(line.owner, 0) and not is_serving:
                self._drop(line)

    def evict_line(self, own: Process | None, queue: list[Task], is_last_resort: bool) -> bool:
        """Ends the line that has been used least lately, for `own` or else for the latest task
        that was looked at. False if none can go."""
        spared = own.line if own else self.present_line(self._asking).number
        lines = [e for e in self._of_users.values() if e.number != spared and self._is_free(e)]
        wanted = {task.run.user for task in queue} if lines else set()
        if not is_last_resort:
            lines = [each for each in lines if not (each.is_unique or each.owner in wanted)]
        elif own and not own.task:  # another line's set-up
            since = self._store.now - TURN_SECONDS
            lines = [each for each in lines if each.owner not in wanted or each.ready_at < since]
        if lines:
            self._drop(min(lines, key=lambda each: (each.is_unique, each.used_at)))
        return bool(lines)

    def _note_once(self, plugins: set[str]) -> None:
        if not self.common.once.isdisjoint(plugins.intersection(self.everyones.settled)):
            self._least_epoch = self.everyones.epoch

    def _drop(self, line: Line) -> None:
        del self.lines[line.number], self._of_users[line.owner]
        self._own_epoch.pop(line.owner, None)
        self.common.bereft |= line.callers
        line.close()

    def _is_free(self, line: Line, but_for_scripts: bool = False) -> bool:
        """A script may be waiting for the very tasks that wait for its line to begin again."""
        own = (each for each in self._tree.leaves if each.line == line.number)
        own = (each for each in own if not (but_for_scripts and each.runs_script))
        keeps = line.base is not None and bool(line.base.kept)
        return not (line.is_busy or keeps or any(each.task or each.kept for each in own))

    def _lacks(self, line: Line) -> bool:
        """Whether it has missed one of everyone's plugins that task processes should not repeat."""
        common, missed = self.common, set(self.everyones.settled).difference(line.inherited)
        large = {each for each in missed - common.apart if common.sizes.get(each, 0) > LARGE_SET_UP}
        return bool(large or missed & common.once)

    def _repeated_size(self, line: Line) -> int:
        plugins = self.common.repeated.intersection(self.everyones.settled + line.settled)
        return sum(self.common.sizes.get(each, 0) for each in plugins)

    def _settle(self, paid: set[str]) -> None:
        """Says which of these plugins no task process has to tear down any more."""
        if not paid:
            return
        owing = (it for it in self._tree.by_index.values() if it.is_home or not self.line_at(it))
        owed = self._names(source for each in owing for source in each.owes)
        for name in sorted(self._names(paid) - owed):
            if (state := self._states.get(name)) and state.is_owed:
                self._states[name] = replace(state, is_owed=False)
                self._store.outbox.append(self._states[name])

    def _names(self, sources: Iterable[str]) -> set[str]:
        return {file.name for file in map(self._files.upload_of, sources) if file}

    def _tell(
        self, source: str, is_owed: bool = False, has_rows: bool = False, loss: str = ""
    ) -> None:
        if (file := self._files.upload_of(source)) is None:
            return
        name, common, old = file.name, self.common, self._states.get(file.name)
        if old is None or old.version != file.version:
            old = PluginState(name, file.version)
        size, is_repeated = common.sizes.get(source, 0), source in common.repeated
        is_owed, has_rows = is_owed or old.is_owed, has_rows or old.has_rows
        new = PluginState(
            name, file.version, size, is_repeated, is_owed, has_rows, loss or old.loss
        )
        if new != self._states.get(name):
            self._states[name] = new
            self._store.outbox.append(new)


def _takes_part(run: Run) -> bool:
    """A script is a client, and a replay must leave a plugin as it was. So a copy does for them.
    A guest's own process runs none of its steps."""
    return run.depth != DRIVER_DEPTH and run.fence not in REPLAYS and not run.host
