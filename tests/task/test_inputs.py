import gc
import sys

import numpy as np
import pytest
from task.fake_worker import CARRIED, step

from slackwater.config.limits import MIB
from slackwater.protocol.slots import InputsCopied, NeedInputs


def increment(array):
    array += 1
    return array.sum()


def test_a_copied_input_may_be_written_to(worker):
    inputs = [worker.place(np.zeros(10_000))]
    steps = step(increment, 0), step(lambda total, x: total + increment(x), CARRIED, 0)
    assert worker.run(*steps, inputs=inputs) == 20_000
    assert not worker.stored(inputs[0]).any()


def test_a_shared_input_costs_no_allowance_and_looks_writable(worker):
    worker.run(lambda: np.zeros(1))
    inputs = [worker.place(np.ones(4 * MIB), shared=True, hot=True)]
    assert worker.run(lambda x: (x.sum(), x.flags.writeable), inputs=inputs) == (4 * MIB, True)
    assert not worker.waits
    assert not worker.end.tainted


def read_into(array):
    with open("/dev/zero", "rb", buffering=0) as file:
        file.readinto(array)


def in_a_thread(array):
    from concurrent.futures import ThreadPoolExecutor

    ThreadPoolExecutor(1).submit(array.fill, 0).result()


def one_element(array):
    array[-1] = 0


@pytest.mark.parametrize("write", [increment, read_into, in_a_thread, one_element])
def test_a_write_to_a_shared_input_is_seen_by_that_task_alone(worker, runs, write):
    def task(array):
        runs.note()
        write(array)
        return (array == 1).all()

    inputs = [worker.place(np.ones(MIB), shared=True)]
    assert not worker.run(task, inputs=inputs)
    assert worker.run(lambda array: (array == 1).all(), inputs=inputs)
    assert worker.stored(inputs[0]).all()
    assert str(runs) == "x"


def test_a_write_to_a_shared_input_waits_for_memory_and_gives_it_back(worker):
    inputs = [worker.place(np.ones(12 * MIB), shared=True)]
    worker.run(len, inputs=inputs)
    before = worker.held
    assert worker.run(increment, inputs=inputs) == 24 * MIB
    assert worker.waits[-1].wanted > before + 80 * MIB and worker.overshoot < 16 * MIB
    assert worker.held < before + 4 * MIB


def test_a_later_step_does_not_see_a_write_to_a_shared_input(worker):
    steps = step(increment, 0), step(lambda total, x: total + increment(x), CARRIED, 0)
    assert worker.run(*steps, inputs=[worker.place(np.zeros(10_000), shared=True)]) == 20_000


def test_a_view_that_one_step_keeps_survives_the_next_steps_inputs(worker):
    inputs = [worker.place(np.full(10_000, n), shared=True) for n in (1, 20)]
    steps = step(lambda x: setattr(sys, "kept", x), 0), step(lambda y: (sys.kept + y).max(), 1)
    assert worker.run(*steps, inputs=inputs, staged=True) == 21
    assert worker.end.tainted


def test_the_stored_bytes_of_large_inputs_are_let_go_once_they_are_unpickled(worker):
    worker.run(len, inputs=[worker.place("x" * 20 * MIB, shared=True)])
    assert worker.needs(InputsCopied)
    worker.run(len, inputs=[worker.place(np.ones(3 * MIB), shared=True)])
    assert not worker.needs(InputsCopied)


def test_inputs_are_let_go_before_the_first_step_that_neither_has_nor_needs_them(worker):
    inputs = [worker.place(np.ones(3 * MIB), shared=True)]
    steps = step(np.sum, 0), step(lambda _: 1 / 0, CARRIED), step(abs, CARRIED)
    worker.run(*steps, inputs=inputs)
    assert len(worker.needs(InputsCopied)) == 1
    worker.run(step(np.sum, 0), step(abs, CARRIED), step(np.add, CARRIED, 0), inputs=inputs)
    assert not worker.needs(InputsCopied)


def test_a_result_may_be_a_view_of_an_input(worker):
    inputs = [worker.place(np.arange(10_000), shared=True)]
    assert np.array_equal(worker.run(lambda x: x[5:], inputs=inputs), np.arange(5, 10_000))
    assert not worker.end.tainted
    shared = worker.end.checksum
    worker.run(lambda x: x[5:], inputs=[worker.place(np.arange(10_000))])
    assert worker.end.checksum == shared


