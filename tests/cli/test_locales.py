"""Commands in another time zone or locale."""

import json
import os
import subprocess
import sys
import time
from datetime import datetime, timedelta, timezone

import dask
import pytest

from slackwater import Client, LocalCluster

# These are 26 hours apart, so their dates differ whenever the test runs.
LOCAL, OTHER = "WEST+12", timezone(timedelta(hours=14))


@pytest.mark.parametrize("form", ["%Y-%m-%d %H:%M%z", "%H:%M%z"])
def test_a_job_is_found_by_the_minute_in_which_it_ran(form):
    """A time of day with a zone means the last time that it was so, whatever the local date is."""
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


def test_commands_print_what_the_terminal_cannot_spell(fleet):
    """A terminal's encoding may lack a letter of another user's text."""
    client = fleet.start(workers=1)
    result = client.compute(dask.delayed(abs)(-1), job_name="Łukasz's billing")
    assert result.result(60) == 1
    fleet.environment["PYTHONIOENCODING"] = "latin-1"
    for command in ("status", "history"):
        assert "billing" in fleet.command(command, "--timeout=60").stdout
