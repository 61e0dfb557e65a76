"""Plays clients and workers against the scheduler's engine, one message at a time."""

from collections import Counter
from itertools import count

from msgspec.structs import replace

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import STATE_NAMES, Batch, Session
from slackwater.core.state.specs import Specs
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure, basis_of
from slackwater.protocol.coordination import Process


class _StoredBatch(Batch):
    """The rig has no disk, so each checksum counts as being on it at once."""

    made_in = property(lambda _: 0, lambda *_: None)


class Rig:
    """After each call the engine has settled, and its invariants have been checked."""

    def __init__(self, *names, health=None):
        self.cluster = Cluster(SchedulerSettings(saved_per_user=0), now=0.0)
        self.engine, self.history = Engine(self.cluster, []), self.cluster.history
        self.numbers, self.health = count(1), health or workers.Health(room=GIB)
        self.silent, self.kills = set(), Counter()
        self.waits = True  # its clients have futures, or else hold a graph's keys silently
        self.obedient = True  # its workers end at once the runs that they are told to stop
        self.session = self.client("ann")
        for name in names:
            self.join(name)

    # Clients

    def client(self, user):
        session = Session(next(self.numbers), user, principal=self.cluster.users.named(user))
        session.connected, self.cluster.sessions[session.number] = True, session
        self.engine.delivery.connected(session)
        return session

    def submit(self, *inputs, on=None, sections=(), group="f", session=None, **options):
        """Returns the new task's first result. The client holds all of them."""
        session, key = session or self.session, 100 * next(self.numbers)
        options = clients.Options(workers=[on] if on else [], **options) if on or options else None
        deps = [each.key for each in inputs]
        spec = clients.TaskSpec(key, f"f-{key}", 0, deps, b"", options=options)
        spec.sections = list(sections)
        keys = list(range(key, key + max(len(sections), 1)))

        def hold(keys, wanted):
            for result in self.engine.cluster.results(keys):
                hold_one(result, wanted)

        def hold_one(result, wanted):
            session.held[result.key] = result
            self.engine.lifecycle.hold(result)
            if self.waits:
                session.wanted[result.key] = result
                self.engine.delivery.report_end(session, result)

        submit = clients.Submit(0, 0, "job", 0, [group], [spec], keys)
        self.engine.batches.add(session, Specs(submit), _StoredBatch(key), hold)
        session.jobs[0].finished_on_disk = 1 << 60  # it has no disk, and keeps no history of jobs
        self.settle()
        return self.cluster.result(key)

    def made(self, *inputs, checksum=None, **options):
        """Submits a task, and has its worker finish it."""
        result = self.submit(*inputs, **options)
        self.finish(result, checksum)
        return result

    def release(self, *results):
        for result in results:
            session = result.group.session
            del session.held[result.key]
            session.wanted.take(result.key)
            self.engine.lifecycle.let_go(result)
        self.settle()

    def cancel(self, result):
        self.engine.lifecycle.cancel(result, Failure(Cause.CANCELLED, "was cancelled"))
        self.settle()

    def collect(self, *results):
        """Asks as a client that has fetched the bytes. Returns the answer, if one is sent now."""
        in_hand = basis_of(each.checksum for each in results)
        request = clients.Collect(next(self.numbers), [each.key for each in results], in_hand)
        self.engine.delivery.collect(self.session, request)
        self.settle()
        answers = sent(self.session, clients.Collected)
        return next((each for each in answers if each.request == request.request), None)

    # Workers

    def join(self, name, holding=(), running=(), **resources):
        """`holding` is what `copy_of` returned earlier."""
        self.silent.discard(name)
        hello = workers.Register(
            name, f"{name}:1", hash(name), 1, 2 * GIB, {}, [], list(holding), [], self.health
        )
        hello.process += self.kills[name]
        hello.running = [each.key for each in running]
        hello.resources, hello.identity = resources, Process(name, 1, 0)
        worker, joining = self.engine.worker_joins(hello)
        self.engine.lifecycle.chores.start(joining)
        self.settle()
        return worker

    def say(self, worker, *messages):
        self.engine.worker_said(worker, list(messages))
        self.settle()

    def finish(self, result, checksum=None, size=MIB, basis=None, meaning=0, stays=False, **more):
        task = result.task
        basis = basis_of(each.checksum for each in task.deps) if basis is None else basis
        done = workers.Done(task.key, next(self.numbers), size, checksum or task.key, basis, 0.1)
        done.meaning, done.stays = meaning, stays
        self.say(task.worker, replace(done, **more))

    def raise_in(self, result):
        failure = Failure(Cause.RAISED, "OSError")
        self.say(result.task.worker, workers.Erred(result.key, failure))

    def kill(self, name):
        self.hang_up(name)
        self.kills[name] += 1
        self.engine.failures.absences.process_ended(Process(name, 1, 0))
        self.engine.states.strays.process_ended(Process(name, 1, 0))

    def hang_up(self, name):
        self.engine.membership.link_closed(self.cluster.workers[name])
        self.settle()

    def freeze(self, name):
        """Returns once the scheduler has given it up."""
        self.silent.add(name)
        self.pass_time(self.cluster.settings.worker_timeout + 1)
        assert name not in self.cluster.workers

    def pass_time(self, seconds):
        for _ in range(round(4 * seconds)):
            self.cluster.now += 0.25
            for worker in list(self.cluster.workers.values()):
                if worker.name not in self.silent:
                    self.engine.worker_said(worker, [])
            self.engine.tick()
            self.engine.cycle(0.25)
            self.settle()

    def settle(self):
        self.engine.advance()
        while self.engine.busy:
            self.engine.advance()
        self.engine.validate()
        for worker in list(self.cluster.workers.values()) if self.obedient else ():
            if stopped := [key for key, stray in worker.strays.items() if stray.stopped]:
                self.say(worker, workers.Returned(stopped))


def state(result):
    return STATE_NAMES[result.task.state]


def holders(result):
    return {worker.name for worker in result.holders or ()}


def copy_of(result):
    """How its holder would list it in an inventory."""
    basis = basis_of(each.checksum for each in result.task.deps)
    return workers.Held(result.key, 1, result.size, result.checksum, basis, False)


def sent(peer, kind):
    return [message for message in peer.outbox if isinstance(message, kind)]


def told_finished(session):
    return [key for message in sent(session, clients.Finished) for key in message.keys]
