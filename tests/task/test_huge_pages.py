"""A process with room for them has huge pages in all of its heap."""

import os
import platform
import subprocess
import sys
from pathlib import Path

import pytest

from slackwater.task.environment import LEAST_FOR_HUGE_PAGES, task_environment

MODE = Path("/sys/kernel/mm/transparent_hugepage/enabled")
SHOW_MAPS = "x = [bytearray(100_000) for _ in range(100)]; print(open('/proc/self/smaps').read())"


@pytest.mark.skipif(not MODE.exists() or "[madvise]" not in MODE.read_text(), reason="no advice")
@pytest.mark.skipif(platform.libc_ver()[1] < "2.35", reason="this glibc gives none")
def test_malloc_asks_for_them_wherever_the_stack_lies():
    environment = task_environment(os.environ, LEAST_FOR_HUGE_PAGES)
    for _ in range(16):
        command = [sys.executable, "-S", "-c", SHOW_MAPS]
        maps = subprocess.check_output(command, env=environment, text=True)
        flags = maps.rpartition("[heap]")[2].partition("VmFlags:")[2].partition("\n")[0]
        assert "hg" in flags.split()
