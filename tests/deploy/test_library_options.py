"""A script's library options reach the tasks of its LocalCluster, as on Dask."""

import subprocess
import sys

SCRIPT = """
import decimal, numpy, pandas
from slackwater import Client

pandas.set_option("display.precision", 1)
numpy.set_printoptions(precision=2)
decimal.DefaultContext.rounding = decimal.ROUND_HALF_UP

def look():
    return (
        pandas.get_option("display.precision"),
        str(numpy.array([1 / 3])),
        decimal.Context().rounding,
    )

with Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB") as client:
    assert (seen := client.submit(look).result()) == look(), seen
"""


def test_a_scripts_options_reach_its_tasks():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=120)


BLOCKS = """
import numpy, pandas, xarray
from slackwater import Client

def look():
    return (
        pandas.get_option("display.precision"),
        numpy.get_printoptions()["precision"],
        xarray.get_options()["arithmetic_join"],
    )

pandas.set_option("display.precision", 3)
with (
    pandas.option_context("display.precision", 1),
    numpy.printoptions(precision=numpy.int64(2)),
    xarray.set_options(arithmetic_join="outer"),
):
    client = Client(n_workers=1, threads_per_worker=1, memory_limit="1GiB")
    client.run(look)
    within = client.submit(look)
with client:
    assert (seen := client.submit(look).result()) == look() == (3, 8, "inner"), seen
    assert (seen := within.result()) == (1, 2, "outer"), seen
    client.run(lambda: pandas.set_option("display.precision", 9))
    assert (seen := client.submit(look, pure=False).result()) == (9, 8, "inner"), seen
"""


def test_an_option_that_a_block_set_ends_with_the_block():
    subprocess.run([sys.executable, "-c", BLOCKS], check=True, timeout=120)
