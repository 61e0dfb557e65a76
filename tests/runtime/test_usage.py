"""How much of a core a task is seen to use."""

import os
import subprocess
import sys

from slackwater.runtime.usage import Usage

BUSY = "import time\nwhile time.process_time() < 0.3: pass\nprint(flush=True), input()"


def test_its_programs_count_while_they_run_and_afterwards():
    usage, pids, pipe = Usage(), {3: os.getpid()}, subprocess.PIPE
    assert not list(usage.look(pids, 0))
    with subprocess.Popen([sys.executable, "-c", BUSY], stdin=pipe, stdout=pipe) as child:
        child.stdout.readline()
        (running,) = usage.look(pids, 2)
        child.communicate(b"\n")
    (ended,) = usage.look(pids, 4)
    assert running.slot == 3 and running.cores > 0.1 and ended.cores > -0.05
