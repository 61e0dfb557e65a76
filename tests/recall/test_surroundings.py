"""The cache sees the workers' packages, and objects and pages that change back."""

import os
import sys
import threading
from datetime import UTC, datetime
from functools import partial
from glob import has_magic
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from math import inf

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
import pytest

from slackwater.client.recall.files import MOST_LISTED, _listed
from slackwater.protocol.covers import Cover, Sort, entry
from slackwater.protocol.recall import HITS
from slackwater.task.coverage.remote import has_come_since
from tests.libraries.s3 import S3

from .test_old_answers import desk, idle  # noqa: F401


@pytest.fixture
def install(idle):  # noqa: F811
    """Only for the worker."""
    (site := idle.data / "site-packages").mkdir()
    idle.fleet.environment["PYTHONPATH"] += f":{site}"

    def install(rate):
        for former in site.glob("*.dist-info/RECORD"):
            former.unlink()
            former.parent.rmdir()
        (site / "their_rates.py").write_text(f"RATE = {rate}")
        (record := site / f"their_rates-{rate}.dist-info" / "RECORD").parent.mkdir()
        record.write_text("their_rates.py,,\n")

    install(1)
    idle.start()
    return install


def rate_of(number):
    return lambda: (number, __import__("their_rates").RATE)[1]


def test_a_package_that_is_installed_on_a_running_worker_counts(idle, install):  # noqa: F811
    assert idle.cached(rate := rate_of(0)).result() == 1
    assert idle.is_hit(rate)
    install(22)
    assert idle.cached(rate).result() == 22
    assert idle.is_hit(rate)


def test_an_answer_is_not_kept_under_packages_that_it_did_not_run_with(idle, install):  # noqa: F811
    with idle.busy():
        first = idle.cached(rate := rate_of(0))
        install(22)
    assert first.result() == 22
    install(1)
    assert idle.cached(rate).result() == 1


def test_nothing_is_kept_from_a_package_that_set_up_imported_before(idle, install):  # noqa: F811
    idle.client.run(rate := rate_of(0))
    install(22)
    assert idle.cached(rate).result() == 1
    assert not idle.is_hit(rate)


@pytest.mark.parametrize("name", ["hold", "holds/one"])
@pytest.mark.parametrize("how", ["ls", "find", "exists"])
def test_a_folder_is_kept_unless_an_object_came_while_its_job_waited(desk, s3, how, name):  # noqa: F811
    def look(system, folder):
        system.invalidate_cache()
        return getattr(system, how)(f"{folder}/{name}" if how == "exists" else folder)

    folder = f"bucket/{how}-{len(name)}"
    s3.pipe({f"{folder}/day": b"1", f"{folder}/days/1": b"1"})
    right = look(s3, folder)
    with desk.busy():
        desk.await_arrival(first := desk.cached(look, s3, folder))
        s3.pipe(f"{folder}/{name}", b"1")
    assert first.result() != right
    s3.rm(f"{folder}/{name}")
    assert desk.cached(look, s3, folder).result() == right
    assert desk.is_hit(look, s3, folder)


@pytest.fixture(scope="module")
def s3():
    with S3() as server:
        yield pytest.importorskip("s3fs").S3FileSystem(**server.options)


