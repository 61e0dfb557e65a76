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


def test_a_crash_just_after_an_outcome_was_told_does_not_change_it(tmp_path, capsys, monkeypatch):
    def start(*words):
        return subprocess.Popen([sys.executable, "-m", "slackwater", *words], cwd=tmp_path)

    def crash():
        """With the worker too, so that only the client knows what the state folder lacks."""
        for process in processes:
            process.kill(), process.wait()
        processes[:] = [start("scheduler", f"--port={port}", "--recovery-wait=0")]

    def add_worker():
        """The next job then ends before the scheduler's next write is due."""
        processes.append(start("worker", "--memory-limit=512MiB"))
        dask.delayed(abs)(dask.delayed(neg)(1)).compute(job_name="first")
        client.publish_dataset(written=0, override=True)

    def states():
        assert main(["history", "--json", "--timeout=60"]) == 0
        jobs = json.loads(capsys.readouterr().out)["jobs"]
        jobs = [job for job in jobs if job["name"] not in ("first", "scatter")]
        return {job["name"]: (job["state"], "ZeroDivisionError" in job["error"]) for job in jobs}

    port = free_port()
    monkeypatch.setenv("SLACKWATER_TOKEN", "the morning after")
    monkeypatch.setenv("SLACKWATER_ADDRESS", address := f"tcp://127.0.0.1:{port}")
    processes = [start("scheduler", f"--port={port}")]
    try:
        with Client(address, timeout=60) as client:
            add_worker()
            future = client.submit(truediv, 1, 0)
            assert isinstance(future.exception(), ZeroDivisionError)
            crash()
            future.release()
            add_worker()
            assert dask.delayed(sum)([dask.delayed(neg)(n) for n in range(3)]).compute() == -3
            crash()
            client.nthreads()
            eventually(lambda: "running" not in {state for state, _ in states().values()})
            assert states() == {"truediv": ("failed", True), "sum": ("finished", False)}
    finally:
        for process in processes:
            process.send_signal(signal.SIGINT), process.wait()
