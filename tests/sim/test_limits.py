"""Corners that small random graphs don't reach."""

from simulator import Faults, Habits, World
from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.protocol.base import Cause


def run(world, program):
    client = world.add_client(program)
    world.run()
    world.settle()
    assert client.completed
    return client


def test_more_tiny_results_than_the_heap_takes_are_spilled_and_summed():
    world = World(seed=0)
    worker = world.add_worker("a", memory_limit=96 * MIB)

    def program(client):
        parts = [client.task("part", size=INLINE_BYTES, seconds=0.001) for _ in range(38_000)]
        sums = [client.task("sum", parts[at::100]) for at in range(100)]
        client.submit(parts + sums, want=parts + sums)
        yield from client.collect(sums)

    assert not run(world, program).failures
    assert worker.machine.store.spilled


def test_a_fused_task_reads_more_than_the_cap_one_step_at_a_time():
    world = World(seed=0)
    world.add_worker("a", slots=2)

    def program(client):
        parts = [client.task("part", size=150 * MIB) for _ in range(4)]
        sums = [client.task("sum", parts, habits=Habits(steps=4, greedy=True)) for _ in range(3)]
        client.submit(parts + sums, want=sums)
        yield from client.collect(sums)

    assert not run(world, program).failures


def test_a_task_that_fits_nowhere_fails_for_that_reason():
    world = World(seed=0)
    world.add_worker("small")
    world.add_worker("large", memory_limit=512 * MIB)

    def program(client):
        for scratch in (400 * MIB, 600 * MIB):
            task = client.task("hog", habits=Habits(scratch=scratch))
            if scratch > 512 * MIB:
                task.excuse(Cause.MEMORY)
            client.submit([task], want=[task])
            yield from client.collect([task])

    assert run(world, program).failures == {Cause.MEMORY: 1}


def test_a_leak_does_not_keep_a_worker_with_a_full_disk_paused():
    world = World(seed=0)
    worker = world.add_worker("a")
    Faults(world).fill_disk("a")

    def program(client):
        part = client.task("part", size=8 * MIB)
        leak = client.task("leak", [part], habits=Habits(leak=212 * MIB))
        client.submit([part, leak], want=[part, leak])
        yield from client.wait([leak])
        yield from client.sleep(5)
        later = client.task("later", [part], habits=Habits(scratch=100 * MIB))
        client.submit([later], want=[later])
        yield from client.collect([later])

    assert not run(world, program).failures
    assert worker.machine.health.paused_seconds > 0
