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


def families(client, count, size):
    """Each task has six large inputs of its own."""
    tasks = []
    for _ in range(count):
        inputs = [client.task("input", size=size, seconds=0.02) for _ in range(6)]
        tasks += [*inputs, client.task("use", inputs, seconds=0.02)]
    client.submit(tasks, wanted := tasks[6::7])
    yield from client.wait(wanted)
    client.release(wanted)


def test_many_slots_make_no_more_inputs_than_fit_until_they_are_used():
    stage = Stage(0)
    for name in "ab":
        stage.add_worker(name, memory_limit=2048 * MIB, slots=16)
    stage.run_for(1.1)
    stage.play(lambda client: families(client, 40, 48 * MIB))
    assert stage.totals.bytes_spilled < 40 * 6 * 48 * MIB // 10


def test_a_later_job_reads_each_part_before_it_is_spilled():
    def program(client):
        parts = [client.task("part", size=8 * MIB) for _ in range(600)]
        client.submit(parts, parts)
        means = [client.task("mean", [part], seconds=0.001) for part in parts]
        client.submit(means, means)
        yield from client.wait(means)
        client.release(parts + means)

    stage = warmed_stage()
    stage.play(program)
    assert stage.totals.bytes_read_back < stage.totals.bytes_spilled // 10


def submit_maps(client, *rows):
    """Each row is a job, and only the last is still wanted."""
    for row in rows:
        client.submit(row, row)
    client.release([task for row in rows[:-1] for task in row])
    yield from client.wait(rows[-1])
    client.release(rows[-1])


def test_maps_of_maps_run_part_by_part():
    def program(client):
        left, right = ([client.task(side, size=8 * MIB) for _ in range(400)] for side in "ab")
        doubled = [client.task("double", [each], 8 * MIB) for each in right]
        dots = [client.task("dot", pair) for pair in zip(left, doubled, strict=True)]
        yield from submit_maps(client, left, right, doubled, dots)

    stage = warmed_stage()
    stage.play(program)
    assert stage.totals.bytes_spilled + stage.totals.bytes_copied < 800 * 8 * MIB // 10


def test_workers_go_on_past_a_straggler():
    stage = warmed_stage()
    stage.add_client(lambda client: anomalies(client, 5, 140, slow_mean=60))
    stage.run_for(50)
    assert stage.totals.tasks_finished == 5 * (3 * 140 + 1) - 141
    stage.run()
    stage.settle()
