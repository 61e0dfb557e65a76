"""Two real environments on one cluster. .ci/run makes the second, and names it in OTHER_PYTHON."""

import os
import subprocess
import sys

import pytest

from slackwater import Client, LocalCluster

OTHER = os.environ.get("OTHER_PYTHON", "")
pytestmark = pytest.mark.skipif(not OTHER, reason="OTHER_PYTHON names no second environment")

REFUSED = """
import slackwater
slackwater.Client().submit(abs, 1).result()
"""

TEAM = """
import os, sys
import dask, dask.array as da, dask.dataframe as dd, numpy as np, pandas as pd
import slackwater

def versions(*_):
    return sys.version_info[:2], pd.__version__, dask.__version__, os.environ.get("TEAM")

def nested():
    with slackwater.worker_client() as inner:
        return set(inner.gather(inner.map(versions, range(20))))

class Mark(slackwater.WorkerPlugin):
    name = "mark"

    def setup(self, worker):
        os.environ["TEAM"] = team

team, rival = sys.argv[1:]
client = slackwater.Client()
client.wait_for_workers(2)
client.register_plugin(Mark())
slackwater.Event(team).set()
slackwater.Event(rival).wait()
own = (*versions()[:3], team)
assert list(client.run(versions).values()) == [own, own]
assert set(client.gather(client.map(versions, range(200)))) == {own}
assert client.submit(nested).result() == {own}
frame = pd.DataFrame({"k": np.arange(20_000) % 5_000, "v": np.arange(20_000)})
parts = dd.from_pandas(frame, npartitions=8)
joined = parts.merge(parts.rename(columns={"v": "w"}), on="k").persist()
assert joined.w.sum().compute() == 4 * frame.v.sum()
assert da.ones((400, 400), chunks=(20, 400)).rechunk((400, 20)).sum().compute() == 160_000
try:
    assert client.run_on_scheduler(lambda: "a") == team
except slackwater.EnvironmentMismatch:
    assert team == "b"
client.publish_dataset(joined, name=team)
slackwater.Event(team + " published").set()
slackwater.Event(rival + " published").wait()
try:
    client.get_dataset(rival)
except slackwater.EnvironmentMismatch as error:
    print(error)
"""


def test_two_teams_share_a_cluster(tmp_path):
    with LocalCluster(n_workers=2, memory_limit="1GiB") as cluster, Client(cluster) as client:
        reach = {"SLACKWATER_ADDRESS": cluster.scheduler_address, "SLACKWATER_TOKEN": cluster.token}
        started = []

        def start(*command):
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            started.append(subprocess.Popen(command, env=os.environ | reach, cwd=tmp_path, **pipes))
            return started[-1]

        try:
            refusal = start(OTHER, "-c", REFUSED).communicate()[0].splitlines()[-1]
            assert "EnvironmentMismatch" in refusal and "has Python 3." in refusal
            start(OTHER, *["-m", "slackwater", "nodes", "--nodes", "2", "--memory-limit", "1GiB"])
            teams = [
                start(sys.executable, "-c", TEAM, "a", "b"),
                start(OTHER, "-c", TEAM, "b", "a"),
            ]
            for each in teams:
                said = each.communicate(timeout=200)[0]
                assert each.returncode == 0 and said.startswith("this was made with"), said
            assert [each["workers"] for each in client.ask("status")["environments"]] == [2, 2]
        finally:
            for each in started:
                with each:
                    each.kill()
