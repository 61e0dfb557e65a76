"""A worker that gathers an exchange's outputs more slowly than the others."""

from scenarios.stage import Stage

from simulator.exchanges import block, exchange
from slackwater.config.limits import GIB, MIB


def shuffled(with_users, workers=4, parts=160, size=8 * MIB):
    """The seconds that a persisted shuffle takes, while a later job may wait for its outputs."""

    def program(client):
        blocks = [block(client, [], size, parts, 0.02) for _ in range(parts)]
        gathered = exchange(client, blocks, range(parts))
        kept = [client.task("keep", [each], size, 0.03) for each in gathered.parts]
        client.submit([*blocks, gathered, *kept], kept)
        sums = [client.task("sum", [each], seconds=0.001) for each in kept if with_users]
        if sums:
            client.submit(sums, sums)
        yield from client.wait(kept + sums)
        client.release(kept + sums)

    stage = Stage(workers, cap=GIB, link_rate=250e6)
    stage.run_for(1)
    stage.workers["w3"].host.inward.slowdowns.append(4)
    started = stage.clock.now
    stage.add_client(program)
    stage.run()
    return stage.clock.now - started


def test_outputs_are_taken_from_it_though_users_of_its_results_queue_after_them():
    assert shuffled(with_users=True) < 1.2 * shuffled(with_users=False)
