"""A task that starts again must not repeat what it had marked `once`."""

import os

import dask
import pytest

from slackwater import get_client, wait
from tests.cluster.rig import Rig


@pytest.mark.xfail(strict=True, reason="journal/bugs/lost-parent-repeats-its-once-child.md")
def test_a_parent_that_dies_does_not_repeat_its_finished_child(tmp_path):
    charges, died = tmp_path / "charges", tmp_path / "died"

    def charge():
        with charges.open("a") as file:
            file.write("x")

    def order():
        with dask.annotate(once=True):
            get_client().submit(charge).result()
        if not died.exists():
            died.touch()
            os._exit(1)

    with Rig(1, slots=2) as rig:
        wait(rig.client.submit(order), 120)
    assert charges.read_text() == "x"
