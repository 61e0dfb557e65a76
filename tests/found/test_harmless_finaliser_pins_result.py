"""A result whose finaliser destroys nothing is an ordinary one, whatever else that does."""

import os
import socket
import tempfile

import pytest

WAYS = ["nothing", "makedirs", "scratch", "metric"]


def model_class(way, folder):
    class Model:
        def __init__(self, number):
            self.number, self.seen = number, []

        def __del__(self):
            if way == "makedirs":  # as before it writes a log
                os.makedirs(folder, exist_ok=True)
            elif way == "scratch":
                tempfile.TemporaryFile(dir=folder).close()
            elif way == "metric":
                with socket.socket(type=socket.SOCK_DGRAM) as sender:
                    sender.bind(("127.0.0.1", 0))
                    sender.sendto(b"models:-1|g", sender.getsockname())

    return Model


@pytest.mark.parametrize("way", WAYS)
def test_a_task_changes_only_its_own_view(fleet, way):
    client = fleet.start(1)
    model = client.submit(model_class(way, fleet.folder), 1)

    def note(model, item):
        model.seen.append(item)
        return list(model.seen)

    assert [client.submit(note, model, at).result(60) for at in range(3)] == [[0], [1], [2]]


@pytest.mark.parametrize("way", WAYS[:2])
def test_a_task_takes_two_from_different_workers(fleet, way):
    client, model = fleet.start(2), model_class(way, fleet.folder)
    models = [client.submit(model, at + 1, workers=[f"w{at}"]) for at in range(2)]
    assert client.submit(lambda a, b: a.number + b.number, *models).result(60) == 3