def test_only_a_lasting_reference_taints_the_process(worker):
    def cycle(array):
        loop = [array]
        loop.append(loop)

    def fail(array):
        raise ValueError(array)

    inputs = [worker.place(np.arange(10_000), shared=True)]
    for harmless in (cycle, fail):
        worker.run(harmless, inputs=inputs)
        assert not worker.end.tainted
    worker.run(lambda x: setattr(sys, "kept", x[3:].reshape(-1, 1)), inputs=inputs)
    assert worker.end.tainted


def test_a_carried_view_survives_the_next_steps_inputs(worker):
    inputs = [worker.place(np.full(10_000, n), shared=True) for n in (1, 20)]
    steps = step(lambda x: x[:], 0), step(lambda x, y: (x + y).max(), CARRIED, 1)
    assert worker.run(*steps, inputs=inputs, staged=True) == 21
    assert [need.positions for need in worker.needs(NeedInputs)] == [[0], [1]]


def test_a_costly_hot_input_is_unpickled_once_and_stays_pristine(worker):
    def is_same(table):
        same, sys.last = getattr(sys, "last", None) is table, table
        return same, table[5]

    inputs = [worker.place({i: [str(i)] for i in range(20_000)}, shared=True, keep=True)]
    assert [worker.run(is_same, inputs=inputs, grant=32 * MIB)[0] for _ in range(2)] == [0, 1]
    assert not worker.end.tainted
    for _ in range(2):
        worker.run(lambda table: table[5].append("!"), inputs=inputs)
        assert worker.run(is_same, inputs=inputs) == (False, ["5"])


def test_a_hot_input_s_pages_do_not_count_twice_as_it_is_loaded(worker):
    def mapped(_):
        with open("/proc/self/status") as status:
            return int(status.read().split("RssShmem:")[1].split()[0]) << 10

    class Model:
        def __reduce__(self):
            return mapped, (bytes(30 * MIB),)

    offset = worker.top
    worker.run(lambda x: x.sum(), inputs=[worker.place(np.ones(4 * MIB), shared=True)])
    worker.top = offset  # so that its space is used again
    assert worker.run(lambda x: x, inputs=[worker.place(Model(), keep=True)]) < 34 * MIB


def test_shrinking_drops_kept_inputs(worker):
    inputs = [worker.place(bytes(20 * MIB), keep=True)]
    assert worker.run(len, inputs=inputs) == 20 * MIB
    before = worker.held
    worker.shrink()
    assert worker.held < before - 19 * MIB


def test_a_step_that_only_reads_gets_arrays_in_place_and_the_rest_copied(worker):
    worker.run(lambda: np.zeros(1))
    array, nested = worker.place(np.ones(2 * MIB)), worker.place([np.zeros(10_000)])
    reads = (*step(lambda x, y: x.sum() + increment(y[0]), 0, 1), True)
    assert worker.run(reads, inputs=[array, nested]) == 2 * MIB + 10_000
    assert not worker.waits and not worker.end.tainted


def test_a_change_is_not_undone_under_the_step_that_carries_it(worker):
    placed = worker.place(list(map(str, range(9_000))), hot=True, keep=True)
    grow = step(lambda rows: rows.append("new") or rows, 0)
    count = step(lambda grown, rows: (len(grown), len(rows)), CARRIED, 0)
    assert {worker.run(grow, count, inputs=[placed]) for _ in range(3)} == {(9_001, 9_000)}


def count_young(rows):
    return [gc.get_count()[0] for _ in range(3)][-1]


def test_loading_many_objects_sets_off_no_collection(worker):
    usual, inputs = worker.run(gc.get_threshold), [worker.place([[n] for n in range(50_000)])]
    assert max(worker.run(count_young, inputs=inputs) for _ in range(5)) > 40_000
    assert worker.run(gc.get_threshold) == usual
    steps = step(len, 0), step(lambda _: gc.get_threshold(), CARRIED)
    assert worker.run(*steps, inputs=inputs) == usual
