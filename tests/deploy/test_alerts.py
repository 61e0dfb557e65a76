"""The example alerts, run by promtool on made-up series with one sample a minute."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

RULES = Path(__file__).parents[2] / "deploy/alerts.yml"
STARTED, FAILED = "slackwater_start_time_seconds", "slackwater_jobs_failed_total"
RUNNING, PAUSED = (f'slackwater_workers{{state="{state}"}}' for state in ("running", "paused"))
A, B = (f'up{{job="slackwater",instance="{name}"}}' for name in "ab")
HEALTHY = {STARTED: "0x60", FAILED: "0x60", RUNNING: "2x60", PAUSED: "0x60", A: "1x60", B: "0x60"}
GONE = {STARTED: "0x29 stale", FAILED: "0x29 stale", RUNNING: "2x29 stale", PAUSED: "0x29 stale"}


def absent(names):
    return {f'slackwater_worker_absent{{worker="{name}"}}': "_x30 1x30" for name in names}


STORIES = {  # what differs from HEALTHY, and which alerts fire at minute 35
    "all is well, and a standby does not listen": ({}, []),
    "a standby takes over": ({A: "1x29 0x30", B: "0x30 1x30"}, []),
    "the scheduler dies": (GONE | {A: "1x29 0x30"}, ["SchedulerDown"]),
    "its target vanishes": (GONE | {A: "1x29 stale", B: "0x29 stale"}, ["SchedulerDown"]),
    "one of two clusters dies": ({'up{job="slackwater-gpu"}': "1x29 0x30"}, ["SchedulerDown"]),
    "another service dies": ({'up{job="postgres"}': "1x29 0x30"}, []),
    "all workers are lost": ({RUNNING: "2x29 0x30"}, ["NoWorkers"]),
    "three of four freeze": ({RUNNING: "4x29 1x30"} | absent("abc"), ["WorkersLost"]),
    "one of many is lost": ({RUNNING: "40x29 39x30"} | absent("a"), []),
    "they are all paused": ({RUNNING: "2x29 0x30", PAUSED: "0x29 2x30"}, []),
    "they are away for a minute": ({RUNNING: "2x33 0 0 2x20"}, []),
    "the store fails": ({"slackwater_store_failing": "0x29 1x30"}, ["StoreFailing"]),
    "it fails for a minute": ({"slackwater_store_failing": "0x33 1 0x20"}, []),
    "a job fails": ({FAILED: "0x29 1x30"}, ["JobFailed"]),
    "one failed long ago": ({FAILED: "0x4 1x55"}, []),
    "one fails as it restarts": ({FAILED: "1x60", STARTED: "0x29 1790x30"}, ["JobFailed"]),
}


def case(name, series, alerts):
    firing = [f'{{alertname="Slackwater{alert}"}}' for alert in alerts]
    check = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "35m",
        "exp_samples": [{"labels": labels, "value": 1} for labels in firing],
    }
    inputs = [{"series": each, "values": values} for each, values in (HEALTHY | series).items()]
    return {"name": name, "interval": "1m", "input_series": inputs, "promql_expr_test": [check]}


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_each_story_fires_its_alerts_and_no_others(tmp_path):
    tests = [case(name, *story) for name, story in STORIES.items()]
    (path := tmp_path / "tests.yml").write_text(
        json.dumps({"rule_files": [str(RULES)], "tests": tests})
    )
    run = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
