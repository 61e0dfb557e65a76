"""Plugins as people write them for Dask, with no scope. Each leaves its story in its folder."""

import asyncio
import contextlib
import gzip
import logging
import logging.handlers
import os
import queue
import shutil
import socket
import sqlite3
import statistics
import subprocess
import threading
import time
from pathlib import Path

from distributed import WorkerPlugin


class Plugin(WorkerPlugin):
    name = "plugin"

    def __init__(self, folder):
        self.folder = folder

    def setup(self, worker):
        self.note("story", "setup")
        self.rows = []
        self.begin(worker)

    def teardown(self, worker):
        self.end(worker)
        self.note("story", "teardown")

    def note(self, name, *words):
        with (self.folder / name).open("a") as file:
            file.writelines(f"{each}\n" for each in words)

    def begin(self, worker):
        pass

    def add(self, row):
        self.rows.append(row)

    def end(self, worker):
        (self.folder / "rows").write_text("\n".join(self.rows))


class Counting(Plugin):
    def add(self, row):
        self.rows.append(row)
        return len(self.rows)


class Doubling(Plugin):
    def begin(self, worker):
        self.began, self.cache = time.strftime("%c") + str(worker.name), {}
        worker.rate *= 2

    def add(self, row):
        return self.cache.setdefault(row, row)


class Seeded(Plugin):
    def begin(self, worker):
        self.rows += "header", "units"
        self.rates = dict.fromkeys(range(5000), 1)


class Clearing(Plugin):
    def begin(self, worker):
        shutil.rmtree(self.folder / "out", ignore_errors=True)
        (self.folder / "out").mkdir()

    def add(self, row):
        (self.folder / "out" / row).touch()
        return (self.folder / "_SUCCESS").exists()

    def end(self, worker):
        self.note("_SUCCESS", *os.listdir(self.folder / "out"))
        shutil.rmtree(self.folder / "out")


class Spooling(Plugin):
    def begin(self, worker):
        self.spool, self.rates = Path(worker.local_directory, "spool"), dict.fromkeys(range(5000))

    def add(self, row):
        with self.spool.open("a") as file:
            print(row, file=file)

    def end(self, worker):
        subprocess.run(f"cat {self.spool} >> rows", shell=True, cwd=self.folder, check=True)


class Compressing(Plugin):
    def begin(self, worker):
        self.file = gzip.open(self.folder / "packed", "wt")  # noqa: SIM115

    def add(self, row):
        print(row, file=self.file)

    def end(self, worker):
        self.file.close()
        (self.folder / "rows").write_bytes(gzip.decompress((self.folder / "packed").read_bytes()))
        (self.folder / "packed").unlink()


class InMemory(Plugin):
    def begin(self, worker):
        self.database = sqlite3.connect(":memory:", check_same_thread=False)
        self.database.execute("create table rows(row)")
        self.turn = threading.Lock()  # Dask's threads would share the connection's transaction

    def add(self, row):
        with self.turn:
            self.database.execute("insert into rows values(?)", [row])

    def end(self, worker):
        self.note("rows", *(row for (row,) in self.database.execute("select * from rows")))


class Buffering(Plugin):
    """Its rows are in a library's globals."""

    def begin(self, worker):
        target = logging.FileHandler(self.folder / "rows")
        logging.getLogger("audit").addHandler(logging.handlers.MemoryHandler(1000, target=target))

    def add(self, row):
        logging.getLogger("audit").warning(row)

    def end(self, worker):
        logging.getLogger("audit").handlers.pop().close()


class Patching(Plugin):
    def begin(self, worker):
        self.mean = statistics.mean
        statistics.mean = lambda numbers: 2 * self.mean(numbers)

    def add(self, row):
        return statistics.mean([1])

    def end(self, worker):
        statistics.mean = self.mean


class Draining(Plugin):
    def begin(self, worker):
        self.queue = queue.Queue()
        self.thread = threading.Thread(target=lambda: self.rows.extend(iter(self.queue.get, None)))
        self.thread.start()

    def add(self, row):
        self.queue.put(row)

    def end(self, worker):
        self.queue.put(None)
        self.thread.join()
        super().end(worker)


class Piping(Plugin):
    def begin(self, worker):
        how = {"stdin": subprocess.PIPE, "cwd": self.folder, "text": True}
        self.program = subprocess.Popen(["sort", "-o", "rows"], **how)

    def add(self, row):
        print(row, file=self.program.stdin)

    def end(self, worker):
        self.program.communicate()


class Awaiting(Plugin):
    async def setup(self, worker):
        super().setup(worker)
        self.task = asyncio.create_task(asyncio.Event().wait())

    async def teardown(self, worker):
        self.task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.task
        super().teardown(worker)


class Connected(Plugin):
    teardown = WorkerPlugin.teardown

    def begin(self, worker):
        worker.rate *= 2
        self.ours, self.theirs = socket.socketpair()

    def add(self, row):
        self.ours.send(row.encode())
        return self.theirs.recv(1)


class Threaded(Plugin):
    teardown = WorkerPlugin.teardown

    def begin(self, worker):
        worker.rate *= 2
        self.asked, self.answered = queue.Queue(), queue.Queue()
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            self.answered.put(self.asked.get().upper())

    def add(self, row):
        self.asked.put(row)
        return self.answered.get()


KINDS = (
    *(Plugin, Counting, Doubling, Seeded, Clearing, Spooling, Compressing, InMemory, Buffering),
    *(Patching, Draining, Piping, Awaiting, Connected, Threaded),
)


def story(client, get_worker, plugin):
    """All that a program can learn of it."""

    def add(row):
        return repr((get_worker().plugins["plugin"].add(row), get_worker().rate))

    def look(dask_worker):
        dask_worker.rate += 1
        rows = dask_worker.plugins["plugin"].rows
        return None if isinstance(plugin, Draining) else sorted(rows)

    client.run(lambda dask_worker: setattr(dask_worker, "rate", 1))
    client.register_plugin(plugin)
    seen = []
    for rows in "abcdef", "ghijkl":
        seen += sorted(client.gather(client.map(add, list(rows), pure=False)))
        seen += client.run(look).values()
    client.unregister_worker_plugin("plugin")
    seen.append(client.submit(lambda: statistics.mean([get_worker().rate]), pure=False).result(60))
    return seen, {each.name: sorted(each.read_text().split()) for each in plugin.folder.iterdir()}
