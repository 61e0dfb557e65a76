"""A job's own environment variables and packages, on real processes."""

import importlib
import os
import queue
import shutil
import subprocess
import sys
import time
import zlib

import dask
import pytest

from slackwater import Client, LimitExceeded, fire_and_forget, get_worker, worker_client
from slackwater.config.limits import MIB
from tests.cluster.fleet import host_of


def package(folder, version, weights=b""):
    (root := folder / "teamlib").mkdir(parents=True, exist_ok=True)
    (root / "__init__.py").write_text(f"import os\nVERSION = {version}\nSEEN = os.getenv('STAGE')")
    (root / "late.py").write_text(f"VERSION = {version}")
    (root / "weights.bin").write_bytes(weights)
    return root


def reader(name, module="teamlib"):
    return lambda *_: getattr(importlib.import_module(module), name)


def weigher():
    def weigh():
        with open(f"{get_worker().local_directory}/teamlib/weights.bin", "rb") as file:
            return zlib.crc32(file.read()), os.environ["STAGE"]

    return weigh


def test_variables_reach_only_their_own_jobs_tasks(client):
    def nested():
        with worker_client() as inner:
            return inner.submit(os.getenv, "STAGE").result()

    def stage(_):
        return os.getenv("STAGE")

    futures = {}
    for value in ("a", "b"):
        with client.job_environment({"STAGE": value}):
            futures[value] = [*client.map(stage, range(20)), client.submit(nested)]
            futures[value].append(client.compute(dask.delayed(os.getenv)("STAGE")))
    with client.job_environment({"STAGE": "set-up"}):
        assert set(client.run(os.getenv, "STAGE").values()) == {None}
    futures[None] = client.map(stage, range(20))
    assert {key: set(client.gather(each)) for key, each in futures.items()} == {
        key: {key} for key in futures
    }


def test_what_callbacks_and_joblib_submit_is_of_the_block(client):
    joblib, later = pytest.importorskip("joblib"), queue.SimpleQueue()
    from slackwater.client.joblib_backend import Backend

    def submit(_):
        later.put(client.submit(os.getenv, "STAGE"))

    with client.job_environment({"STAGE": "a"}), joblib.parallel_config(Backend(client)):
        calls = (joblib.delayed(os.getenv)("STAGE") for _ in range(40))
        assert joblib.Parallel(n_jobs=2)(calls) == ["a"] * 40
        (first := client.submit(abs, 1)).add_done_callback(submit)
    assert later.get(timeout=60).result(60) == "a"
    first.add_done_callback(submit)
    assert later.get(timeout=60).result(60) is None


def test_what_a_module_read_as_it_was_imported_reaches_no_other_job(client, tmp_path):
    worker = min(client.nthreads())
    with client.job_environment(packages=package(tmp_path, 1)):
        for value in (None, "a", "b", None):
            with client.job_environment({"STAGE": value} if value else {}):
                assert client.submit(reader("SEEN"), workers=worker, pure=False).result() == value


def test_packages_of_one_name_do_not_collide(cluster, client, tmp_path):
    futures = {}
    with Client(cluster, set_as_default=False) as other:
        for version, each in enumerate([client, other, client]):
            with each.job_environment(packages=[package(tmp_path, version)]):
                futures[version] = each.map(reader("VERSION"), range(20))
                futures[version] += each.map(reader("VERSION", "teamlib.late"), range(20))
        for version, own in futures.items():
            assert {each.result() for each in own} == {version}
    with pytest.raises(ModuleNotFoundError):
        client.submit(reader("VERSION")).result()


def test_an_installed_library_sees_each_jobs_own_version_of_a_package(fleet, tmp_path):
    client = fleet.start(1)
    (fleet.folder / "library.py").write_text("from rates import RATE")
    (fleet.folder / "rates.py").write_text("RATE = 0")
    (shipped := tmp_path / "shipped" / "rates.py").parent.mkdir()
    for rate in 0, 1, 2, 0:
        shipped.write_text(f"RATE = {rate}")
        with client.job_environment(packages=[shipped] * bool(rate)):
            assert client.submit(lambda: __import__("library").RATE).result(60) == rate


def test_an_installed_library_keeps_no_earlier_version_of_an_uploaded_file(fleet, tmp_path):
    clients = fleet.start(1), fleet.client()
    (fleet.folder / "library.py").write_text("import os, rates\nRATE = rates.RATE")
    (uploaded := tmp_path / "uploaded" / "rates.py").parent.mkdir()
    for rate, client in enumerate(clients):
        uploaded.write_text(f"RATE = {rate}")
        client.upload_file(uploaded)

    def turns(module):
        def look():
            return __import__(module).RATE, os.getpid()

        return zip(*(each.submit(look, pure=False).result(60) for each in clients * 2), strict=True)

    rates, processes = turns("rates")
    assert rates == (0, 1, 0, 1) and len(set(processes)) < 4
    assert next(turns("library")) == rates


