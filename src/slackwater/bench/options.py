"""Flags and checks of `slackwater demo`, which the benchmarks use too."""

from __future__ import annotations

import argparse
import math
from collections.abc import Callable

from slackwater.bench.audit import read_counters
from slackwater.cli.parser import Parser
from slackwater.config.limits import GIB, KIB
from slackwater.config.settings import SettingError
from slackwater.deploy import machine
from slackwater.deploy.nodes import MOST_NODES


def number(kind: type[float], least: float, most: float = math.inf) -> Callable[[str], float]:
    def convert(text: str) -> float:
        try:
            value = kind(text)
        except ValueError:
            value = math.nan
        if not (least <= value <= most and value < math.inf):
            bounds = f"from {least} to {most}" if most < math.inf else f"of at least {least}"
            whole = "whole " if kind is int else ""
            raise argparse.ArgumentTypeError(f"must be a {whole}number {bounds}, not {text!r}")
        return value

    return convert


def cluster_parser(command: str, description: str, default_nodes: str) -> Parser:
    parser = Parser(prog=command, description=description)
    add = parser.add_argument
    meaning = f"how many workers (default: {default_nodes})"
    add("--nodes", type=number(int, 1, MOST_NODES), metavar="N", help=meaning)
    add("--seed", type=number(int, 0, 2**32), default=1, metavar="N", help="chooses the data")
    add("--spill-dir", default="", metavar="DIR", help="folder on a real disk to spill under")
    return parser


def free_memory() -> int:
    available = read_counters("/proc/meminfo", "MemAvailable")["MemAvailable"] * KIB
    return min(available, machine.memory_limit())


def check_memory(name: str, nodes: int, cap: int) -> None:
    if nodes * cap > (free := free_memory()):
        raise SettingError(
            f"{name} on {nodes} nodes needs {nodes * cap / GIB:.1f} GiB of memory, and "
            f"{free / GIB:.1f} GiB is free; lower --nodes"
        )
