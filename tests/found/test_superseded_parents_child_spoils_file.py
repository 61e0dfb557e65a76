"""What a job has written must stay as it is, though an earlier run of its task has children."""

import contextlib
import time

from tests.deploy.processes import eventually

WHOLE = "first half, second half"


def test_a_child_of_a_superseded_run_does_not_touch_a_finished_file(fleet):
    client = fleet.start(2, slots=2)
    folder = fleet.folder
    path, loading, loaded = folder / "output", folder / "loading", folder / "loaded"

    def export():
        if is_first := not loading.exists():
            loading.touch()
            while not loaded.exists():  # its input is slow to come
                time.sleep(0.02)
        with path.open("w") as file:
            file.write("first half, ")
            file.flush()
            time.sleep(20 * is_first)
            file.write("second half")

    def parent():
        from slackwater import get_client

        get_client().submit(export, workers=["w1"]).result()

    job = client.submit(parent, workers=["w0"], allow_other_workers=True)
    eventually(loading.exists)
    fleet.freeze("w0")
    with contextlib.suppress(TimeoutError):
        job.result(20)  # a scheduler may as well wait for that child
        assert path.read_text() == WHOLE
    loaded.touch()
    time.sleep(2)  # for a child that is still running to open the file
    fleet.thaw("w0")
    job.result(60)
    assert path.read_text() == WHOLE
