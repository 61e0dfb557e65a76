"""The commands of docs/guides/backups.md, run as they are printed."""

import re
import subprocess
import sys
from pathlib import Path

PAGE = Path(__file__).parents[2] / "docs" / "guides" / "backups.md"


def _run(fleet, block, backup, state):
    script = re.findall(r"```sh\n(.*?)```", PAGE.read_text(), re.DOTALL)[block]
    names = {"STATE": state or fleet.state, "BACKUP": fleet.folder / backup}
    environment = {**fleet.environment, **names, "SLACKWATER_ADDRESS": fleet.address}
    script = f'slackwater() {{ "{sys.executable}" -m slackwater "$@"; }}\n{script}'
    subprocess.run(["sh", "-c", script], env=environment, timeout=60, check=True)


def back_up(fleet, backup):
    _run(fleet, 0, backup, None)


def restore(fleet, backup, state=None):
    fleet.kill("scheduler")
    _run(fleet, 1, backup, state)
    fleet.restart("scheduler")


def resumed(client):
    client.ask("resume_job", job=None)
    return client
