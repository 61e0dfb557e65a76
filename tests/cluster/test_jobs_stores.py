"""The variables with which a job chooses its object store reach its own tasks, and no others."""

import os

import pytest

from slackwater import WorkerPlugin

KEYS = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
SERVERS = ["http://127.0.0.1:1", "http://127.0.0.1:2"]  # which are never called


def finder():
    def server():
        import s3fs

        return s3fs.S3FileSystem().s3.meta.endpoint_url

    return server


def tied_client(fleet):
    class Audit(WorkerPlugin):
        def teardown(self, worker):
            pass

    client = fleet.start(1, cap="768MiB")
    client.register_plugin(Audit())
    return client


def test_each_job_has_its_own_store_beside_a_tied_plugin(fleet):
    client, found = tied_client(fleet), []
    client.submit(exec, "import s3fs", {}).result()
    for server in SERVERS:
        with client.job_environment(KEYS | {"AWS_ENDPOINT_URL": server}):
            found.append(client.submit(finder(), pure=False).result())
    assert found == SERVERS


@pytest.mark.parametrize("module", ["fsspec", "numba"])
def test_a_job_that_imported_a_library_leaves_a_tied_worker_to_the_next(fleet, module):
    client = tied_client(fleet)
    with client.job_environment({"STAGE": "a"}):
        client.submit(exec, f"import {module}", {}).result()
    with client.job_environment({"STAGE": "b"}):
        assert client.submit(os.getenv, "STAGE").result() == "b"


def test_a_variable_that_a_library_has_used_is_named_with_the_plugin(fleet):
    client = tied_client(fleet)
    with client.job_environment({"NUMBA_OPT": "1"}):
        client.submit(exec, "import numba", {}).result()
    with pytest.raises(RuntimeError, match=r"numba.* NUMBA_OPT .*scope of Audit"):
        client.submit(int).result()


def test_a_job_names_its_store_with_fsspecs_own_variable(fleet):
    client = fleet.start(1, cap="768MiB")
    client.run(exec, "import fsspec", {})  # as a worker does once a task has needed it
    with client.job_environment(KEYS | {"FSSPEC_S3_ENDPOINT_URL": SERVERS[0]}):
        assert client.submit(finder()).result() == SERVERS[0]
