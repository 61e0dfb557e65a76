import pytest

from benchmarks import table
from benchmarks.compare import command
from benchmarks.compare.driver import Result
from benchmarks.compare.report import FLOOR


@pytest.fixture
def make(tmp_path, monkeypatch, capsys):
    """Runs the command with a stand-in for clusters. Returns its status and its last row."""
    monkeypatch.setattr(command, "expected_answer", lambda *_: Result("right"))
    monkeypatch.setattr(command, "run_floor", lambda *_: Result(figures={FLOOR: 1.5}))
    monkeypatch.setattr(command, "check_packages", lambda *_: None)
    monkeypatch.setattr(command, "check_memory", lambda *_: None)

    def run(arguments, **results):
        monkeypatch.setattr(command, "run_trial", lambda _, size, system, c: results[system].pop())
        status = table.main([*arguments.split(), f"--results={tmp_path}/results.jsonl"])
        row = capsys.readouterr().out.splitlines()[-1]
        return status, [cell.strip() for cell in row.split("|")[3:-1]]

    return run


def took(seconds, **figures):
    return Result("right", {"seconds": seconds, "sent MiB": 2048, "written MiB": 0} | figures)


def test_a_row_shows_the_floor_the_range_and_the_peer_that_wins(make):
    over = took(2, **{"nodes over cap": 1})
    ours = [took(3), took(5), took(4)]
    assert make("join", slackwater=ours, dask=[Result(error="KilledWorker: x")], frisky=[over]) == (
        0,
        ["1.5", "4 (3 to 5)", "KilledWorker", "**2** †", "2.0", "0.0"],
    )


def test_runs_add_up_over_several_goes_and_a_wrong_answer_is_shown(make):
    make("join --columns=slackwater --repeats=1", slackwater=[took(3)])
    wrong = Result("wrong", {"seconds": 1})
    status, cells = make("join --columns=slackwater --repeats=1", slackwater=[wrong])
    assert (status, cells[1]) == (1, "3, wrong answer")
    assert make("--repeats=0") == (status, cells)


@pytest.mark.parametrize("name", table.BY_NAME)
def test_every_row_names_a_workload_and_its_flags(name):
    options = command.parse([*table.BY_NAME[name].arguments.split(), "--repeats=0"])
    (workload,) = options.names
    assert command.size_of(workload, options).nodes > 0
