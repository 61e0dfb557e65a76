"""What a scheduler may conclude as it wakes from a stall."""

from slackwater.config.limits import GIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import Tick
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.protocol import workers


def test_a_worker_that_came_back_during_a_stall_is_heard_before_it_is_judged():
    machine = SchedulerMachine(settings := SchedulerSettings(), 0.0, [], [])
    for n in (1, 2):
        hello = workers.Register(f"w{n}", f"host:{n}", n, 1, GIB, {}, [], [], [], workers.Health())
        machine.links.workers_spoke([(n, [hello])])
    steady, cut_off = machine.cluster.workers.values()

    def tick(seconds, *speakers):
        machine.handle(Tick(), machine.cluster.now + seconds)
        for worker in speakers:
            machine.engine.worker_said(worker, [workers.Health()])

    while machine.engine.membership.listening < settings.worker_timeout - 0.45:
        tick(TICK_SECONDS, steady)
    tick(10.0, steady, cut_off)
    for _ in range(round(1 / TICK_SECONDS)):
        tick(TICK_SECONDS, steady)
    assert cut_off.alive
