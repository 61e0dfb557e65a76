"""The morning after, on real processes: names, the log, the command, and whose jobs it shows."""

import json
import signal
import subprocess
import sys
from operator import neg, truediv

import dask
import dask.array as da
import distributed
import pytest

from slackwater import Client, fire_and_forget, span
from slackwater.cli import main
from tests.deploy.processes import eventually, free_port

UNRULY = "<b>é\n\x1b[2J%s"


def test_the_nights_jobs_are_found_after_a_crash(tmp_path, capsys, monkeypatch):
    def start(*words):
        command = [sys.executable, "-m", "slackwater", *words, "--log-level=info"]
        return subprocess.Popen(command, cwd=tmp_path, stderr=log, stdout=log)

    def say(*words, status=0):
        assert main([*words, "--timeout=60"]) == status
        return "".join(capsys.readouterr())

    def found(*words):
        jobs = json.loads(say("history", "--json", *words))["jobs"]
        return {job["name"]: job for job in jobs if job["state"] != "running"}

    port, path = free_port(), tmp_path / "log"
    monkeypatch.setenv("SLACKWATER_TOKEN", "the morning after")
    monkeypatch.setenv("SLACKWATER_ADDRESS", address := f"tcp://127.0.0.1:{port}")
    with open(path, "ab") as log:
        scheduler = start("scheduler", f"--port={port}")
        worker = start("worker", "--memory-limit=512MiB")
        try:
            token = say("user", "add", "ann").strip()
            with Client(address, token=token):
                dask.delayed(neg)(1).compute(job_name=UNRULY)
            with Client(address, name="night") as client:
                with span("night"), distributed.span("billing"):
                    client.gather(client.map(neg, range(5)))
                with distributed.span("built in it"):
                    total = da.ones(100, chunks=10).sum()
                total.compute()
                client.compute(total + 1, job_name="total").result()
                client.persist(total + 2, job_name="kept").compute(job_name="read")
                with span("scoring"):
                    fire_and_forget(client.submit(truediv, 1, 0))
                with pytest.raises(ValueError, match="empty"):
                    total.compute(job_name=" ")
            eventually(lambda: "'scoring' of 'night' failed after" in path.read_text())
            say("user", "add", "bob")  # which returns once all before it is on disk
            scheduler.kill(), scheduler.wait()
            scheduler = start("scheduler", f"--port={port}")

            jobs = found("--user", "night", "--since", "1", "hour", "ago")
            assert {*jobs} == {"night/billing", "built in it", "total", "kept", "read", "scoring"}
            assert jobs["night/billing"]["tasks"] == 5 and jobs["total"]["slot_seconds"] > 0
            assert {*found("--state=failed")} == {*found("--name=SCOR")} == {"scoring"}
            assert "ZeroDivisionError" in say("report", jobs["scoring"]["id"])
            assert "0 jobs found" in say("history", "--date", "2020-02-02")
            assert "not a date" in say("history", "--since", "whenever", status=2)
            text = say("history")
            assert "7 jobs found" in text and "SLOT HOURS" in text and repr(UNRULY)[1:-1] in text

            monkeypatch.setenv("SLACKWATER_TOKEN", token)
            assert {*found()} == {UNRULY} and not found("--user=night")
        finally:
            for process in (worker, scheduler):
                process.send_signal(signal.SIGINT), process.wait()
    lines = [line for line in path.read_text().splitlines() if f"{UNRULY!r} of 'ann'" in line]
    assert [line.partition("'ann' ")[2].split()[0] for line in lines] == ["started", "finished"]
