"""Finds or starts a process that suits each task, and ends those that suit none."""

from __future__ import annotations

from slackwater.config.limits import MIB
from slackwater.core.worker.files import PLAIN, Files, Outfit
from slackwater.core.worker.processes import gpus
from slackwater.core.worker.processes.line import Line
from slackwater.core.worker.processes.process import Holder, Process, State
from slackwater.core.worker.processes.setup import SetUp
from slackwater.core.worker.processes.sharing import Sharing
from slackwater.core.worker.processes.tree import Tree, size_at_start
from slackwater.core.worker.records import Task
from slackwater.core.worker.store import Store
from slackwater.protocol.base import REPLAYS
from slackwater.protocol.live import Hold, Loaded
from slackwater.protocol.scripts import DRIVER_DEPTH
from slackwater.protocol.slots import COVER_MARK, ONE_SLOT, Granted

MOST_FRESH = 8  # task processes that are new Pythons; a worker with more slots forks the rest
SPARE_SECONDS = 2.0  # for which an idle process is kept, when there are more processes than slots
LENDING_SECONDS = 10.0  # or so long while slots are being lent, as a new one must connect afresh
LENDING_SHARE = 24  # if it holds under this fraction of usable memory, as results spill instead
BLOATED = 32 * MIB  # growth past which replacing an idle process is always worth its imports


