"""A scheduler's machine on a desk: the test plays its peers, its disk and its clock."""

from collections import defaultdict
from functools import partial
from itertools import count

import msgspec

from simulator.scheduler import Journal
from slackwater.config.limits import GIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.protocol import clients, workers
from slackwater.protocol.base import COUNTER_BITS
from slackwater.protocol.parts import Joiner, Part

_TO_CLIENT = msgspec.msgpack.Decoder(list[clients.ToClient])
_instances = count(1, 1 << 20)  # runs are numbered on from these


class Desk:
    """Links are named by strings. Writes reach the disk at once, unless `syncing` is False."""

    def __init__(self, journal=None, now=1e9, is_restored=False, given=("",), **settings):
        self.journal, self.now, self.syncing = journal or Journal(), now, True
        self.mail, self.closed, self.writes, self.dead_literals = defaultdict(list), [], [], []
        self.to_unshelve = []
        self.to_save, self.replaced, self.instance = [], False, next(_instances)
        settings = SchedulerSettings(**{"recovery_wait": 0.0, "saved_per_user": 0} | settings)
        self.machine = SchedulerMachine(settings, now, self.journal.load(), [], standby=True)
        self.cluster = self.machine.cluster
        self.machine.durable.keys.give(*given)
        self.handle(
            events.Lead(self.instance, versions={"python": "3.12.1"}, is_restored=is_restored)
        )

    def restarted(self, journal=None):
        return Desk(journal or self.journal, self.now + 1)

    def restored(self):
        return Desk(self.journal, self.now + 1, is_restored=True)

    def handle(self, event):
        answer = self.machine.handle(event, self.now)
        while True:
            ready = self.machine.ready(self.now)
            for link, messages in ready.mail:
                self.mail[link] += messages
            self.closed += ready.close
            self.dead_literals += ready.dead_literals
            self.to_save += ready.to_save
            self.to_unshelve += ready.to_unshelve
            self.replaced |= ready.replaced
            self.writes += [ready.write] if ready.write else []
            if self.syncing and self.writes:
                self.journal.commit(self.writes[0].rows)
                self.machine.handle(events.Written(self.writes.pop(0).number), self.now)
            elif ready.again_in is None:
                return answer
            else:
                self.now += ready.again_in

    def wait(self, seconds):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            self.handle(events.Tick(list(self.machine.links.workers)))

    def heard(self, link, kind):
        return [message for message in self.mail[link] if isinstance(message, kind)]

    def worker(self, name, pages=(), **fields):
        hello = workers.Register(name, f"{name}:1", 1, 1, GIB, {}, [], [], [], workers.Health())
        for message in [*pages, msgspec.structs.replace(hello, **fields)]:
            self.handle(events.WorkerSpoke(name, [message]))

    def client(self, number, user="ann", ticket=0, sent=0, environment=""):
        return Client(self, number, user, ticket, sent, environment)


class FollowedDesk(Desk):
    """Has a standby, which replays each write as it is stored."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        rows, commit = self.journal.load(), partial(type(self.journal).commit, self.journal)
        self.standby = SchedulerMachine(self.cluster.settings, self.now, rows, [], standby=True)
        self.journal.commit = lambda rows: (
            commit(rows),
            self.standby.handle(events.Replay(rows), self.now),
        )


class Client:
    def __init__(self, desk, number, user, ticket, sent=0, environment=""):
        self.desk, self.number, self.link = desk, number, f"client {number} at {desk.now}"
        self._keys, self._requests = count(number << COUNTER_BITS), count(1)
        hello = clients.ClientHello(number, user, sent=sent, environment=environment)
        desk.handle(events.ClientSpoke(self.link, [hello], ticket))
        self.seq = next((each.seq for each in self.heard(clients.ClientWelcome)), None)

    def heard(self, kind):
        return self.desk.heard(self.link, kind)

    def say(self, *messages):
        frame = clients.FROM_CLIENT.decode(msgspec.msgpack.encode(messages))
        self.desk.handle(events.ClientSpoke(self.link, frame))

    def change(self, kind, *fields):
        """Returns the reason, if it is refused."""
        self.seq += 1
        self.say(kind(self.seq, *fields))
        refusals = [each for each in self.heard(clients.Refused) if each.seq == self.seq]
        return refusals[0].failure.text if refusals else None

    def spec(self, deps=(), payload=b"", **fields):
        key = next(self._keys)
        return clients.TaskSpec(key, f"task-{key}", 0, list(deps), payload, **fields)

    def batch(self, *specs, job=0, steps=0):
        keys = [spec.key for spec in specs]
        return self.change(clients.Submit, job, "job", steps, ["group"], list(specs), keys)

    def submit(self, deps=(), payload=b"", **fields):
        spec = self.spec(deps, payload, **fields)
        assert self.batch(spec) is None
        return spec.key

    def literal(self, value=b"value"):
        return self.submit(payload=value, literal=clients.Literal(len(value), 7))

    def pose(self, verb, **arguments):
        self.say(clients.Ask(request := next(self._requests), verb, arguments))
        return request

    def answer(self, request):
        joiner, messages = Joiner(), []
        for message in _TO_CLIENT.decode(msgspec.msgpack.encode(self.desk.mail[self.link])):
            if not isinstance(message, Part):
                messages.append(message)
            elif frame := joiner.add(message):
                messages += _TO_CLIENT.decode(frame)
        answers = (each for each in messages if isinstance(each, clients.Answer))
        return next((each for each in answers if each.request == request), None)

    def ask(self, verb, **arguments):
        request = self.pose(verb, **arguments)
        for _ in range(200):
            if answer := self.answer(request):
                return answer
            self.desk.wait(0.1)
        raise AssertionError(f"{verb} was never answered")
