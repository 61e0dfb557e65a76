"""The commands of docs/guides/backups.md, run as they are printed."""

import os
import re
import subprocess
from pathlib import Path

from tests.deploy.processes import eventually

PAGE = Path(__file__).parents[2] / "docs" / "guides" / "backups.md"


def _run(fleet, block, backup, state):
    script = re.findall(r"```sh\n(.*?)```", PAGE.read_text(), re.DOTALL)[block]
    names = {"STATE": state or fleet.state, "BACKUP": fleet.folder / backup}
    environment = {**os.environ, **names, "PID": str(fleet.processes["scheduler"].pid)}
    subprocess.run(["sh", "-c", script], env=environment, timeout=60)


def back_up(fleet, backup, state=None):
    _run(fleet, 0, backup, state)


def restore(fleet, backup, state=None):
    fleet.kill("scheduler")
    _run(fleet, 1, backup, state)
    fleet.restart("scheduler")


def resume_all(client):
    """What the page has an operator do if no worker has kept running."""

    def have_ended():
        jobs = [each for each in client.ask("status")["jobs"] if each["state"] == "running"]
        for job in jobs:
            if job["obstacle"] and job["obstacle"]["to_resume"]:
                client.ask("resume_job", job=job["id"])
        return not jobs

    assert client.submit(abs, -3, pure=False).result(60) == 3  # so recovery is over
    eventually(have_ended)
