"""Times a standby's takeover under the nightly job, on real etcd, with workers that only pretend.

    python benchmarks/takeover.py --workers 1000 --tasks 3000000 --freeze-at 0.5

A frozen leader is as silent as a machine that is gone. Without --freeze-at it is a clean run, and
with --standbys 0 one without etcd, to compare with.
"""

from __future__ import annotations

import argparse
import contextlib
import gc
import json
import os
import signal
import threading
import time

from scheduler_alone import TASKS_A_PART, children, cpu_seconds
from stand_ins import Fleet

import slackwater
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.cli.standbys import reserve_ports, start_etcd
from slackwater.deploy.supervisor import Supervisor
from slackwater.net.tokens import TOKEN_VARIABLE, new_token


def start_schedulers(supervisor: Supervisor, standbys: int, token: str) -> list[str]:
    ports = reserve_ports(supervisor, 0, standbys + 6)
    etcd = start_etcd(supervisor, supervisor.folder, ports[1 + standbys :]) if standbys else ""
    for port in ports[: 1 + standbys]:
        flags = [f"--port={port}", f"--state-dir={supervisor.folder / str(port)}", f"--etcd={etcd}"]
        environment = {**os.environ, TOKEN_VARIABLE: token}
        supervisor.start(f"127.0.0.1:{port}", ["scheduler", *flags], environment, restart=False)
    return [f"127.0.0.1:{port}" for port in ports[: 1 + standbys]]


def signal_machine(scheduler: int, number: int) -> None:
    for pid in (scheduler, *children(scheduler)):
        os.kill(pid, number)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--tasks", type=int, default=3_000_000)
    parser.add_argument("--pace-ms", type=float, default=50)
    parser.add_argument("--standbys", type=int, default=1)
    parser.add_argument("--freeze-at", type=float, help="a share of the job")
    parser.add_argument("--lose", type=int, default=0, help="processes of workers, frozen with it")
    options = parser.parse_args()
    gc.disable()
    graph, answer = Nightly(Size(nodes=1, keep_mib=round(options.tasks / TASKS_A_PART))).graph
    token = new_token()
    with contextlib.closing(Supervisor()) as supervisor:
        address = ",".join(start_schedulers(supervisor, options.standbys, token))
        client = slackwater.Client(address, token=token)
        fleet = Fleet(address, token, options.workers, options.pace_ms / 1000, tls=True)
        client.wait_for_workers(options.workers)
        while options.standbys and not client.ask("status")["standbys"]["in_step"]:
            time.sleep(0.2)
        processes = supervisor.processes()
        leader, figures = processes[client.link.leader], {"tasks": len(graph)}
        print({name: process.pid for name, process in processes.items()}, leader.pid, flush=True)
        frozen: list[float] = []

        def freeze() -> None:
            with slackwater.Client(address, token=token, set_as_default=False) as watcher:
                while not frozen:
                    time.sleep(0.5)
                    jobs = watcher.ask("status")["jobs"]
                    if jobs and jobs[0]["finished"] >= options.freeze_at * len(graph):
                        signal_machine(leader.pid, signal.SIGSTOP)
                        for process in fleet.processes[: options.lose]:
                            os.kill(process.pid, signal.SIGSTOP)
                        frozen.append(time.time())
                        print("frozen at", frozen[0], flush=True)

        if options.freeze_at:
            threading.Thread(target=freeze, daemon=True).start()
        began = time.monotonic()
        client.get(graph, answer)
        figures["seconds"] = round(time.monotonic() - began, 1)
        if frozen:
            waits = sorted(each - frozen[0] for each in fleet.resumed if each > frozen[0])
            figures["first, median and last worker resumed"] = [
                round(waits[at], 1) for at in (0, len(waits) // 2, -1)
            ]
        figures["links dropped needlessly"] = sum(max(n - 1 - len(frozen), 0) for n in fleet.links)
        figures["recomputed"] = client.ask("status")["totals"]["tasks_recomputed"]
        figures["leader's CPU seconds"] = cpu_seconds(leader.pid)
        figures["others' CPU seconds"] = [
            cpu_seconds(each.pid) for each in processes.values() if each is not leader
        ]
        print(json.dumps(figures), flush=True)
        signal_machine(leader.pid, signal.SIGKILL)
        fleet.end()
    os._exit(0)  # freeing the graph takes longer than running it


if __name__ == "__main__":
    main()