RATES = "RATE = {}\ndef rate(): return RATE\ndef put(rate): global RATE; RATE = rate"
LIBRARY = """
import rates
from rates import RATE, put, rate
def look(): return rates.RATE, rate(), RATE
"""


def install_library(fleet):
    (fleet.folder / "library.py").write_text(LIBRARY)
    (fleet.folder / "rates.py").write_text(RATES.format(0))
    return lambda: __import__("library").look()


def upload_rates(fleet, client, rate):
    (path := fleet.folder / "uploaded" / "rates.py").parent.mkdir(exist_ok=True)
    path.write_text(RATES.format(rate))
    client.upload_file(path)


def test_an_upload_reaches_a_library_that_an_earlier_task_imported(fleet):
    look, client = install_library(fleet), fleet.start(1)
    assert client.submit(look).result(60) == (0, 0, 0)
    upload_rates(fleet, client, 1)
    assert client.submit(look).result(60) == (1, 1, 1)


@pytest.mark.parametrize("how", ["preload", "plugin", "run"])
def test_an_upload_reaches_a_library_that_set_up_imported_as_in_dask(fleet, how):
    look = install_library(fleet)
    operator = fleet.start(1, flags=["--preload=library"] * (how == "preload"))
    if how != "preload":
        (operator.run if how == "run" else operator.register_worker_callbacks)(look)
    ann, bob = fleet.client(name="ann"), fleet.client(name="bob")
    for rate in 1, 2:
        upload_rates(fleet, ann, rate)
        assert ann.submit(look, pure=False).result(60) == (rate, rate, 0)
        assert [*ann.run(look).values()] == [(rate, rate, 0)]
        assert bob.submit(look, pure=False).result(60) == (0, 0, 0)
    upload_rates(fleet, ann, "1 / 0")
    with pytest.raises(RuntimeError, match=r"the uploaded rates .* ZeroDivisionError"):
        ann.submit(look, pure=False).result(60)
    assert bob.submit(look, pure=False).result(60) == (0, 0, 0)


def test_an_edit_reaches_a_library_that_set_up_imported_with_the_earlier_upload(fleet):
    look, client = install_library(fleet), fleet.start(1)
    upload_rates(fleet, client, 1)
    client.register_worker_callbacks(look)
    upload_rates(fleet, client, 2)
    assert client.submit(look).result(60) == (2, 2, 1)
    assert [*client.run(look).values()] == [(2, 2, 1)]


def test_a_module_that_an_upload_replaces_has_one_set_of_globals_for_each_user(fleet):
    def change(rate):
        library, rates = __import__("library"), __import__("rates")
        library.put(rate)
        return rates.RATE, rates.rate(), library.rate()

    look = install_library(fleet)
    fleet.start(1, flags=["--preload=library"])
    ann, bob = fleet.client(name="ann"), fleet.client(name="bob")
    upload_rates(fleet, ann, 1)
    assert ann.submit(change, 5).result(60) == (5, 5, 5)
    assert [*ann.run(change, 6).values()] == [(6, 6, 6)]
    assert bob.submit(look).result(60) == (0, 0, 0)
    assert [*bob.run(look).values()] == [(0, 0, 0)]
    assert [*ann.run(look).values()] == [(6, 6, 0)]


def test_a_plugin_is_set_up_with_the_upload_that_replaced_a_librarys_module(fleet):
    def note():
        library = __import__("library")
        library.seen = library.look()
        __import__("rates").put(5)

    look, client = install_library(fleet), fleet.start(1, flags=["--preload=library"])
    assert client.submit(look).result(60) == (0, 0, 0)
    upload_rates(fleet, client, 1)
    client.register_worker_callbacks(note)
    both = client.submit(lambda: (__import__("library").seen, look()))
    assert both.result(60) == ((1, 1, 0), (5, 5, 0))


def test_an_archive_replaces_the_parts_of_a_package_that_set_up_imported(fleet):
    def look():
        shop = __import__("library").shop
        return shop.RATE, shop.rates.RATE, shop.taxes.RATE

    for rate, folder in enumerate([fleet.folder / "shop", fleet.folder / "new" / "shop"]):
        folder.mkdir(parents=True)
        (folder / "__init__.py").write_text("from . import rates\nRATE = rates.RATE")
        for name in "rates.py", "taxes.py":
            (folder / name).write_text(RATES.format(rate))
    (fleet.folder / "library.py").write_text("import shop.taxes")
    ann, bob = fleet.start(1, flags=["--preload=library"]), fleet.client(name="bob")
    ann.upload_file(shutil.make_archive(str(folder.parent), "zip", folder.parent))
    for client, rate in (ann, 1), (bob, 0), (ann, 1):
        assert client.submit(look, pure=False).result(60) == (rate,) * 3
        assert [*client.run(look).values()] == [(rate,) * 3]


