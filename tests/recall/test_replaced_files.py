"""Files that a task replaces whole."""

import importlib
import os
import shutil
import sys

from .test_old_answers import bug, desk, idle  # noqa: F401
from .test_restarts import STARTS_OVER, night, shared_fleet  # noqa: F401


def test_a_task_imports_the_module_that_the_task_before_it_copied_in(desk):  # noqa: F811
    def use(_):
        sys.modules.pop("old_rates", None)
        importlib.invalidate_caches()
        return importlib.import_module("old_rates").RATE

    for rate in (1, 22):
        (source := desk.data / f"{rate}.py").write_text(f"RATE = {rate}")
        os.utime(source, (10**9 + rate, 10**9 + rate))
        with desk.busy(f"pipe-{rate}"):
            copied = desk.client.submit(shutil.copy2, source, desk.modules / "old_rates.py")
            desk.await_arrival(used := desk.client.submit(use, copied))
        assert used.exception() is None and used.result() == rate


@bug("reading-a-replaced-file-back-fails-a-restart")
def test_a_task_that_replaces_a_file_and_reads_it_back_adds_nothing(night, tmp_path):  # noqa: F811
    (tmp_path / "out").write_text("last night")
    night(
        """
        def write(_):
            (FOLDER / "out").write_text("rows")
            return (FOLDER / "out").read_text()

        client.submit(write, RUN).result()
        lose()
        """,
        says=STARTS_OVER,
    )
