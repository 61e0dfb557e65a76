"""All that a program can change, as a test sees it from outside."""

import os
import shutil
import sqlite3
import stat
import tempfile
from contextlib import closing, suppress
from pathlib import Path

from slackwater import Event, Queue, Variable
from tests.second_runs import steps
from tests.second_runs.programs import NAMES

DATABASES = {
    "rows.db": sqlite3.connect,
    "rows.duckdb": lambda path: steps.lib("duckdb").connect(path),
}


def look(program, s3, client):
    """By kind and name. A file's time and inode count, so a rewrite with equal bytes shows."""
    at, found = program.at, {}
    for path in at.folder.rglob("*"):
        if not path.name.startswith("rows.") and path.suffix != ".lock":
            kind = "folder" if stat.S_ISDIR(path.lstat().st_mode) else "file"
            found[kind, str(path.relative_to(at.folder))] = _file(path)
    for name, connect in DATABASES.items():
        if (at.folder / name).exists():
            found |= _tables_in_copy(at.folder / name, connect)
    for key, data in s3.objects.copy().items():
        if key.startswith(f"{at.folder.name}/") and not key.endswith("/"):  # or it is a folder
            found["object", key] = data, sum(each == key for each, _ in s3.commits)
    if "postgres" in program.families:
        found |= _tables(steps.psycopg2(at), "postgres")
    for name in NAMES if "shared" in program.families else ():
        found |= _shared(f"{at.folder.name}/{name}", client)
    return found


def _file(path):
    status = path.lstat()
    if stat.S_ISDIR(status.st_mode):
        return status.st_mode
    content = os.readlink(path) if path.is_symlink() else path.read_bytes()
    return content, oct(status.st_mode), status.st_mtime_ns, status.st_ino


def _tables_in_copy(path, connect):
    """Even a reader moves rows from a database's log to its file, so only the rows count."""
    with tempfile.TemporaryDirectory() as folder:
        for each in path.parent.glob(f"{path.name}*"):
            shutil.copy(each, folder)
        try:
            return _tables(connect(Path(folder, path.name)), path.name)
        except Exception as error:
            return {("table", path.name): f"unreadable: {type(error).__name__}"}


def _tables(connection, database):
    found = {}
    with closing(connection):
        for name in NAMES:
            try:
                (cursor := connection.cursor()).execute(f"select * from {name}")
                found["table", f"{database} {name}"] = sorted(cursor.fetchall())
            except Exception as error:
                if "no such table" not in str(error) and "does not exist" not in str(error):
                    raise
                connection.commit()
    return found


def _shared(name, client):
    queue = Queue(name, client=client)
    items = [queue.get() for _ in range(queue.qsize())]
    for each in items:
        queue.put(each)
    found = {"queue": items, "event": Event(name, client=client).is_set()}
    found["dataset"] = client.get_dataset(name, default=None)
    with suppress(TimeoutError):
        found["variable"] = Variable(name, client=client).get(timeout=0)
    return {(kind, name): value for kind, value in found.items() if value}


def changes(old, new):
    return {key: (old.get(key), new.get(key)) for key in old | new if old.get(key) != new.get(key)}


def is_appended(old, new):
    return bool(old and new) and len(new[0]) > len(old[0]) and new[0].startswith(old[0])
