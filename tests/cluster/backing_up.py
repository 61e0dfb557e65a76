"""The commands of docs/guides/backups.md, run as they are printed."""

import os
import re
import subprocess
from pathlib import Path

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
