import pytest
from task.fake_worker import FakeWorker


@pytest.fixture
def worker(tmp_path):
    worker = FakeWorker(tmp_path)
    yield worker
    worker.close()


@pytest.fixture
def runs(tmp_path):
    """Counts how often user code ran: tasks call `runs.note()`."""
    path = str(tmp_path / "runs")

    class Runs:
        def note(self, name="x"):
            with open(path, "a") as file:
                file.write(name)

        def __str__(self):
            with open(path) as file:
                return file.read()

    return Runs()
