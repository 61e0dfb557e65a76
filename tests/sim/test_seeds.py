import os
import subprocess
import sys

import pytest

from simulator import chaos
from simulator.__main__ import main


@pytest.mark.parametrize(
    "first",
    [*range(0, 100, 20), chaos.FIRST_THIN_SEED, chaos.FIRST_PACKED_SEED, chaos.FIRST_STORED_SEED],
)
def test_random_clusters_keep_their_promises(first):
    finished = faults = 0
    for seed in range(first, first + 20):
        world = chaos.build(seed)
        try:
            chaos.run(world)
        except Exception as error:
            error.add_note(f"replay with: python -m simulator --seed {seed} --trace")
            raise
        finished += world.work.finishes
        faults += world.faults
    assert finished > 500
    assert faults > 20


def test_a_task_that_is_always_steered_back_to_a_full_worker_fails():
    chaos.run(world := chaos.build(6747))
    assert world.work.finishes > 0


def test_random_results_do_not_undo_each_others_users_for_ever():
    chaos.run(world := chaos.build(5880))
    assert 0 < world.work.finishes < 5_000


@pytest.mark.parametrize("seed", [396, 78645, 91241, 311058, 360391])
def test_the_history_agrees_with_what_clients_were_told(seed):
    chaos.run(world := chaos.build(seed))
    assert world.work.finishes > 0


def test_a_seed_replays_exactly_in_another_process():
    def has_faults(seed):
        chaos.run(world := chaos.build(seed))
        return world.faults > 5

    def trace(hash_seed):
        command = [sys.executable, "-m", "simulator", "--seed", str(seed), "--trace"]
        environment = {**os.environ, "PYTHONHASHSEED": hash_seed}
        return subprocess.run(command, env=environment, capture_output=True, check=True).stdout

    seed = next(filter(has_faults, range(100)))
    first = trace("1")
    assert b"FAULT" in first
    assert first == trace("2")


def test_a_range_of_seeds_is_counted(capsys):
    assert main(["--seeds", "0:4", "--jobs", "2"]) == 0
    assert capsys.readouterr().out == "4 of 4 seeds are clean\n"


@pytest.mark.parametrize("text", ["7", "5:5", "a:b"])
def test_a_bad_range_is_refused_by_name(text, capsys):
    with pytest.raises(SystemExit):
        main(["--seeds", text])
    assert repr(text) in capsys.readouterr().err


def test_held_results_and_what_came_of_them_stand_when_a_marked_input_differs():
    chaos.run(world := chaos.build(7_000_473))
    assert world.work.finishes > 0


def test_the_board_is_cleared_before_a_task_is_ended_for_a_lost_input():
    chaos.run(world := chaos.build(7_500_066))
    assert world.work.finishes > 0


def test_a_base_process_is_started_only_with_room_for_it():
    chaos.run(world := chaos.build(91137))
    assert world.work.finishes > 0
