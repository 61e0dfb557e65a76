"""A child that outlives its parent's lost run keeps the tasks that it has submitted itself."""

import time

from slackwater import Queue, get_client, worker_client
from tests.deploy.processes import eventually


def test_a_child_that_another_client_holds_finishes_after_its_parent_is_lost(fleet):
    client = fleet.start(4)
    begun, again, gate = (fleet.folder / name for name in ["begun", "again", "gate"])

    def grandchild():
        begun.touch()
        while not gate.exists():
            time.sleep(0.02)
        return 5

    def child():
        with worker_client() as inner:
            return inner.submit(grandchild, workers=["w2"]).result()

    def parent():
        if begun.exists():
            return again.touch()
        Queue("children").put(get_client().submit(child, workers=["w1"]))
        while not gate.exists():
            time.sleep(0.02)

    top = client.submit(parent, workers=["w0"], allow_other_workers=True)
    handed_over = Queue("children", client=client).get(timeout=60)
    eventually(begun.exists)
    fleet.kill("w0")
    top.result(60)
    assert again.exists()
    gate.touch()
    assert handed_over.result(15) == 5


def test_the_children_of_a_stopped_child_end_before_the_parent_runs_again(fleet):
    client = fleet.start(4)
    begun, ended = fleet.folder / "begun", fleet.folder / "ended"

    def grandchild():
        try:
            begun.touch()
            while True:
                time.sleep(0.02)
        finally:
            ended.touch()

    def child():
        with worker_client() as inner:
            return inner.submit(grandchild, workers=["w2"]).result()

    def parent():
        if begun.exists():
            return ended.exists()
        inner = get_client()
        return inner.submit(str, inner.submit(child, workers=["w1"])).result()

    top = client.submit(parent, workers=["w0"], allow_other_workers=True)
    eventually(begun.exists)
    fleet.kill("w0")
    assert top.result(60) is True
