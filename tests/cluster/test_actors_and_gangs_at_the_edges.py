"""Actors, gangs, and tasks that can't reach their bucket, in unusual turns of events."""

import contextlib
import os
import re
import socket
import socketserver
import sys
import threading
import time

import cloudpickle
import pytest

from slackwater import Client, ClusterError, DataLost, LocalCluster, Lock, get_client, wait
from tests.deploy.processes import eventually, free_port

cloudpickle.register_pickle_by_value(sys.modules[__name__])


def until(condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.02)
    return condition()


def is_refused(action):
    try:
        action()
    except ClusterError:
        return True
    return False


def charge_and_read(port, bucket_port):
    import botocore.config
    import botocore.session

    with socket.create_connection(("127.0.0.1", port)) as link:
        link.sendall(b"INCRBY balance 100\r\n")
        link.recv(99)
    botocore.session.get_session().create_client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{bucket_port}",
        region_name="us-east-1",
        aws_access_key_id="dummy",
        aws_secret_access_key="dummy",
        config=botocore.config.Config(retries={"total_max_attempts": 1}),
    ).get_object(Bucket="bucket", Key="receipt")


def test_a_task_that_has_sent_a_command_is_not_repeated_for_want_of_its_bucket(fleet):
    commands = []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            commands.append(self.rfile.readline())
            self.wfile.write(b":1\r\n")

    fleet.environment["AWS_EC2_METADATA_DISABLED"] = "true"
    client = fleet.start(workers=2, cap="512MiB")
    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        wait(client.submit(charge_and_read, server.server_address[1], free_port()), 120)
        server.shutdown()
    assert len(commands) == 1


def meet(folder, rank):
    (folder / str(rank)).touch()
    return until(lambda: len(os.listdir(folder)) == 3, 10)


def test_ranks_with_parts_of_gpus_start_together_or_not_at_all(fleet, tmp_path):
    client = fleet.start(workers=1, slots=3, cap="512MiB", flags=["--resources=GPU=2"])
    (folder := tmp_path / "ranks").mkdir()
    ranks = client.map_together(meet, [folder] * 3, range(3), resources={"GPU": 0.6})
    with contextlib.suppress(ClusterError):
        assert all([each.result(120) for each in ranks])


def test_max_slots_counts_each_slot_of_a_gang(fleet):
    fleet.start(workers=2, slots=2, cap="384MiB")
    token = re.search(r"user-\S+", fleet.command("user", "add", "ann").stdout)[0]
    fleet.command("user", "set", "ann", "--max-slots=2").check_returncode()
    ranks = fleet.client(token=token).map_together(abs, [0, 1], resources={"slots": 2})
    assert is_refused(lambda: ranks[0].result(120))


class Desk:
    def __init__(self, folder=None):
        if folder:
            (folder / "began").touch()
            until((folder / "go").exists)

    def take(self, _):
        pass

    def start_thread(self, folder, asks):
        def work():
            until((folder / "go").exists)
            try:
                with Lock("desk"):
                    self.outcome = get_client().submit(abs, -1).result(120)
            except ValueError as error:
                self.outcome = str(error)
            (folder / "done").touch()

        if asks:
            get_client()
        threading.Thread(target=work, daemon=True).start()


def test_a_dropped_call_is_heard_though_an_earlier_ones_argument_crashed(fleet):
    client = fleet.start(workers=1, cap="512MiB")
    desk = client.submit(Desk, actor=True).result(120)
    wait([crashed := client.submit(os._exit, 1), failed := client.submit(divmod, 1, 0)], 120)
    with pytest.raises(DataLost):
        desk.take(crashed).result(120)
    wait(dropped := desk.take(failed), 120)
    del dropped
    assert is_refused(client.close)


@pytest.mark.parametrize("has_asked", [True, False])
def test_an_actors_thread_has_its_client_between_calls(client, tmp_path, has_asked):
    desk = client.submit(Desk, actor=True).result(120)
    desk.start_thread(tmp_path, has_asked).result(120)
    (tmp_path / "go").touch()
    eventually((tmp_path / "done").exists)
    assert desk.outcome == 1


def test_scaling_down_spares_an_actor_that_is_being_made(tmp_path):
    def staying():
        return [each["name"] for each in client.ask("workers") if each["state"] != "retiring"]

    with (
        LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="512MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        making = client.submit(Desk, tmp_path, actor=True, workers=["1"])
        eventually((tmp_path / "began").exists)
        (scaling := threading.Thread(target=cluster.scale, args=(1,))).start()
        eventually(lambda: len(staying()) == 1)
        kept = staying()
        making.release()  # so that either worker may go
        (tmp_path / "go").touch()
        scaling.join()
    assert kept == ["1"]
