"""The scheduler's machine: it runs the night, checks the answer, and records all figures."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from functools import partial
from multiprocessing.connection import Listener
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.lake import machine, meters, night
from slackwater import Client


def _totals(options: Namespace, path: Path) -> tuple[np.ndarray, int]:
    rows = night.kept_rows(str(path), machine.indexed(machine.articles_path(options)))
    return night.totals(rows).astype("int64"), int(rows.memory_usage(deep=True).sum())


def _checksum(options: Namespace, model: list[float], path: Path) -> int:
    rows = night.kept_rows(str(path), machine.indexed(machine.articles_path(options)))
    return night.checksum(night.score(rows, model))


def expected(options: Namespace) -> dict[str, Any]:
    paths = machine.input_paths(options)
    uses = [len(range(first, options.files, len(paths))) for first in range(len(paths))]

    def total(values: Any) -> Any:
        return sum(count * value for count, value in zip(uses, values, strict=True))

    with machine.pool() as processes:
        sums, sizes = zip(*processes.map(partial(_totals, options), paths, 1), strict=True)
        model = night.model_of(total(sums))
        checksum = total(processes.map(partial(_checksum, options, model), paths, 1))
    read = total(each.stat().st_size for each in paths)
    return {"model": model, "checksum": checksum, "kept_bytes": total(sizes), "input_bytes": read}


def _give_up(*_: object) -> None:
    raise TimeoutError("no answer within --limit")


def lead(options: Namespace, listener: Listener) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        command = [sys.executable, "-m", meters.__name__, f"{folder}/slots", "--host", options.host]
        command += ["--port", str(options.port), "--state-dir", f"{folder}/state"]
        with subprocess.Popen(command) as scheduler:
            try:
                run = _run(options, listener, scheduler.pid)
            finally:
                scheduler.send_signal(signal.SIGINT)
        return run | json.loads(Path(folder, "slots").read_text())


def _run(options: Namespace, listener: Listener, scheduler: int) -> dict[str, Any]:
    links = [listener.accept() for _ in range(options.machines)]
    answer, marks = expected(options), {}
    names = [link.recv() for link in links]
    storage = {"key": "dummy", "secret": "dummy"}
    storage["endpoint_url"] = f"http://127.0.0.1:{options.port + 2}"
    with Client(f"tcp://{options.head}:{options.port}") as client:
        client.wait_for_workers(options.machines * options.workers, timeout=options.limit)
        meter = meters.Meter(options.folder, [-scheduler], [-os.getpid()])
        signal.signal(signal.SIGALRM, _give_up)
        signal.alarm(options.limit)
        began = time.time()
        try:
            model = night.night(storage, lambda name: marks.update({name: time.time()}))
        except Exception as error:
            model, marks[f"failed with {error!r:.300}"] = None, time.time()
        signal.alarm(0)
        time.sleep(1)  # for workers' last reports of their time
        status = client.ask("status")
        for link in links:
            link.send("over")
    machines = {name: link.recv() for name, link in zip(names, links, strict=True)}
    checksum = sum(each["checksum"] for each in machines.values())
    return answer | {
        "is_right": model == answer["model"] and (checksum - answer["checksum"]) % 2**64 == 0,
        "options": vars(options) | {"folder": "", "record": ""},
        "began": began,
        "marks": marks,
        "machines": machines,
        "head": list(meter.readings),
        "totals": status["totals"],
        "longest_stall": status["longest_stall"],
    }
