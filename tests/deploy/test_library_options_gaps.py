"""Where a LocalCluster's tasks still differ from their script, and from Dask's."""

import subprocess
import sys

import pytest

NOISY_IMPORT = """
import noisy
warnings.simplefilter("error", UserWarning)
look = noisy.look
"""
PICKLED_FILTERS = """
import pickle, numpy
warnings.simplefilter("error", numpy.exceptions.ComplexWarning)
def look():
    return bool(pickle.dumps(warnings.filters))  # as scikit-learn's Parallel has it done
"""
LIBRARYS_FILTER = """
import numpy, warnings
from slackwater import Client
def refuse_bad_fits():
    warnings.simplefilter("error", numpy.exceptions.RankWarning)
refuse_bad_fits()
with Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB") as client:
    def fit():
        return client.submit(numpy.polyfit, [1, 1, 1], [1, 2, 3], 2, pure=False).exception()
    assert fit() is None
    client.register_worker_callbacks(refuse_bad_fits)
    assert type(fit()) is numpy.exceptions.RankWarning
"""
INFINITY = """
import numpy
numpy.set_printoptions(threshold=numpy.inf)
def look():
    return len(str(numpy.arange(2000)))
"""
ENDED_BLOCK = """
import pandas
around = pandas.option_context("display.precision", 1)
def look():
    return pandas.get_option("display.precision")
"""
ANOTHER_THREAD = """
import asyncio, numpy, threading
from slackwater.client import asynchronous
run = asynchronous._Call.run
asynchronous._Call.run = lambda thread: run(thread) or threading.Event().wait()  # it is slow to end
def look():
    return numpy.get_printoptions()["precision"]
async def main():
    with numpy.printoptions(precision=2):
        client = await Client(n_workers=1, memory_limit="1GiB", asynchronous=True)
    async with client:
        assert (seen := await client.submit(look)) == look(), seen
asyncio.run(main())
"""
SCRIPT = """
import contextlib, warnings
from slackwater import Client
around = contextlib.nullcontext()
{}
with around:
    client = Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB")
with client:
    assert (seen := client.submit(look).result()) == look(), seen
"""


def check(top, folder):
    command = [sys.executable, "-c", SCRIPT.format(top)]
    run = subprocess.run(command, cwd=folder, capture_output=True, check=False, timeout=120)
    assert run.returncode == 0, run.stderr.decode()


@pytest.mark.parametrize("top", [NOISY_IMPORT, PICKLED_FILTERS], ids=["import", "pickle"])
def test_a_scripts_filter_fails_no_sound_task(top, tmp_path):
    (tmp_path / "noisy.py").write_text("import warnings\nwarnings.warn('x')\ndef look(): return 1")
    check(top, tmp_path)


@pytest.mark.parametrize(
    "top", [ANOTHER_THREAD, INFINITY, ENDED_BLOCK], ids=["thread", "infinity", "block"]
)
def test_a_task_answers_as_its_script_does(top, tmp_path):
    check(top, tmp_path)


def test_a_filter_reaches_tasks_from_a_plugin_and_not_from_the_script():
    subprocess.run([sys.executable, "-c", LIBRARYS_FILTER], check=True, timeout=120)
