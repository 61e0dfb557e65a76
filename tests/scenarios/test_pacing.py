"""Graphs that are larger than memory, but need little of it at once."""

import pytest
from scenarios.stage import Stage

from slackwater.config.limits import MIB


def anomalies(client, columns, rows, slow_mean=0.01):
    """`x - x.mean(axis=0)`: each column's blocks wait for that column's mean."""
    tasks = []
    for column in range(columns):
        blocks, sums = [], []
        for _ in range(rows):
            blocks.append(client.task("block", size=8 * MIB, seconds=0.005))
            sums.append(client.task("sum", blocks[-1:], seconds=0.001))
            tasks += blocks[-1], sums[-1]
        mean = client.task("mean", sums, seconds=0.01 if column else slow_mean)
        tasks += [mean, *(client.task("anomaly", [block, mean], seconds=0.004) for block in blocks)]
    client.submit(tasks, wanted := [task for task in tasks if task.group == "anomaly"])
    yield from client.wait(wanted)
    client.release(wanted)


def warmed_stage():
    stage = Stage(8)
    stage.run_for(1)  # for a policy cycle, which finds how much room there is
    return stage


@pytest.mark.parametrize("rows", [10, 30, 50])
def test_blocks_that_wait_for_a_reduction_are_not_spilled(rows):
    stage = warmed_stage()
    stage.play(lambda client: anomalies(client, 600 // rows, rows))
    assert stage.totals.bytes_spilled < 600 * 8 * MIB // 20


def test_workers_go_on_past_a_straggler():
    stage = warmed_stage()
    stage.add_client(lambda client: anomalies(client, 5, 140, slow_mean=60))
    stage.run_for(50)
    assert stage.totals.tasks_finished == 5 * (3 * 140 + 1) - 141
    stage.run()
    stage.settle()
