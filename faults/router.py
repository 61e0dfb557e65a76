"""Gives each machine a network namespace, and drops real packets between them.

This process's own namespace is the router, so it must be a fresh one: `ISOLATED` makes that.
Nothing is decoded here, and links between machines use TLS as they do on a real network.
"""

from __future__ import annotations

import contextlib
import socket
import subprocess
from collections.abc import Iterable, Iterator
from itertools import count
from pathlib import Path

from faults.plan import CLIENTS, ETCD, STANDBYS, Plan

ISOLATED = ("unshare", "--map-root-user", "--net", "--mount")
SCHEDULER_PORT = 8786
ETCD_PORT, ETCD_PEER_PORT = 2379, 2380
FIRST_WORKER_PORT = 9000


class Router:
    """Each scheduler has a machine, as do the clients, and workers share theirs as planned."""

    def __init__(self, plan: Plan) -> None:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            raise RuntimeError(f"a routed run must be started under `{' '.join(ISOLATED)}`")
        machines = {name: name for name in plan.schedulers} | dict.fromkeys(CLIENTS, "clients")
        if plan.standbys:  # each scheduler has a member of etcd beside it
            machines |= dict(zip(ETCD, STANDBYS, strict=True))
        machines |= {node.name: node.host for node in plan.nodes}
        numbers = {each: n for n, each in enumerate(dict.fromkeys(machines.values()), 1)}
        self.hosts = {name: f"10.0.{numbers[machine]}.2" for name, machine in machines.items()}
        self.ports = {node.name: FIRST_WORKER_PORT + n for n, node in enumerate(plan.nodes)}
        self.ports |= dict.fromkeys(plan.schedulers, SCHEDULER_PORT)
        self.ports |= dict.fromkeys(ETCD, ETCD_PORT)
        self._priorities = count(1)
        self._holders: dict[str, subprocess.Popen[bytes]] = {}  # each keeps a namespace alive
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up"])
        for number in numbers.values():
            self._add_machine(number)

    def address(self, name: str) -> str:
        return f"{self.hosts[name]}:{self.ports[name]}"

    def entry(self, name: str) -> list[str]:
        """The words that make a command run on this process's machine."""
        return _entry(self._holders[self.hosts[name]].pid)

    @contextlib.contextmanager
    def dropping(self, victim: str, manner: str, peers: Iterable[str]) -> Iterator[None]:
        host = self.hosts[victim]
        others = sorted({self.hosts[peer] for peer in peers} - {host})
        sent = [f"from {host} to {other}" for other in others]
        received = [f"from {other} to {host}" for other in others]
        matches = {
            "both": [f"from {host}", f"to {host}"],
            "out": [f"from {host}"],
            "in": [f"to {host}"],
            "peers": sent + received,
            "to-peers": sent,
            "from-peers": received,
            "port": [f"to {host} ipproto tcp dport {self.ports.get(victim)}"],
        }[manner]
        # Only forwarded packets match, so the harness itself can still reach every machine.
        rules = [
            f"priority {next(self._priorities)} iif machine{number} {match} blackhole"
            for match in matches
            for number in range(1, len(self._holders) + 1)
        ]
        _ip([f"rule add {rule}" for rule in rules])
        try:
            yield
        finally:
            _ip([f"rule del {rule}" for rule in rules])

    @contextlib.contextmanager
    def throttling(self, victim: str, rate: int) -> Iterator[None]:
        """Each end of its machine's link sends this many bytes a second, and drops any excess."""
        number = list(self._holders).index(self.hosts[victim]) + 1
        ends = [([], f"machine{number}"), (self.entry(victim), "eth0")]
        bucket = "tbf", "rate", f"{rate}bps", "burst", "128k", "latency", "200ms"
        for entry, link in ends:
            subprocess.run([*entry, "tc", "qdisc", "add", "dev", link, "root", *bucket], check=True)
        try:
            yield
        finally:
            for entry, link in ends:
                subprocess.run([*entry, "tc", "qdisc", "del", "dev", link, "root"], check=True)

    def close(self) -> None:
        for holder in self._holders.values():
            holder.communicate()

    def _add_machine(self, number: int) -> None:
        host, gateway, link = f"10.0.{number}.2", f"10.0.{number}.1", f"machine{number}"
        command = ["unshare", "--net", "sh", "-c", "echo && exec cat"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holders[host] = holder
        assert holder.stdout
        holder.stdout.readline()
        _ip([
            f"link add name {link} type veth peer name eth0 netns {holder.pid}",
            f"address add {gateway}/24 dev {link}",
            f"link set {link} up",
        ])  # fmt: skip
        inside = ["link set lo up", f"address add {host}/24 dev eth0", "link set eth0 up"]
        _ip([*inside, f"route add default via {gateway}"], *_entry(holder.pid))


def _entry(pid: int) -> list[str]:
    return ["nsenter", f"--net=/proc/{pid}/ns/net"]


def _ip(lines: list[str], *entry: str) -> None:
    subprocess.run([*entry, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)
