"""Set-up that starts a library's threads, which no fork has."""

import ctypes
import subprocess
import sys

import cloudpickle
import pytest

cloudpickle.register_pickle_by_value(sys.modules[__name__])

POOL = """#include <thread>
#include <unistd.h>
static pid_t owner;
extern "C" void start() { owner = getpid(); std::thread([] { for (;;) pause(); }).detach(); }
extern "C" int has_thread() { return owner == getpid(); }"""


def test_each_process_repeats_a_call_that_starts_threads_through_libstdcxx(fleet):
    """As DuckDB does."""
    library = str(fleet.folder / "libpool.so")
    command = ["c++", "-shared", "-fPIC", "-pthread", "-x", "c++", "-", "-o", library]
    subprocess.run(command, input=POOL, text=True, check=True)
    client = fleet.start(workers=1)
    with pytest.warns(Warning, match="libpool.so"):
        client.run(lambda: ctypes.CDLL(library).start())
    assert client.submit(lambda: ctypes.CDLL(library).has_thread()).result(60) == 1
