"""`slackwater up --standbys N`: etcd, several schedulers and workers, all on this machine."""

from __future__ import annotations

import contextlib
import fcntl
import logging
import os
import shutil
import time
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from slackwater.cli import CommandError
from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.deploy import machine, nodes
from slackwater.deploy.rendezvous import keep_token, kept_token, reserved_port
from slackwater.deploy.sources import as_flags
from slackwater.deploy.supervisor import POLL_SECONDS, Supervisor
from slackwater.net.addresses import format_address
from slackwater.net.interfaces import reachable_name
from slackwater.net.tokens import TOKEN_VARIABLE, given_token, published_token, token_path
from slackwater.observe.text import size_text
from slackwater.runtime import StartError

ETCD_MEMBERS = 3
MOST_STANDBYS = 4
PORT_GAP = 10  # the others' ports follow one another from this far above the first scheduler's


def up(first: SchedulerSettings, worker: WorkerSettings, count: int | None, standbys: int) -> None:
    if not 0 < standbys <= MOST_STANDBYS:
        raise SettingError(f"standbys must be from 0 to {MOST_STANDBYS}, not {standbys}")
    if not first.etcd and not shutil.which("etcd"):
        raise SettingError("--standbys needs the etcd program, as from `apt install etcd-server`")
    count = nodes.default_count(worker) if count is None else count
    nodes.check_count(count)
    worker = nodes.with_memory_share(worker, count or machine.cores())
    machine.raise_file_limit()
    with contextlib.ExitStack() as stack:
        supervisor = stack.enter_context(contextlib.closing(Supervisor(worker.spill_dir)))
        ports = reserve_ports(supervisor, first.port, standbys)
        state = (
            supervisor.folder / "state" if first.state_dir == os.devnull else Path(first.state_dir)
        )
        stack.enter_context(_alone_in(state))
        token = given_token() or kept_token(str(state))
        environment = nodes.child_environment(
            {TOKEN_VARIABLE: token, "SLACKWATER_LOG_LEVEL": str(logging.root.level)}
        )
        folders = [state, *(state / f"standby-{n + 1}" for n in range(standbys))]
        # With the user's own etcd, a scheduler elsewhere may carry on with the objects.
        if first.store and first.state_dir == os.devnull and not first.etcd:
            for folder in folders:  # any may have led last
                supervisor.clear_store_afterwards(str(folder), environment)
        etcd = first.etcd or start_etcd(
            supervisor, state, _etcd_ports(supervisor, state, first.port)
        )
        host, addresses = reachable_name(first.host), []
        for index, port in enumerate(ports):
            settings = replace(
                first,
                port=port,
                dashboard_port=first.dashboard_port and first.dashboard_port + index,
                state_dir=str(folders[index]),
                etcd=etcd,
            )
            supervisor.start(f"scheduler-{index}", ["scheduler", *as_flags(settings)], environment)
            addresses.append(f"tcp://{format_address(host, port)}")

        def publish(newest: str) -> None:
            if newest != token:
                keep_token(str(state), newest)
            for port in ports:
                supervisor.remove_afterwards(token_path(port), if_holds=newest)
                supervisor.keep(published_token(port, newest))

        if not given_token():
            supervisor.follow_token(publish, token)
        for index in range(count):
            nodes.start_node(supervisor, ",".join(addresses), worker, index, environment)
        _await_cluster(supervisor, ",".join(addresses), token, count, standbys)
        print(f"Scheduler at {','.join(addresses)}")
        print(f"Workers: {count} of {size_text(worker.memory_limit)}")
        print("Give clients and `slackwater status` all of those. Ctrl-C stops all.", flush=True)
        while any(name.startswith("scheduler") for name in supervisor.names()):
            time.sleep(POLL_SECONDS)
            supervisor.reap_orphans()


@contextlib.contextmanager
def _alone_in(state: Path) -> Iterator[None]:
    """A second `up` would be refused only after it had taken on the first one's token files."""
    with contextlib.ExitStack() as stack:
        try:
            state.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = stack.enter_context(open(state / "up.lock", "a"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StartError(f"another `slackwater up` is using the state folder {state}") from None
        except OSError as error:
            raise StartError(f"can't use the state folder {state}: {error.strerror}") from None
        yield


def _etcd_ports(supervisor: Supervisor, state: Path, first: int) -> list[int]:
    """The same at every start, since etcd's data names its members' ports."""
    record = state / "etcd-ports"
    if not record.exists():
        state.mkdir(mode=0o700, parents=True, exist_ok=True)
        chosen = reserve_ports(supervisor, first, MOST_STANDBYS + 2 * ETCD_MEMBERS)[
            -2 * ETCD_MEMBERS :
        ]
        record.write_text(" ".join(map(str, chosen)))
    return list(map(int, record.read_text().split()))


def start_etcd(supervisor: Supervisor, folder: Path, ports: list[int]) -> str:
    """Takes two ports for each member, and returns the value of the `etcd` setting."""
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    members = {f"etcd-{n}": pair for n, pair in enumerate(zip(urls[::2], urls[1::2], strict=True))}
    peers = ",".join(f"{name}={peer}" for name, (_, peer) in members.items())
    for name, (client, peer) in members.items():
        flags = [
            *(f"--name={name}", f"--data-dir={folder / name}", f"--initial-cluster={peers}"),
            *(f"--listen-client-urls={client}", f"--advertise-client-urls={client}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
            "--pre-vote",  # or a member that hears no one keeps forcing elections
            *("--logger=zap", "--log-level=fatal"),
        ]
        supervisor.start(name, ["run-etcd", *flags], os.environ)
    return ",".join(urls[::2])


def main(arguments: Sequence[str]) -> None:
    """`slackwater run-etcd`, since a supervisor runs only Slackwater's commands."""
    os.execvp("etcd", ["etcd", *(each for each in arguments if "--outcome-file" not in each)])


def reserve_ports(supervisor: Supervisor, first: int, others: int) -> list[int]:
    """No connection is given one of them, as it could be while its server starts."""
    wanted = [first, *(first and first + PORT_GAP + index for index in range(others))]
    try:
        return [supervisor.keep(reserved_port("127.0.0.1", each)) for each in wanted]
    except (OSError, OverflowError, StartError) as error:
        raise SettingError(f"--standbys needs the ports {wanted}: {error}") from None


def _await_cluster(
    supervisor: Supervisor, address: str, token: str, workers: int, standbys: int
) -> None:
    from slackwater.client import Client

    deadline = time.monotonic() + 120 + workers
    while time.monotonic() < deadline:
        supervisor.check()
        with (
            contextlib.suppress(TimeoutError),
            Client(address, token=token, timeout=1, set_as_default=False) as client,
        ):
            status = client.ask("status")
            if len(status["workers"]) >= workers and len(status["standbys"]["in_step"]) >= standbys:
                return
        time.sleep(2 * POLL_SECONDS)
    raise CommandError("the cluster did not start; see its output above")