def test_a_large_folders_older_objects_are_known_by_their_times(s3):
    times = {f"b/in/{at}": at // 3 + 1 for at in range(9 * MOST_LISTED)}
    files = [
        (path, {"LastModified": datetime.fromtimestamp(at, UTC)}) for path, at in times.items()
    ]
    listing = _listed(s3, "s3://b/in", files)
    cover = Cover(listings={entry(Sort.OBJECTS, "s3://b/in"): listing})
    assert len(listing.urls) <= MOST_LISTED + 1
    assert not any(has_come_since(f"s3://{path}", at, cover) for path, at in times.items())
    assert all(has_come_since("s3://b/in/new", at, cover) for at in (max(times.values()), inf))


def test_an_answer_is_not_kept_under_a_page_that_it_did_not_get(desk):  # noqa: F811
    class Page(BaseHTTPRequestHandler):
        text = b"1"

        def do_HEAD(self):
            self.send_response(200)
            self.send_header("ETag", f'"{Page.text.decode()}"')
            self.send_header("Content-Length", "1")
            self.end_headers()

        def do_GET(self):
            self.do_HEAD()
            self.wfile.write(Page.text)

    def get(system, url):
        return system.cat_file(url)

    with ThreadingHTTPServer(("127.0.0.1", 0), Page) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        call = get, fsspec.filesystem("http"), f"http://127.0.0.1:{server.server_port}/rate"
        with desk.busy():
            desk.await_arrival(first := desk.cached(*call))
            Page.text = b"2"
        assert first.result() == b"2"
        Page.text = b"1"
        assert desk.cached(*call).result() == b"1"
        assert desk.is_hit(*call)
        server.shutdown()


def test_tasks_that_each_need_a_new_process_get_forks(desk):  # noqa: F811
    def read(path):
        return path.read_text(), os.getpid(), tuple(sys.orig_argv)

    for at in range(6):
        (desk.data / str(at)).write_text("1")
    found = [desk.cached(read, path).result() for path in desk.data.iterdir()]
    _, pids, pythons = map(set, zip(*found[2:], strict=True))
    assert (len(pids), len(pythons)) == (4, 1)


def test_those_forks_have_the_libraries_that_earlier_tasks_imported(desk):  # noqa: F811
    def read(path):
        was_imported = "pandas" in sys.modules
        __import__("pandas")
        return path.read_text() and was_imported

    for at in range(4):
        (desk.data / str(at)).write_text("1")
    assert [desk.cached(read, path).result() for path in desk.data.iterdir()][-1]


STORE = """
import os
from fsspec.asyn import AsyncFileSystem
from slackwater.system.sources import away

@away
def names():
    return [f"in/{{each}}" for each in os.listdir({!r})]

class Store(AsyncFileSystem):
    protocol = "bins"

    async def _ls(self, path, detail=True, **_):
        path = self._strip_protocol(path)
        found = [each for each in names() if each == path or each.startswith(f"{{path}}/")]
        return [{{"name": each, "type": "file", "size": 1, "mtime": 1}} for each in found]

    async def _find(self, path, **_):
        return {{each["name"]: each for each in await self._ls(path)}}
"""


@pytest.mark.parametrize("name", ["", "/hold", "/*", "/h?ld"])
def test_a_folder_outside_s3_is_kept_unless_an_object_came_while_its_job_waited(desk, name):  # noqa: F811
    def count(system, folder):
        return len((system.glob if has_magic(name) else system.ls)(folder + name))

    (desk.data / "day").touch()
    call = count, desk.module(STORE.format(str(desk.data))).Store(), "bins://in"
    right = count(*call[1:2], "in")
    with desk.busy():
        desk.await_arrival(first := desk.cached(*call))
        (desk.data / "hold").touch()
    assert first.result() == right + 1
    (desk.data / "hold").unlink()
    assert desk.cached(*call).result() == right
    assert desk.is_hit(*call)


def test_a_table_with_hive_partitions_is_found_the_second_time(desk, s3):  # noqa: F811
    rows, where = pd.DataFrame({"day": [0, 1] * 4, "x": range(8)}), "s3://bucket/days"
    with dask.config.set(scheduler="sync"):
        frame = dd.from_pandas(rows, 2)
        frame.to_parquet(where, partition_on=["day"], storage_options=s3.storage_options)
    totals = []
    for _ in range(2):
        with dask.annotate(cache=True):
            read = partial(dd.read_parquet, where, storage_options=s3.storage_options)
            totals.append(desk.client.compute(read().x.sum()))  # no frame is left for the next
        assert totals[-1].result() == 28
    assert desk.client.report()["cache"] == {HITS: 1}
