import json
import os
import signal
import subprocess
import sys
import time

import pytest

from benchmarks.compare import answers, report
from benchmarks.compare import command as compare
from benchmarks.compare.driver import Result
from benchmarks.compare.trial import CHECKOUT, Conditions, run_floor
from slackwater.bench import demo
from slackwater.bench.audit import process_tree
from slackwater.bench.workload import Size
from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SettingError
from slackwater.deploy.scratch import scratch_folder


@pytest.fixture(autouse=True)
def answers_kept_apart(tmp_path, monkeypatch):
    monkeypatch.setattr(Size, "data", str(tmp_path / "data"))


@pytest.fixture
def spill_dir():
    with scratch_folder() as folder:
        yield folder


@pytest.fixture
def outcomes(monkeypatch):
    """Stands in for clusters: each system gives the Result that the test sets."""
    by_system = {"order": []}

    def trial(name, size, system, conditions):
        by_system["order"].append(system)
        return by_system.get(system, Result("right", {"seconds": 1, "nodes over cap": 0}))

    monkeypatch.setattr(compare, "expected_answer", lambda *_: Result("right"))
    monkeypatch.setattr(compare, "run_floor", lambda *_: Result())
    monkeypatch.setattr(compare, "run_trial", trial)
    monkeypatch.setattr(compare, "find_spec", lambda package: True)
    return by_system


def test_bench_measures_slackwater_and_leaves_nothing(spill_dir, tmp_path, capsys):
    results = tmp_path / "results.json"
    arguments = "fairness --nodes 2 --scale 0.02 --pace-ms 20 --clients 2 --repeats 1".split()  # noqa: SIM905
    places = [f"--spill-dir={spill_dir}", f"--json={results}"]
    before = process_tree(os.getpid())
    assert compare.main([*arguments, "--systems=slackwater", *places]) == 0
    (run,) = json.loads(results.read_text())["runs"]
    assert 32 < run["figures"]["peak MiB"] < 256
    assert run["figures"]["small jobs"] >= 1
    assert "1 of 1" in capsys.readouterr().out
    assert set(process_tree(os.getpid())) <= set(before)
    assert not list(spill_dir.iterdir())


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_bench_leaves_nothing(spill_dir, tmp_path, ending):
    command = "benchmarks.compare latency --nodes=1 --scale=100 --systems=slackwater"
    places = f"--spill-dir={spill_dir}", f"--data={tmp_path}"
    with subprocess.Popen([sys.executable, "-m", *command.split(), *places], cwd=CHECKOUT) as it:
        while not list(spill_dir.glob("*/node-0")):
            assert it.poll() is None
            time.sleep(0.05)
        started = process_tree(it.pid)
        it.send_signal(ending)
    deadline = time.monotonic() + 30
    while any(map(is_running, started)) or list(spill_dir.iterdir()):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def is_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat:
            return stat.read().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def test_systems_take_turns_and_dask_runs_realistic_jobs_unlimited(outcomes):
    assert compare.main(["latency", "text", "--nodes=1", "--repeats=2"]) == 0
    synthetic, realistic = (
        ["slackwater", "dask", "dask-unlimited"],
        ["slackwater", "dask-unlimited"],
    )
    assert outcomes["order"] == 2 * synthetic + 2 * realistic


def test_a_wrong_answer_fails_and_its_time_is_not_shown(outcomes, capsys):
    outcomes["dask"] = Result("wrong", {"seconds": 77.7, "nodes over cap": 0})
    assert compare.main(["--nodes=1", "--repeats=1"]) == 1
    printed = capsys.readouterr()
    assert "wrong answer" in printed.err
    assert "0 of 1" in printed.out
    assert "77.7" not in printed.out


@pytest.mark.parametrize(("system", "status"), [("slackwater", 1), ("dask-unlimited", 0)])
def test_only_slackwater_fails_by_passing_the_cap(outcomes, system, status):
    outcomes[system] = Result("right", {"seconds": 1, "nodes over cap": 1})
    assert compare.main(["--nodes=1", "--repeats=1"]) == status


def test_several_workloads_end_with_a_geometric_mean(outcomes, capsys):
    outcomes["dask"] = Result("right", {"seconds": 2.5})
    assert compare.main(["latency", "storm", "--nodes=1", "--systems=slackwater,dask"]) == 0
    assert capsys.readouterr().out.partition("geometric mean")[2].split()[:2] == ["1.00x", "2.50x"]


