"""A time of day with a zone means the last time that it was so, whatever the local date is."""

import json
import os
import subprocess
import sys
import time
from datetime import datetime, timedelta, timezone

import pytest

from slackwater import Client, LocalCluster

# These are 26 hours apart, so their dates differ whenever the test runs.
LOCAL, OTHER = "WEST+12", timezone(timedelta(hours=14))


@pytest.mark.parametrize("form", ["%Y-%m-%d %H:%M%z", "%H:%M%z"])
def test_a_job_is_found_by_the_minute_in_which_it_ran(form):
    with LocalCluster(n_workers=1, memory_limit="300MB") as cluster, Client(cluster) as client:
        ran = datetime.fromtimestamp(client.submit(time.time).result(), OTHER)
        found = subprocess.run(
            [sys.executable, "-m", "slackwater", "history", "--json", f"--date={ran:{form}}"],
            env=os.environ
            | {
                "TZ": LOCAL,
                "SLACKWATER_ADDRESS": cluster.scheduler_address,
                "SLACKWATER_TOKEN": client.link.token,
            },
            stdout=subprocess.PIPE,
            check=True,
        )
    assert json.loads(found.stdout)["jobs"]
