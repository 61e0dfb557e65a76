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
