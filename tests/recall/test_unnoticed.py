"""What a script's earlier run did that its next run must know of."""

import pytest

from tests.libraries.s3 import S3

from .test_restarts import STARTS_OVER, night, shared_fleet  # noqa: F401


def test_files_that_a_program_with_its_own_variables_removes_are_written_again(night, tmp_path):  # noqa: F811
    night(
        """
        import subprocess

        def write():
            append(FOLDER / "out" / "part", "row")

        subprocess.run(["rm", "-rf", FOLDER / "out"], env={"PATH": os.defpath}, check=True)
        (FOLDER / "out").mkdir()
        client.submit(write).result()
        lose()
        """,
        says=STARTS_OVER,
    )
    assert [each.read_text() for each in (tmp_path / "out").iterdir()] == ["row "]


def test_a_once_task_that_was_cancelled_after_it_began_does_not_begin_again(night):  # noqa: F811
    runs = night(
        """
        import time
        from concurrent.futures import CancelledError

        def charge():
            ran("charge")
            (FOLDER / "begun").touch()
            if os.path.exists(FOLDER / "first"):
                signal.pause()

        if RUN == 1:
            (FOLDER / "first").mkdir()
        else:
            (FOLDER / "first").rmdir()
        with contextlib.suppress(slackwater.ClusterError, slackwater.KilledWorker, CancelledError):
            with dask.annotate(once=True):
                future = client.submit(charge)
            if RUN == 1:
                while not (FOLDER / "begun").exists():
                    time.sleep(0.01)
                future.cancel()
                client.submit(abs, -1).result()  # so the scheduler has heard of that
                lose()
            future.result()
        """
    )
    assert runs == ["charge"]


def test_a_task_that_has_changed_the_object_that_it_is_given_does_not_run_again(night):  # noqa: F811
    s3fs = pytest.importorskip("s3fs")
    with S3() as s3:
        s3fs.S3FileSystem(**s3.options).pipe("bucket/books/ledger", b"head ")
        runs = night(
            f"""
            import s3fs

            def add(system, key):
                ran("add")
                system.pipe(key, system.cat_file(key) + b"row ")

            system = s3fs.S3FileSystem(**{s3.options})
            with contextlib.suppress(slackwater.ClusterError):
                client.submit(add, system, "bucket/books/ledger").result()
            lose()
            """
        )
    assert runs == ["add"]
