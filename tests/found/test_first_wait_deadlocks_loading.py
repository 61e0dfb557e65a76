"""A library's constructor may wait for a thread of its own, which may sleep."""

import ctypes
import subprocess

import pytest

from slackwater.system.build import CC

SOURCE = """
#include <pthread.h>
#include <unistd.h>
static void *probe(void *unused) { if (SLEEPS) usleep(1000); return unused; }
__attribute__((constructor)) static void set_up(void) {
    pthread_t thread;
    pthread_create(&thread, 0, probe, 0), pthread_join(thread, 0);
}
"""


@pytest.mark.parametrize("sleeps", [0, 1])
def test_a_library_loads_whose_constructor_waits_for_a_thread(fleet, sleeps):
    path = fleet.folder / "probing.so"
    flags = "-shared", "-fPIC", "-pthread", f"-DSLEEPS={sleeps}", "-xc", "-", "-o", path
    subprocess.run([*CC, *flags], input=SOURCE, text=True, check=True)
    client = fleet.start(1)
    client.submit(abs, -1).result(60)
    assert client.submit(lambda: bool(ctypes.CDLL(path))).result(20)
