"""The tasks of unseen-6.tar.xz. Each adds its name to `rows`, in the worker's current folder."""

import os
import subprocess

LARGE = 1 << 20

_open_files = []


def stays_open():
    _open_files.append(file := open("rows", "a"))  # noqa: SIM115
    print("stays_open", file=file, flush=True)
    return bytes(LARGE)


def without_variables():
    subprocess.check_call(["env", "-i", "/bin/sh", "-c", "echo without_variables >> rows"])
    return bytes(LARGE)


def file_action():
    action = os.POSIX_SPAWN_OPEN, 1, "rows", os.O_WRONLY | os.O_APPEND, 0
    os.waitpid(os.posix_spawn("/bin/echo", ["echo", "file_action"], {}, file_actions=[action]), 0)
    return bytes(LARGE)


def take(_lock):
    return bytes(LARGE)


APPENDERS = stays_open, without_variables, file_action
