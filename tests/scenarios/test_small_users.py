"""A small user on a cluster that large ones keep busy."""

from functools import partial

from benchmarks.placement import PACE
from simulator import World, workloads
from slackwater.config.limits import MIB

WORKERS, LARGE_USERS, LONG_TASK = 12, 6, 2.0


def test_a_small_user_with_its_own_table_gets_its_share():
    world = World(0, None, PACE, link_rate=5e8)
    for index in range(WORKERS):
        world.add_worker(f"w{index}", f"m{index // 4}", 128 * MIB)
    world.run_for(1.1)

    def user(client, count, seconds, delay, times):
        table = [client.task("table", size=24 * MIB)]
        yield from workloads.persist(client, table)
        yield from client.sleep(delay)
        began = world.clock.now
        tasks = [client.task("q", table, seconds=seconds) for _ in range(count)]
        yield from workloads.compute(client, tasks)
        times.append(world.clock.now - began)

    took = []
    for _ in range(LARGE_USERS):
        world.add_client(partial(user, count=150, seconds=LONG_TASK, delay=1, times=[]))
    world.add_client(partial(user, count=60, seconds=0.01, delay=6, times=took))
    world.run_until(lambda: took, 100)
    fair = 60 * 0.01 * (LARGE_USERS + 1) / WORKERS
    assert took[0] < 2 * (LONG_TASK + fair)
