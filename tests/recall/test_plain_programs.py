"""Programs with no cache, which the watch on modules and side effects must leave as they are."""

import importlib
import os
import shutil
import sys
import threading
import zipfile
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import dask
import pytest
import sqlalchemy as sa

from tests.libraries.databases import postgres

from .test_old_answers import desk, idle, is_told  # noqa: F401
from .test_restarts import night, shared_fleet  # noqa: F401


def test_a_source_file_that_a_task_copies_keeps_its_time(desk):  # noqa: F811
    (source := desk.data / "a.py").write_text("")
    os.utime(source, (10**9, 10**9))
    desk.client.submit(shutil.copy2, source, copy := desk.data / "b.py").result()
    assert copy.stat().st_mtime_ns == source.stat().st_mtime_ns


def test_an_archive_that_is_replaced_does_not_reach_a_job_that_waits(idle):  # noqa: F811
    def deploy(rate):
        with zipfile.ZipFile(idle.modules / "rules.zip", "w") as file:
            file.writestr("old_rates.py", f"RATE = {rate}")

    def rate(_):
        return __import__("old_rates").RATE

    deploy(1)
    idle.start()
    idle.client.submit(rate, 0).result()
    with idle.busy():
        idle.await_arrival(job := idle.client.submit(rate, 1))
        idle.await_look()  # no edition has an archive
        deploy(22)
    assert is_told(job) or job.result() == 1


def test_a_module_that_a_task_wrote_is_not_read_again_for_each_later_task(desk):  # noqa: F811
    def generate(path):
        path.write_text("RATE = 1")
        importlib.invalidate_caches()
        importlib.import_module(path.stem)
        opened = sys.opened = []
        sys.addaudithook(lambda event, what: event == "open" and opened.append(str(what[0])))

    def reads(path):
        return getattr(sys, "opened", []).count(str(path))

    desk.client.submit(generate, path := desk.modules / "old_rates.py").result()
    counts = [desk.client.submit(reads, path, pure=False).result() for _ in range(5)]
    assert counts[-1] == counts[1]


def test_a_module_that_is_deployed_again_unchanged_fails_no_job(desk):  # noqa: F811
    def deploy(note):
        (desk.modules / "old_rates_b.py").write_text("RATE = 1")
        return desk.module(
            f"# {note}\ndef rate(pipe):\n    pipe.read_text()\n"
            "    return __import__('old_rates_b').RATE"
        )

    os.mkfifo(pipe := desk.data / "pipe")
    job = desk.client.submit(deploy(1).rate, pipe)
    with pipe.open("w"):
        deploy(22)
    assert not is_told(job) and job.result() == 1


def test_a_task_imports_what_the_one_before_it_wrote_though_a_job_before_did(desk):  # noqa: F811
    def write(path, rate):
        path.write_text(f"RATE = {rate}")

    def use(_):
        importlib.invalidate_caches()
        return importlib.import_module("old_rates").RATE

    for rate in (1, 22):
        written = dask.delayed(write)(desk.modules / "old_rates.py", rate)
        assert desk.client.compute(dask.delayed(use)(written)).result() == rate


def test_a_job_that_waits_runs_a_module_that_was_empty(desk):  # noqa: F811
    def rate(_):
        return getattr(__import__("old_rates"), "RATE", 1)

    desk.module("")
    desk.client.submit(rate, 0).result()
    with desk.busy():
        desk.await_arrival(job := desk.client.submit(rate, 1))
        desk.module("RATE = 22")
        desk.await_arrival(later := desk.client.submit(rate, 2, priority=100))
    assert not is_told(job) and (job.result(), later.result()) == (1, 22)


def test_a_task_sets_its_isolation_in_the_statement_that_reads(desk):  # noqa: F811
    def read(uri):
        text = sa.text("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT abs(-1)")
        with sa.create_engine(uri).connect() as connection:
            return connection.execute(text).scalar()

    with postgres() as uri:
        job = desk.client.submit(read, uri.format("owner"))
        assert job.exception() is None and job.result() == 1


def test_a_script_that_only_gets_pages_through_httpx_resumes(night, tmp_path):  # noqa: F811
    pytest.importorskip("httpx")
    (tmp_path / "page").write_text("1")
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            night(
                f"""
                def get(_):
                    import httpx
                    return httpx.get("http://127.0.0.1:{server.server_port}/page").text

                assert client.submit(get, get(0)).result() == "1"
                lose()
                """
            )
        finally:
            server.shutdown()
