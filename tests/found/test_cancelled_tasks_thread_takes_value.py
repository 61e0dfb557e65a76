"""A task is cancelled while another of its threads waits for a queue."""

import threading

from slackwater import Queue
from tests.deploy.processes import eventually


def test_the_value_stays_in_the_queue(fleet):
    client = fleet.start(workers=1)
    queue = Queue("jobs", client)
    began, stopped = fleet.folder / "began", fleet.folder / "stopped"

    def wait_for_getter():
        queue.qsize()  # which connects
        getter = threading.Thread(target=queue.get)
        getter.start()
        try:
            began.touch()
            threading.Event().wait()
        finally:
            stopped.touch()
            getter.join()

    task = client.submit(wait_for_getter)
    eventually(began.exists)
    task.cancel()
    eventually(stopped.exists)
    queue.put("job")
    client.submit(int).result(60)  # by when the task's only slot is free
    assert queue.get(timeout=30) == "job"
