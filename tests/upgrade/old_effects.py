"""The tasks of effects-6.tar.xz. They write under `out`, in the worker's current folder."""

import subprocess
from pathlib import Path

from slackwater import Variable, worker_client

LARGE = 1 << 20


def export(name, size):
    Path("out", name).write_text(name)
    with open("out/rows", "a") as rows:
        rows.write(f"{name}\n")
    return bytes(size)


def parent(size):
    with worker_client() as client:
        client.gather(client.map(export, ["first-child", "second-child"], size=1))
    return bytes(size)


def program(size):
    return subprocess.check_output(["head", f"-c{size}", "/dev/zero"])


def announce():
    with worker_client() as client:
        Variable("day").set("monday")
        client.publish_dataset(from_a_task="tuesday")


def follow(data):
    return len(export("follower", 1) + data)