class Pool:
    """Processes are forked as tasks want them. With no template, a few are started ahead of need.

    A task that takes no loaded value runs in a fork of the template, so that it keeps no holder in
    memory. A task may stay in an older process with its values, unless its user has set something
    up since.
    """

    def __init__(self, count: int, store: Store) -> None:
        self.count = count  # of slots
        self.gpus = 0
        self.queue: list[Task] = []  # that wait for one
        self.least_depth = 0  # of the tasks that may start
        self.short = 0  # of memory, to start a process for the latest task that was asked about
        self.lent_at = float("-inf")  # a slot, by a task that waited for storage
        self.files = Files(store.effects.append)
        self.tree = tree = Tree(store.ledger)
        self.all, self.parents = tree.leaves, tree.parents
        self.tell, self.at = tree.tell, tree.by_index.__getitem__
        self.setup = SetUp(tree, self.files, store)
        self.sharing = Sharing(tree, self.setup, self.files, store, count)
        self.holders = self.sharing.holders
        self._store, self._ledger = store, store.ledger
        self._kept = min(count, MOST_FRESH)  # fewer, once a task has needed their memory
        self._start_ahead()

    @property
    def least(self) -> int:
        """The processes that it keeps in any case, since a new Python is slow to start."""
        line = self.setup.everyones
        return 0 if line.template or line.is_importing or line.epoch else self._kept

    @property
    def free_slots(self) -> int:
        taken = [each for each in self.all if each.task and not (each.has_seceded or each.has_lent)]
        return self.count - sum([each.task.run.slots for each in taken if each.task])

    @property
    def seceded(self) -> list[Process]:
        return [each for each in self.all if each.has_seceded]

    def keeper_for(self, task: Task) -> Process | None:
        """The process that a task must run in, as an input's value can't be pickled."""
        stubs = {self._store.copies.get(each.key) for each in task.stored if each.stays}
        everyone = self.all + self.parents if stubs else ()
        return next((each for each in everyone if not stubs.isdisjoint(each.kept)), None)

    def idle_for(self, task: Task) -> Process | None:
        """For a task that has a slot. If none can start it now, one may be started for it."""
        self.short = 0
        found = self._find_for(task)
        for line in self.setup.lines.values():
            if line.awaits_room and found is None:
                self.short = max(self.short, line.short)
            line.awaits_room = False
        return found

    def _find_for(self, task: Task) -> Process | None:
        if task.run.gpus and not (task.run.devices or self._choose_gpus(task)):
            return None
        setup, user = self.setup, task.run.user
        if (line := setup.line_of(task.run)) is None or self._awaits(task, line):
            return None
        if task.run.sets_up:
            return line.idle_base()
        if line.is_early and line.is_importing:  # it would import for itself
            return None
        line.is_early = False
        if task.run.elders:
            task.run.host = setup.host_of(task.run, line)
        if self.least_depth and task.run.depth < self.least_depth:
            return None
        if task.stored and (keeper := self.keeper_for(task)):
            return keeper if keeper.is_idle else None
        if setup.goes_home(task.run, line):
            return line.idle_base()
        values = self.sharing.values_of(task) if task.reused and not task.run.alone else None
        holder, must_be_new = None, task.run.depth == DRIVER_DEPTH or task.run.alone
        if values:
            if self.sharing.is_loading(values):
                return None
            able = [p for p in self.all if p.is_idle and p.is_sound and not p.lacks(values)]
            able = [p for p in able if self.files.is_open(p.outfit, task.run)]
            if owners := [p for p in able if setup.has_own(p, user) and p.is_open_to(task.run)]:
                # A new fork would copy again the pages that a used one has copied already.
                return max(owners, key=lambda each: (each.is_used, each.started))
            if self.sharing.must_take_turns(task, values):
                return None
            holder = self.sharing.holder_for(task, values)
            if not (holder and holder.values.issuperset(values)):
                must_be_new |= any(each.needs_new_process and not each.is_apart for each in values)
        is_full = bool(setup.common.repeated) and setup.is_full(line)
        outfit = None, self.files.outfit_of(task.run)
        for each in self.all:
            is_ready = each.state is State.IDLE and not (must_be_new and each.is_used)
            is_ready = is_ready and not (is_full and not each.repeated_size)
            is_ready = is_ready and each.outfit in outfit
            if is_ready and self._is_of(each, holder, line) and each.is_open_to(task.run):
                return each
        if not is_full:
            self._provide(task, holder, line)
        elif unsuited := [e for e in self._idle() if e.repeated_size and e.line == line.number]:
            self.end(unsuited[0])
        return None

    def _choose_gpus(self, task: Task) -> bool:
        """CUDA may have started in the process that keeps its input, and can't be moved.

        A nested task does not wait for those that have seceded, as they may be waiting for it.
        """
        running = (each.task for each in self.all if not (each.has_seceded and task.run.depth))
        runs = [each.run for each in (*self.queue, *running) if each]
        keeper = self.keeper_for(task)
        task.run.devices = keeper.devices if keeper else ()
        task.run.devices = task.run.devices or gpus.choose(task.run, self.gpus, runs, self.all)
        if task.run.devices and task.reused and task.card is None:
            self.sharing.note_holders(task)  # which depend on its devices
        return bool(task.run.devices)

    def _awaits(self, task: Task, line: Line) -> bool:
        """Whether a task must wait for files, or for plugins to be set up or torn down."""
        for each in (line.parent, line) if line.parent else (line,):
            if each.catch_up():
                if each.is_parting:
                    self._sweep()
                if each.holds_up_tasks() or (task.run.sets_up and each is line):
                    return True
        return self.files.holds_up(task.run)

    def note_outfit(self, process: Process, task: Task) -> None:
        """One that must serve two outfits, as it keeps an input, takes no task that it need not."""
        outfit = self._outfit_with(process, task)
        process.is_spent |= process.outfit not in (None, outfit) or process.runs_script
        process.is_spent |= task.run.alone
        if task.run.alone:
            process.packages = self.files.packages_of(task.run)
        process.outfit = outfit

    def reserve_for_client(self, process: Process) -> None:
        """Its task has changed a setting, so that client has processes of its own from now on."""
        if process.task:
            self.files.set_apart(process.task.run)
            process.outfit = self._outfit_with(process, process.task)

    def _outfit_with(self, process: Process, task: Task) -> Outfit:
        """One that is set apart stays its client's, since it refuses any other's task."""
        variables, code, only_for, replays, equipment = self.files.outfit_of(task.run)
        own = process.outfit or PLAIN
        equipment = own[4] if equipment == ONE_SLOT else equipment
        return variables, code, own[2] or only_for, replays, equipment

    def loaded(self, process: Process, task: Task, said: Loaded) -> bool:
        """False if its task must go back to the queue, to start in another process."""
        if said.has_deferred:
            for value in process.offered:
                value.needs_new_process |= value.key in said.costly
            process.values.difference_update(process.offered)
            process.task, process.taken, process.offered = None, [], []
            self.tree.order(process, Hold())
            return False
        values = self.sharing.loaded(process, task, said)
        may_hold = process.is_sound and not process.kept and task.run.fence not in REPLAYS
        # If only its equipment bars forks, as once CUDA has started, plain tasks may yet share it.
        may_hold = may_hold and (said.forkable or not process.is_equipped)
        if may_hold and self.sharing.are_worth_sharing(process, values):
            if said.forkable and not process.is_used:  # or each fork would repeat what tasks left
                holder = self.holders.promote(process, values, task.run.user)
                self._start(holder, self.setup.everyones).claim = task
                return False
            for value in values:
                value.needs_new_process = True
                if not process.is_used:  # the cause is the value, or what was imported for it
                    value.is_apart, value.imports = not value.imports, ()
            if not all(value.is_apart for value in values):
                process.task, process.is_spent = None, True
                self.tree.order(process, Hold())  # it leaves its task, so that it can end in order
                return False
        self.tree.tell(process, Granted())
        return True

    def end(self, process: Process) -> None:
        """The caller must restart or end its task."""
        if process in self.all and not process.is_home:
            for stub in filter(self._store.has, process.kept):
                self._store.damaged(stub)  # its value is lost
            process.is_used |= process.task is not None
            self.tree.end(process)
        elif holder := next((each for each in self.holders.all if each.process is process), None):
            self.holders.end(holder)
        else:
            self.setup.lines[process.line].end(process)

    def lend_for_teardown(self, process: Process, wanted: int) -> bool:
        """To a process that is ending. False if results must be spilled, or tasks end, first."""
        growth = max(wanted - process.allowance, 0)
        if (short := growth - self._ledger.available) > 0:
            self._store.evict(short)
        return process.grow(growth + min(max(-short, 0) // 4, wanted // 4))

    def has_elders(self, user: int, line: Line) -> bool:
        """Whether some tasks will stay in processes that this user's set-up does not reach."""
        if line.parent:
            return any(c.stays for each in self.all if each.keeps_for == user for c in each.kept)
        loaded = [each.process for each in self.holders.sound()] + [p for p in self.all if p.values]
        keeps = any(copy.stays for each in self.all for copy in each.kept)
        return keeps or any(each.users - {user} for each in loaded)

    def _after_set_up(self, user: int | None) -> None:
        """The base has taken a step. What only this user had loaded must be loaded again."""
        for each in self.all + self.parents if user is not None else ():
            each.users.discard(user)
        for holder in self.holders.sound():
            if not holder.process.users:
                self.holders.retire(holder)
        self._sweep()

    def _end_spares(self, is_short: bool) -> None:
        most, now = self.count + len(self.seceded), self._store.now
        is_lending = now < self.lent_at + LENDING_SECONDS
        for each in self._idle() if len(self.all) > most else ():
            # The last fork of an image may have cached what its next task needs.
            others = (other for other in self.all if other is not each and not other.kept)
            others = (e for e in others if (e.outfit or PLAIN) == (each.outfit or PLAIN))
            line = self.setup.lines.get(each.line)
            is_last = not any(line and self._is_of(other, each.holder, line) for other in others)
            is_last = is_last and self.files.may_be_wanted(each.outfit)
            is_small = each.held < self._ledger.usable // LENDING_SHARE
            patience = LENDING_SECONDS if is_lending and is_small else SPARE_SECONDS
            is_stale = not is_last and now > each.started + patience
            if len(self.all) > most and (is_short or is_stale) and not each.values:
                self.end(each)

    def _sweep(self) -> None:
        for holder in self.holders.sound():
            if holder.process.is_spent or holder.process.line not in self.setup.lines:
                self.holders.retire(holder)
        for each in [each for each in self.all if not each.task and self._is_useless(each)]:
            self.end(each)
        self.holders.end_retired()

    def _is_replaceable(self, process: Process) -> bool:
        return process in self.all and not process.is_irreplaceable

    def _is_bloated(self, process: Process) -> bool:
        has_grown = process.allowance - process.fresh_size - process.repeated_size > self._bloat
        return has_grown and self._is_replaceable(process)

    def evict(self, own: Process | None, is_last_resort: bool) -> bool:
        """Ends an idle process that has grown or is spare, or else an image. False if none is."""
        idle = [each for each in self._idle() if self._is_bloated(each)]
        others = [each for each in self._idle() if each is not own]
        if len(self.all) > (self.least if is_last_resort else self.count):
            idle += others
        if idle:
            self.end(max(idle, key=lambda each: each.allowance))
        elif (
            self.setup.evict_line(own, self.queue, False)
            or self.holders.evict()
            or (is_last_resort and self.setup.evict_line(own, self.queue, True))
        ):
            self._sweep()
        elif is_last_resort and own and others and len(self.all) > 1:
            self.end(others[0])
            self._kept = len(self.all)
        else:
            return False
        return True

    def evict_holder(self, process: Process) -> bool:
        """For a task that can't fit beside the holders of its process. False if there are none."""
        holders = [each.holder for each in process.lineage() if each.holder]
        if holders:
            self.holders.give_up(holders[-1], [] if process.offered else process.taken)
            self._sweep()
        return bool(holders)

    def evict_libraries(self) -> bool:
        """For a task that needs what they take. False if they can't be given up."""
        if len(self.setup.lines) > 1 or not self.setup.everyones.evict():
            return False
        for holder in self.holders.sound():
            self.holders.retire(holder)
        for each in self.all:
            each.is_spent = True
        self._sweep()
        return True

    @property
    def _bloat(self) -> int:
        return min(BLOATED, self._ledger.usable // (8 * self.count))

    def _idle(self) -> list[Process]:
        """Those that may be ended, the first to go first."""
        idle = [each for each in self.all if each.is_idle and not each.kept]
        return sorted(idle, key=lambda each: (bool(each.values), each.started))

    def _is_of(self, process: Process, holder: Holder | None, line: Line) -> bool:
        """Whether it is a fork of this holder, or else as good as a fork of the line's template."""
        is_current = holder is not None or process.epoch == line.epoch
        return process.holder is holder and is_current and not process.is_spent

    def _is_useless(self, process: Process) -> bool:
        if process.holder is not None:
            is_useless = process.holder.is_retired
        elif (line := self.setup.lines.get(process.line)) is None:
            is_useless = True
        elif process.values and process.users:
            is_useless = False
        else:
            is_useless = process.epoch != line.epoch or line.is_needless(process)
        return (is_useless or process.is_spent) and not process.kept

    def _provide(self, task: Task, holder: Holder | None, line: Line) -> None:
        """Has a process of this image on its way, beside the idle ones if there is room."""
        coming = [each for each in self.all if not (each.task or each.is_idle)]
        claims = [each.claim for each in coming if each.claim]
        if task in claims or len(claims) >= min(self.free_slots, MOST_FRESH):
            return
        if unclaimed := [
            each for each in coming if not each.claim and self._is_of(each, holder, line)
        ]:
            unclaimed[0].claim = task
            return
        if lent := sum(each.has_lent for each in self.all):
            line.share_libraries()
        if not holder and sum(each.origin is None for each in self.all) >= MOST_FRESH:
            line.share(["cloudpickle"])  # so that there is a template
        if not holder and task.run.payload.endswith(COVER_MARK):  # each may need a new process
            line.share(["cloudpickle", "slackwater.task.coverage.check"])
            line.share_libraries()
        if line.is_importing and not holder:  # it would import for itself
            return
        origin = holder.process if holder else line.origin
        short, idle = size_at_start(origin) - self._ledger.available, self._idle()
        is_many = len(self.all) >= 2 * self.count + len(self.seceded) + lent
        if short > 0 and self.tree.ending:
            return
        if idle and (short > 0 or is_many):
            self.end(idle[0])
        elif short > 0:
            self.short = short
        if short <= 0:
            self._start(holder, line).claim = task

    def _bring_back(self) -> None:
        """The processes that were ended for a task's sake, as far as they fit."""
        fitting = max(self._ledger.available, 0) // (2 * size_at_start(None))
        self._kept = min(max(self._kept, len(self.all) + fitting), self.count, MOST_FRESH)
        self._start_ahead()

    def _start_ahead(self) -> None:
        while len(self.all) + len(self.tree.ending) < self.least:
            self._start(None, self.setup.everyones)

    def _start(self, holder: Holder | None, line: Line) -> Process:
        new = self.tree.start(holder.process if holder else line.origin, self.all)
        new.holder, new.started = holder, self._store.now
        if holder and holder.process.is_equipped:
            new.outfit = holder.process.outfit
        new.line = holder.process.line if holder else line.number
        new.epoch = holder.process.epoch if holder else line.epoch
        return new
