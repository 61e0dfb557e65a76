"""Runs every script in benchmarks/ to its end at a tiny size, so that none rots unseen."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]
MAIN = 'if __name__ == "__main__":'
SCRIPTS = sorted(each.stem for each in CHECKOUT.glob("benchmarks/*.py") if MAIN in each.read_text())

# The arguments of each of its processes, and statements that shrink what no option does.
TINY = {
    "actors": ("--calls 3", ""),
    "arrays": ("differences monthly", "SHAPE = 720, 4, 4"),
    "audit_spikes": ("30", "SPIKES = 1"),
    "boosting": (
        "slackwater --workers 1 --gb 0.0002 --parts 2 --rounds 1 --libraries lightgbm",
        "",
    ),
    "bystander": ("", "LARGE = 100"),
    "churn": ("", "SCENARIOS = {'tiny': Churn(partial(shapes.nightly, parts=8), 15.0)}"),
    "client_cost": ("--sizes 100", ""),
    "dashboard_cost": ("--nodes 1 --keep-mib 4 --pairs 1", ""),
    "history_cost": ("--jobs 50 --users 2", ""),
    "joins": (". --files 3 --workers 1 --slots 2", "ROWS = 1000"),
    "kept_results": ("--tasks 2000", ""),
    "links": ("1 127.0.8.1 127.0.8.2; 1 127.0.8.2 127.0.8.1", ""),
    "many_clients": ("--clients 2 --workers 1", "SECONDS = LARGE_JOB_SECONDS = 0.3"),
    "oversize": ("--times 0 --jobs join group --systems slackwater duckdb", "PART_ROWS = 400"),
    "overshoot": ("256 1", "HOW = [(8, False, True)]"),
    "paging": ("--cap 128 --times 1.5 passes", ""),
    "parts": ("squares --machines 1", "KEPT = 8 * BLOCK"),
    "placement": ("--seeds 1", "SCENARIOS = {'tiny': Scenario(_of(shapes.nightly, 8), 2)}"),
    "plot": ("", ""),
    "plugin_scopes": ("--mib 1 --tasks 2", ""),
    "policies_cost": ("", "WORKERS, CYCLES = 8, 1"),
    "remote_reads": ("slackwater --nights small-files", "SCALE, SLOTS = 0.002, 1"),
    "restart": ("--tasks 3000", ""),
    "reuse": ("--workers 1 --scale 0 --files 3", ""),
    "scheduler_alone": (
        "--workers 1 --tasks 200 --pace-ms 1 --idle-seconds 0; "
        "--workers 1 --tasks 200 --pace-ms 1 --idle-seconds 0 --users 2 --all-first",
        "",
    ),
    "scheduler_stalls": ("--tasks 100", "WORKERS = 4"),
    "shares": ("", "SCENARIOS = {'tiny': Contest([User(1, 1)], 1, settle=0, span=1)}"),
    "soak": (
        "--minutes 0.01 --slots 2 --mib-a-slot 512 --workers 1 --users 1",
        "MOST_SECOND_STARTS = MOST_OVERCHARGE = 2",
    ),
    "spot": (
        "",
        "SCENARIOS = {'tiny': Night(partial(SMALL, parts=8), partial(oldest_every, 9.0), 2)}",
    ),
    "store": ("URL 4 8", "sys.argv[1] = os.getcwd()"),
    "table": ("--help", ""),  # test_table.py runs it
    "takeover": ("--workers 1 --tasks 600 --pace-ms 5", ""),
    "task_records": ("", "TASKS = 1000"),
    "thrash": ("", "SCENARIOS = {'tiny': Tables((24,) * 2, 2, 6.0)}"),
    "tradeoffs": ("", "NODES, SEEDS, TRADEOFFS = 2, [0], {'': (['scans'], ['default'], USUAL)}"),
    "tradeoffs_processes": ("lopsided", "NODES, PACE, MIB = 1, 0, MIB // 40"),
    "wide_lake": ("--files 8 --workers 3 --folder input", "ROWS, ARTICLES = 1000, 100"),
    "wide_night": ("--files 48 --columns 4 --workers 2 --lose 1", ""),
    "worker_cost": ("--tasks 100 --slots 1", ""),
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_benchmark_runs_to_its_end(tmp_path, name):
    assert name in TINY, "give it a tiny size in this file"
    if name == "plot":
        pytest.importorskip("matplotlib")
    arguments, shrinking = TINY[name]
    shutil.copytree(CHECKOUT / "benchmarks", tmp_path / "benchmarks")
    (tmp_path / "docs").mkdir()
    shutil.copy(CHECKOUT / "docs" / "benchmarks.md", tmp_path / "docs")
    script = tmp_path / "benchmarks" / f"{name}.py"
    script.write_text(script.read_text().replace(MAIN, f"{shrinking}\n{MAIN}"))
    environment = os.environ | {"PYTHONPATH": str(CHECKOUT), "OMP_NUM_THREADS": "1"}
    processes = [
        subprocess.Popen(
            [sys.executable, script, *each.split()], cwd=tmp_path, env=environment, process_group=0
        )
        for each in arguments.split(";")
    ]
    try:
        assert [process.wait(100) for process in processes] == [0] * len(processes)
    finally:
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