def test_bench_uses_a_cluster_that_is_running_already(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("SLACKWATER_TOKEN", cluster.token)
    results = tmp_path / "results.json"
    arguments = ["nightly", "--keep-mib=8", "--repeats=1", f"--address={cluster.scheduler_address}"]
    assert compare.main([*arguments, "--nodes=2", f"--json={results}"]) == 0
    (run,) = json.loads(results.read_text())["runs"]
    assert run["figures"]["sent MiB"] >= 32  # the table
    assert run["figures"]["tasks recomputed"] == 0
    assert run["figures"]["floor seconds"] > 0


@pytest.mark.parametrize("name", ["cumsum", "blocks", "lookup"])
def test_each_kind_of_floor_is_measured(name):
    size = Size(nodes=1, keep_mib=8, scale=0.1)
    assert run_floor(name, size, Conditions()).figures[report.FLOOR] > 0


def test_a_reference_is_worked_out_once_for_each_size(tmp_path, monkeypatch):
    asked = []

    def reference(name, size, conditions):
        asked.append(size.seed)
        return Result(error="killed") if len(asked) == 1 else Result(f"answer {size.seed}")

    monkeypatch.setattr(answers, "run_reference", reference)
    sizes = [Size(seed=seed, data=str(tmp_path)) for seed in (1, 1, 2, 1)]
    found = [answers.expected_answer("nightly", size, Conditions()).answer for size in sizes]
    assert found == ["", "answer 1", "answer 2", "answer 1"]
    assert asked == [1, 1, 2]


@pytest.mark.parametrize(("paced", "floor"), [(1.0, 2.0), (3.0, 3.0)])
def test_the_floor_is_the_higher_of_pace_and_work(outcomes, monkeypatch, paced, floor):
    monkeypatch.setattr(compare, "run_floor", lambda *_: Result(figures={report.FLOOR: 2.0}))
    outcomes["slackwater"] = Result("right", {"seconds": 4, report.FLOOR: paced})
    (run,) = compare.compare("nightly", Size(), ["slackwater"], 1, Conditions())
    assert run.figures[report.FLOOR] == floor


def test_names_are_read_as_people_type_them(outcomes):
    assert compare.main(["Tiny_Tasks,", "--systems", " Dask, dask", "--nodes=1"]) == 0
    assert outcomes["order"] == 3 * ["dask"]


def test_a_plot_is_drawn_even_if_a_system_failed(outcomes, tmp_path):
    pytest.importorskip("matplotlib")
    outcomes["dask"] = Result(error="no answer in 1 s")
    assert compare.main(["nightly", "storm", "--nodes=1", f"--plot={tmp_path}/new/plot.png"]) == 1
    assert (tmp_path / "new/plot.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("nihgtly", "did you mean nightly"),
        ("--systems=ray", "unknown system ray"),
        ("--systems=", "name a system"),
        ("--nodes=0", "--nodes: must be a whole number from 1"),
        ("--scale=nan", "--scale: must be a number"),
        ("--plot=figure.txt", "must end in .png"),
        ("--address=tcp://127.0.0.1:1", "needs --nodes"),
        ("real-size --nodes=4000", "lower --nodes"),
    ],
)
def test_bad_input_is_refused_before_any_run(outcomes, arguments, message):
    with pytest.raises(SettingError, match=message):
        compare.main(arguments.split())
    assert not outcomes["order"]


def test_figures_show_their_median_and_range():
    assert report.spread([2.5, 1.0, 1200.4]) == "2.5\n(1 to 1,200)"
    assert report.spread([3.0, 3.0]) == "3"


@pytest.mark.parametrize(
    ("cores", "memory", "disk", "expected"),
    [
        (2, 4 * GIB, 50 * GIB, Size(nodes=2)),
        (1, 4 * GIB, 50 * GIB, Size(nodes=2)),
        (64, 64 * GIB, 50 * GIB, Size(nodes=16)),
        (64, 2 * GIB, 50 * GIB, Size(nodes=6)),
        (2, 600 * MIB, 50 * GIB, Size(nodes=1)),
        (4, 4 * GIB, GIB, Size(nodes=4, keep_mib=128)),
    ],
)
def test_the_demo_fits_the_machine(cores, memory, disk, expected):
    assert demo.size_for(None, 1, cores, memory, disk) == expected


def test_the_demo_refuses_a_full_disk():
    with pytest.raises(SettingError, match="free disk"):
        demo.size_for(None, 1, 2, 4 * GIB, 10 * MIB)


def test_the_demo_spills_and_gets_the_right_answer(spill_dir, capsys):
    assert demo.main(["--nodes=2", f"--spill-dir={spill_dir}"]) == 0
    printed = capsys.readouterr().out
    assert "the same as on a single machine" in printed
    assert int(printed.partition("Spilled")[2].split()[0].replace(",", "")) > 100
    assert not list(spill_dir.iterdir())
