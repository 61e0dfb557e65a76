"""Runs a program as on a laptop: `python laptop.py SYSTEM PROGRAM ARGUMENT...`.

It takes away Linux's own modules and calls, /proc, and every native library of Slackwater's.
"""

import asyncio
import concurrent.futures.process  # noqa: F401
import mmap
import os
import runpy
import select
import signal
import socket
import sys

LACKING = {
    os: "getxattr setxattr posix_fallocate posix_fadvise fdatasync O_TMPFILE O_DIRECT O_PATH "
    "sched_getaffinity sched_setaffinity memfd_create pidfd_open",
    mmap: "MADV_DONTDUMP MADV_REMOVE MADV_HUGEPAGE MAP_POPULATE",
    socket: "TCP_CORK TCP_INFO SO_PRIORITY SOCK_NONBLOCK MSG_NOSIGNAL",
    signal: "SIGRTMIN",
}
LACKING_ON_WINDOWS = {
    os: "uname fork register_at_fork getuid geteuid readv writev pread pwrite preadv pwritev "
    "killpg statvfs O_NOFOLLOW O_DIRECTORY O_CLOEXEC O_NONBLOCK",
    mmap: "MAP_SHARED MAP_PRIVATE MAP_ANON PROT_READ PROT_WRITE",
    select: "poll",
    signal: "SIGKILL SIGSTOP SIGUSR1 SIGHUP SIGCHLD SIGPIPE",
}


def refuse(event, arguments):
    if event == "open" and str(arguments[0]).startswith("/proc"):
        raise FileNotFoundError(2, "No such file or directory", str(arguments[0]))
    if event == "ctypes.dlopen" and "slackwater" in str(
        arguments[0] or sys._getframe(2).f_globals["__name__"]
    ):
        raise KeyboardInterrupt(f"it loaded {arguments[0] or 'the C library'}")


def without_proc(path, readlink=os.readlink, **options):
    refuse("open", [path])
    return readlink(path, **options)


def imitate(system):
    # These were built for Linux, and so are imported while it is whole.
    import dask.array
    import dask.bag
    import dask.dataframe  # noqa: F401

    asyncio.new_event_loop().close()
    sys.addaudithook(refuse)
    os.readlink = without_proc
    for lacking in [LACKING, LACKING_ON_WINDOWS][: 1 + (system == "Windows")]:
        for module, names in lacking.items():
            for name in names.split():
                vars(module).pop(name, None)
    absent = ["uvloop", "distributed"]  # which a fresh installation lacks
    absent += ["fcntl", "resource", "pwd", "grp", "termios"] * (system == "Windows")
    sys.modules.update(dict.fromkeys(absent))


if __name__ == "__main__":
    imitate(sys.argv[1])
    sys.argv[:2] = []
    runpy.run_path(sys.argv[0], run_name="__main__")
