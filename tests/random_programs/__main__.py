"""Compares random programs on a local cluster with one machine, and saves those that differ.

python -m tests.random_programs --seeds 0:500 --kind joins --lowered
python -m tests.random_programs --shrink found/frames-small-17.py
"""

import argparse
import contextlib
import itertools
import os
import random
import secrets
import signal
import sys
import tempfile
import traceback
from pathlib import Path

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")

import fsspec

from tests.random_programs import functions, programs, running


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="saved programs, in place of seeds")
    parser.add_argument("--seeds", default="0:20")
    parser.add_argument("--kind", default="frames", choices=programs.KINDS)
    parser.add_argument("--size", default="small", choices=["small", "wide", "large"])
    parser.add_argument("--cap", help="each worker's; by default, another for every 25 programs")
    parser.add_argument("--s3", help="the URL of a server of your own, with a bucket 'bucket'")
    parser.add_argument("--address", help="a scheduler of your own, in place of local clusters")
    parser.add_argument("--cached", action="store_true", help="cache all, then edit, and run again")
    parser.add_argument("--set", nargs="*", default=[], help="constants, as MODULE.NAME=VALUE")
    parser.add_argument("--lowered", action="store_true", help="force every shortcut on small data")
    parser.add_argument("--tied", action="store_true", help="run all tasks in a plugin's process")
    parser.add_argument("--found", type=Path, default=Path("found"))
    parser.add_argument("--shrink", action="store_true", help="shorten each program that differs")
    parser.add_argument("--all", action="store_true", help="only print each line that differs")
    parser.add_argument("--verbose", action="store_true", help="print lines, and their seconds")
    parser.add_argument("--timeout", type=int, default=240)
    options = parser.parse_args()
    if options.lowered:
        options.set, options.cap = running.LOWERED.split() + options.set, "1GiB"
    return options


def time_out(*_):
    raise TimeoutError("the program took too long")


class Search:
    def __init__(self, options, machine, folder):
        self.options, self.machine, self.folder = options, machine, folder

    def start(self, function, *arguments):
        name = secrets.token_hex(4)
        place = programs.Place(f"{self.folder}/{name}")
        if self.options.s3:
            storage = {"key": "dummy", "secret": "dummy", "endpoint_url": self.options.s3}
            place = programs.Place(f"s3://bucket/{name}", storage)
        if self.options.cached and function is programs.write:
            function = programs.write_with_edits
        return self.machine.submit(function, *arguments, place), place

    def finish(self, future, place, is_quiet=False):
        """The program's lines up to its first fault, and that fault."""
        wanted = future.result()
        lines, seconds = [each.line for each in wanted], {e.line: e.seconds for e in wanted}
        signal.alarm(self.options.timeout)
        try:
            for got, fault in running.faults(wanted, place, self.options.cached):
                is_slow = got.seconds > 8 + 10 * seconds[got.line]
                if not is_quiet and (self.options.verbose or is_slow):
                    print(f"{got.seconds:.2f} s, against {seconds[got.line]:.2f}: {got.line[:300]}")
                    if got.error:
                        traceback.print_exception(got.error)
                if fault and self.options.all:
                    print(f"{got.line[:300]}\n    {fault[:300]!r}")
                elif fault:
                    return lines[: len(lines) - lines[::-1].index(got.line)], fault
            return lines, None
        finally:
            signal.alarm(0)
            system, root = fsspec.url_to_fs(place.root, **place.storage or {})
            with contextlib.suppress(FileNotFoundError):
                system.rm(root, recursive=True)

    def shrink(self, lines, fault):
        while True:
            for fewer in running.smaller(lines):
                fewer, found = self.finish(*self.start(programs.rerun, fewer), is_quiet=True)
                if found and found[:6] == fault[:6]:
                    lines, fault = fewer, found
                    break
            else:
                return lines, fault

    def begun(self):
        """Names, and what `finish` takes. One machine works a program ahead of the cluster."""
        options = self.options
        jobs = [(f.stem, programs.rerun, f.read_text().splitlines()) for f in options.files] or [
            (f"{options.kind}-{options.size}-{n}", programs.write, options.kind, n, options.size)
            for n in range(*map(int, options.seeds.split(":")))
        ]
        started = ((name, *self.start(*job)) for name, *job in jobs)
        return (each for each, _ in itertools.pairwise(itertools.chain(started, [None])))


def main():
    from slackwater import Client

    options, count = parse(), 0
    signal.signal(signal.SIGALRM, time_out)
    with (
        running.one_machine() as machine,
        tempfile.TemporaryDirectory() as folder,
        contextlib.ExitStack() as clients,
    ):
        search = Search(options, machine, folder)
        for at, (name, future, place) in enumerate(search.begun()):
            if at % 25 == 0:
                clients.close()
                pick = random.Random(name)
                cap = options.cap or pick.choice(["448MiB", "512MiB", "768MiB", "2GiB"])
                shape = {"n_workers": pick.randint(1, 2), "threads_per_worker": pick.randint(1, 2)}
                shape |= {"store": f"{folder}/store"} if options.cached else {}
                given = {} if options.address else {"memory_limit": cap, **shape}
                client = clients.enter_context(Client(options.address, **given))
                if options.tied:
                    client.register_plugin(functions.Tied())
                if options.set:
                    running.change(options.set)
                    client.run(running.change, options.set)
            if future.exception():
                print(f"{name} could not be written: {future.exception()!r}", flush=True)
                continue
            lines, fault = search.finish(future, place)
            if fault:
                lines, fault = search.shrink(lines, fault) if options.shrink else (lines, fault)
                note = f"# {cap} {shape} {options.s3} {options.set}: {fault[:400]!r}"
                options.found.mkdir(exist_ok=True)
                kept = [line for line in lines if not line.startswith("#")]
                (options.found / f"{name}.py").write_text("\n".join([note, *kept, ""]))
                count += 1
            print(f"{name}: {fault[:300]!r}" if fault else f"{name} is right", flush=True)
    return bool(count)


if __name__ == "__main__":
    sys.exit(main())