def test_a_projects_folder_is_on_the_path_and_keeps_its_programs(cluster, tmp_path):
    package(project := tmp_path / "my-project", 7)
    (project / "loop").symlink_to(project)
    (project / "venv").mkdir()
    (project / "venv" / "pyvenv.cfg").touch()
    (project / "tool").write_text("#!/bin/sh\nls $(dirname $0)")
    (project / "tool").chmod(0o755)

    def use_tool():
        folder = os.path.realpath(f"{get_worker().local_directory}/my-project")
        return subprocess.check_output([f"{folder}/tool"], text=True).split()

    with Client(cluster, set_as_default=False) as client:
        client.upload_file(project)
        client.restart()
        assert client.submit(reader("VERSION")).result() == 7
        assert client.submit(use_tool).result() == ["teamlib", "tool"]


def test_mistakes_are_refused_before_anything_is_sent(client, tmp_path):
    os.truncate((large := package(tmp_path, 1)) / "weights.bin", 256 * MIB + 1)
    numbered = client.session.next_id
    for error, text, arguments in [
        (LimitExceeded, "over 256 MiB", {"packages": [sys.executable, large]}),
        (FileNotFoundError, "absent", {"packages": tmp_path / "absent"}),
        (TypeError, "'N' must have text", {"variables": {"N": 1}}),
        (ValueError, "where workers are started", {"variables": {"LD_PRELOAD": "x"}}),
        (LimitExceeded, "32 KiB", {"variables": {"N": "n" * MIB}}),
    ]:
        with pytest.raises(error, match=text), client.job_environment(**arguments):
            pass
    assert client.session.next_id == numbered


def test_a_package_outlasts_its_client_and_a_restart_and_is_then_deleted(fleet):
    client, weights = fleet.start(workers=0), os.urandom(9 * MIB)
    with client.job_environment({"STAGE": "a"}, package(fleet.folder / "laptop", 1, weights)):
        futures = [client.submit(weigher(), workers=f"w{n}", pure=False) for n in range(3)]
    client.publish_dataset(futures, name="weighed")
    fire_and_forget(futures)
    client.close()
    shutil.rmtree(fleet.folder / "laptop")
    fleet.kill("scheduler")
    fleet.scheduler("--client-grace=5")  # its goodbye may not be on disk
    client = fleet.client()
    first, second, third = client.get_dataset("weighed")
    fleet.worker("w0")
    assert first.result() == (zlib.crc32(weights), "a")

    fleet.worker("w1", machine=1, flags=["--log-level=info"])
    assert second.result() == first.result()
    assert f"fetched 'teamlib' from {host_of(0)}:" in fleet.log("w1")

    for piece in fleet.folder.glob("spill-*/*-files/*.pieces/0"):
        with piece.open("r+b") as file:
            file.write(b"damage")
    fleet.worker("w2", machine=2)
    assert third.result() == first.result()

    assert len(list(fleet.folder.glob("spill-*/*-files/*.pieces"))) == 3
    client.unpublish_dataset("weighed")
    client.close()
    while any(fleet.state.glob("blobs/*")) or any(fleet.folder.glob("spill-*/*-files/*.pieces")):
        time.sleep(0.1)


def test_an_index_has_the_divisions_of_its_own_jobs_data(client):
    import dask.dataframe as dd

    def load(part):
        return __import__("pandas").DataFrame({"id": [int(os.environ["FIRST"]) + part]})

    for first in 1000, 0:
        with client.job_environment({"FIRST": str(first)}), dask.config.set(scheduler=client.get):
            assert (
                dd.from_map(load, range(2), meta={"id": int}).set_index("id").divisions[0] == first
            )


def test_dasks_variables_reach_the_dask_config_of_only_their_jobs_tasks(fleet):
    def settings(*_):
        return dask.config.get("array.chunk-size"), dask.config.get("array.rechunk.threshold")

    client = fleet.start(1, cap="512MiB")
    client.register_worker_callbacks(lambda: settings())  # which imports Dask before any job
    live = client.submit(lambda: (each for each in "ab"))
    usual = client.submit(settings).result()
    with client.job_environment({"DASK_ARRAY__CHUNK_SIZE": "12345"}):
        assert client.submit(settings).result() == (12345, usual[1])
        assert client.submit(settings, live).result() == (12345, usual[1])
    assert client.submit(settings, live, pure=False).result() == usual
