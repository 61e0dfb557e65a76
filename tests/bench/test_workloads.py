import subprocess
import sys

import dask
import numpy as np
import pytest

from benchmarks.compare.catalogue import (
    EXCHANGES,
    HOT,
    NIGHTS,
    REALISTIC,
    STREAMS,
    TPCH,
    workload_class,
)
from benchmarks.compare.workloads.fairness import Fairness
from benchmarks.compare.workloads.replicas import HotKeys, farthest_next_use_bytes
from slackwater import LocalCluster
from slackwater.bench import kernels
from slackwater.bench.audit import Usage
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.client import Client
from slackwater.config.limits import MIB


class ThisProcess:
    """A client that runs everything at once, here."""

    get = staticmethod(dask.get)
    gather = staticmethod(list)

    def submit(self, function, *arguments):
        return function(*arguments)

    def map(self, function, *columns, **keywords):
        return [function(*row, **keywords) for row in zip(*columns, strict=True)]


@pytest.mark.parametrize("name", ["nightly", "storm", "real-size", "waves", "tiny-tasks"])
def test_the_job_and_its_reference_agree_and_follow_the_seed(name):
    one, other = (workload_class(name)(Size(8, seed, scale=0.004)) for seed in (1, 2))
    assert one.run(ThisProcess()) == one.reference() != other.reference()


def test_nightly_has_ten_tasks_a_partition_and_two_trees_of_totals():
    assert len(Nightly(Size(nodes=16)).graph[0]) == 10 * 4800 + 2 * (600 + 75 + 10 + 2 + 1) + 2


def test_one_wrong_bit_in_a_partition_changes_its_summary():
    part, table = kernels.noise(MIB, 1), kernels.noise(MIB, 2)
    for position in (0, 1, 17, part.size - 1):
        damaged = part.copy()
        damaged[position] ^= np.uint64(1 << 63)
        assert (kernels.summary(damaged, table) != kernels.summary(part, table)).any()


def test_workers_import_only_numpy():
    code = (
        "import sys, numpy; before = set(sys.modules); import slackwater.bench.kernels;"
        "print(*{m.split('.')[0] for m in set(sys.modules) - before} - sys.stdlib_module_names)"
    )
    imported = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert set(imported) <= {"slackwater", "numpy"}


def test_a_hot_table_goes_quiet_and_returns():
    rounds = HotKeys(Size(nodes=8)).rounds()
    used = [any(HotKeys.QUIET_TABLE in pair for pair in queries.values()) for queries in rounds]
    assert used == [True] * 4 + [False] * 4 + [True] * 4


def test_hot_keys_compares_its_trace_with_the_ideal(monkeypatch):
    monkeypatch.setattr(HotKeys, "GAP_SECONDS", 0)
    job = HotKeys(Size(nodes=2, scale=0.1))
    assert job.run(ThisProcess()) == job.reference()
    roomy = job.finish(Usage(at_start={1: -1000 * MIB}))
    tight = job.finish(Usage(at_start={1: 150 * MIB}, loopback=600 * MIB, disk_read=400 * MIB))
    assert roomy["farthest-next-use MiB"] == 0
    assert tight["moved / farthest-next-use"] == 1000 / tight["farthest-next-use MiB"]


@pytest.mark.parametrize(
    ("trace", "room", "loads"),
    [
        ("7 0 1 2 0 3 0 4 2 3 0 3 2 1 2 0 1 7 0 1", 3, 9),  # the textbook string; LRU loads 12
        ("a b a b", 2, 2),
        ("a b a b", 1, 4),
        ("ab ac ab", 1, 4),  # what a task needs stays, even past the room
    ],
)
def test_farthest_next_use(trace, room, loads):
    sizes = dict.fromkeys(trace, 10)
    assert farthest_next_use_bytes([*map(list, trace.split())], sizes, 10 * room) == 10 * loads


def test_the_crowd_is_uneven_but_bounded():
    crowd = Fairness(Size(nodes=32, clients=600)).crowd()
    rates = sorted(user.tasks / user.mean_gap for user in crowd)
    assert sum(rates) == pytest.approx(32)
    assert rates[-1] > 20 * rates[300]


@pytest.mark.parametrize("name", REALISTIC)
def test_realistic_jobs_match_the_synchronous_scheduler(name, cluster):
    job = workload_class(name)(Size(nodes=2, scale=0.1))
    with Client(cluster) as client:
        assert job.run(client) == job.reference()


@pytest.fixture(scope="module")
def snug():
    """At any size, a task of `sessions` needs 340 MiB for its catalogue and that one's index."""
    with (
        LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="416MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        yield client


@pytest.mark.parametrize("name", EXCHANGES | NIGHTS | HOT)
def test_large_jobs_match_their_references_at_a_small_size(name, request):
    client = request.getfixturevalue("snug" if name == "sessions" else "client")
    job = workload_class(name)(Size(nodes=2, part_mib=2, keep_mib=6, scale=0.5))
    job.prepare(None)
    assert job.run(client) == job.reference()


@pytest.mark.parametrize("name", NIGHTS)
def test_a_night_follows_its_seed(name):
    one, other = (workload_class(name)(Size(1, seed, keep_mib=6)) for seed in (1, 2))
    assert one.reference() != other.reference()


@pytest.mark.parametrize("name", STREAMS)
def test_streams_match_the_synchronous_scheduler(name, client):
    job = workload_class(name)(Size(nodes=2, cap_mib=16, scale=0.02))
    assert job.run(client) == job.reference()


def test_tpch_queries_give_the_same_rows_on_a_cluster(client, tmp_path):
    pytest.importorskip("pyarrow")
    size = Size(scale=0.01, data=str(tmp_path))
    for name in list(TPCH)[2::7]:  # all 22 would take too long
        query = workload_class(name)(size)
        expected = query.reference()
        assert query.agrees(query.run(client), expected), name


def test_a_tpch_answer_may_differ_only_by_rounding():
    query = workload_class("tpch-1")(Size())
    assert query.agrees('["a", 1, 0.30000000000000004]', '["a", 1, 0.3]')
    for wrong in '["a", 1, 0.3001]', '["a", 2, 0.3]', '["a", 1]':
        assert not query.agrees(wrong, '["a", 1, 0.3]')


@pytest.mark.parametrize("name", ["scatter", "queueing", "nested"])
def test_other_calls_give_their_references(name, cluster):
    job = workload_class(name)(Size(scale=0.02))
    with Client(cluster) as client:
        assert job.run(client) == job.reference()
