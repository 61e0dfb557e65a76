"""Graphs that are larger than memory, but need little of it at once."""

import pytest
from scenarios.stage import Stage

from simulator.shapes import anomalies, families, maps_of_maps, persist_and_mean
from slackwater.config.limits import MIB


def warmed_stage():
    stage = Stage(8)
    stage.run_for(1)  # for a policy cycle, which finds how much room there is
    return stage


@pytest.mark.parametrize("rows", [10, 30, 50])
def test_blocks_that_wait_for_a_reduction_are_not_spilled(rows):
    stage = warmed_stage()
    stage.play(lambda client: anomalies(client, 600 // rows, rows))
    assert stage.totals.bytes_spilled < 600 * 8 * MIB // 20


def test_many_slots_make_no_more_inputs_than_fit_until_they_are_used():
    stage = Stage(0)
    for name in "ab":
        stage.add_worker(name, memory_limit=2048 * MIB, slots=16)
    stage.run_for(1.1)
    stage.play(lambda client: families(client, 40, 48 * MIB))
    assert stage.totals.bytes_spilled < 40 * 6 * 48 * MIB // 10


def test_a_later_job_reads_each_part_before_it_is_spilled():
    stage = warmed_stage()
    stage.play(lambda client: persist_and_mean(client, 600))
    assert stage.totals.bytes_read_back < stage.totals.bytes_spilled // 10


def test_maps_of_maps_run_part_by_part():
    stage = warmed_stage()
    stage.play(lambda client: maps_of_maps(client, 400))
    assert stage.totals.bytes_spilled + stage.totals.bytes_copied < 800 * 8 * MIB // 10


def test_workers_go_on_past_a_straggler():
    stage = warmed_stage()
    stage.add_client(lambda client: anomalies(client, 5, 140, slow_mean=60))
    stage.run_for(50)
    assert stage.totals.tasks_finished == 5 * (3 * 140 + 1) - 141
    stage.run()
    stage.settle()
