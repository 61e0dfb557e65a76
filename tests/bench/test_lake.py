"""The night on a data lake runs to its end at a tiny size, and accounts for each phase."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.lake.tables import PHASES

TINY = "--files 12 --distinct 3 --rows 2000 --articles 5000 --workers 1 --slots 2 --cap-mib 768"


def test_its_rows_are_right_and_each_phase_has_its_times(tmp_path):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))  # it has a process for each
    command = ["taskset", "-c", cores, sys.executable, "-m", "benchmarks.lake", *TINY.split()]
    command += ["--port", "18786", "--folder", tmp_path]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert " s, right. The limit is " in done.stdout, done.stdout + done.stderr
    assert all(f"| {phase} | " in done.stdout for phase in PHASES)


@pytest.mark.skipif(not shutil.which("weed"), reason="needs SeaweedFS")
def test_its_rows_are_right_on_a_real_server(tmp_path):
    command = [sys.executable, "-m", "benchmarks.lake.peers", "slackwater", *TINY.split()]
    command += ["--folder", tmp_path]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert " s, right, peak " in done.stdout, done.stdout + done.stderr
