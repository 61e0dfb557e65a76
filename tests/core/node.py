"""A worker's state machine, with the test playing the scheduler, the disk and its peers."""

from itertools import count

from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker import effects, events
from slackwater.core.worker.machine import WorkerMachine
from slackwater.protocol import workers as link

CHECKSUM = 77


class Node:
    """Has no tasks, so results come only as copies that the scheduler asks for."""

    cards = None

    def __init__(self, found=(), unlisted=(), **settings):
        settings = WorkerSettings(**{"memory_limit": 256 * MIB, **settings})
        self.machine = WorkerMachine(settings, overhead=0, cards=self.cards)
        self.store, self.health = self.machine.store, self.machine.health
        self.now, self.effects, self.messages = 100.0, [], []
        self._keys = count(1)
        self.tell(events.Found(list(found), 1 << 30, list(unlisted)))
        self.connect(scheduler=1)

    def tell(self, *happenings):
        for each in happenings:
            self.machine.handle(each, self.now)
        ready = self.machine.ready(self.now)
        if ready.greeting:
            self.greeting = list(ready.greeting)
        self.effects += ready.effects
        self.messages += ready.messages

    def connect(self, scheduler, strangers=()):
        """Returns the number of each copy in its inventory, by key."""
        self.tell(events.Signal.DISCONNECTED)
        self.tell(events.Connected("host:1", 1, {}))
        self.tell(link.WorkerWelcome(scheduler, b"", list(strangers)))
        return {held.key: held.copy for held in self.greeting[-1].inventory}

    def wait(self, seconds):
        self.now += seconds
        self.tell(events.Signal.TICK)

    def take(self, kind):
        """Removes and returns the effects or messages of one kind."""
        taken = [each for each in self.effects + self.messages if isinstance(each, kind)]
        self.effects = [each for each in self.effects if not isinstance(each, kind)]
        self.messages = [each for each in self.messages if not isinstance(each, kind)]
        return taken

    def acquire(self, size, key=None):
        """Has it fetch a result, and returns its copy; None if it doesn't begin to."""
        key = key or next(self._keys)
        self.tell(link.Acquire(key, size, CHECKSUM, hot=False, to_disk=True))
        if not self.take(link.Locate):
            return None
        self.tell(link.Source(key, "peer:1"))
        (fetch,) = self.take(effects.Fetch)
        fetch.copy.elsewhere = False  # so that it is spilled, and not offered
        self.tell(events.Received(fetch.copy, "peer:1", intact=True))
        return fetch.copy

    def finish_writes(self, error=""):
        writes = self.take(effects.Write)
        self.tell(*(events.Written(write.copy, error) for write in writes))
        return [write.copy for write in writes]

    def spill(self, copy):
        self.store.put_on_disk(copy)
        self.tell()
        self.finish_writes()
        return copy
