"""A PostgreSQL server for one test module, on a socket in a folder of its own."""

import glob
import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager, suppress

import pytest
import sqlalchemy as sa

from tests.deploy.processes import eventually


@contextmanager
def postgres():
    """Gives a URI with a blank for the user's name. `owner` may do anything."""
    found = sorted(glob.glob("/usr/lib/postgresql/*/bin"))
    if not found:
        pytest.skip("PostgreSQL is not installed")
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:  # a socket's path must be short
        how = {"cwd": folder, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if os.geteuid() == 0:  # which it refuses to be
            how["user"] = "nobody"
            shutil.chown(folder, "nobody")
        subprocess.run([f"{found[-1]}/initdb", "-NUowner", "-Atrust", "data"], check=True, **how)
        flags = ["-Ddata", "-F", f"-k{folder}", "--listen_addresses="]
        with subprocess.Popen([f"{found[-1]}/postgres", *flags], **how) as server:
            try:
                uri = f"postgresql+psycopg2://{{}}@/postgres?host={folder}"
                eventually(lambda: _answers(uri.format("owner")))
                yield uri
            finally:
                server.send_signal(signal.SIGQUIT)


def _answers(uri):
    with suppress(sa.exc.OperationalError):
        return execute(uri, "select 1")


def execute(uri, statement):
    with sa.create_engine(uri, poolclass=sa.NullPool).begin() as connection:
        result = connection.execute(sa.text(statement))
        return [tuple(row) for row in result] if result.returns_rows else None


def tables(uri):
    return sorted(sa.inspect(sa.create_engine(uri, poolclass=sa.NullPool)).get_table_names())
