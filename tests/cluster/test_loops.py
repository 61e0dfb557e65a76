"""An iterative loop on a running cluster keeps its latest result, not every past argument."""

import time

import numpy as np

from slackwater import Client, LocalCluster, wait

ROUNDS = 40


def test_a_loop_lets_its_arguments_go_and_outlives_every_process(tmp_path):
    options = {"memory_limit": "256MiB", "state_dir": tmp_path, "silence_logs": 50}
    with LocalCluster(n_workers=1, **options) as cluster, Client(cluster) as client:
        total = client.submit(np.zeros, 2**17)
        for number in range(ROUNDS):
            total = client.submit(np.add, total, np.full(2**17, float(number)))
            wait(total)
        deadline = time.monotonic() + 60
        while len(list((tmp_path / "blobs").iterdir())) > ROUNDS // 4:
            assert time.monotonic() < deadline
            time.sleep(0.05)
        for process in (cluster.scheduler_process, *cluster.workers.values()):
            process.kill()
        assert (total.result(120) == sum(range(ROUNDS))).all()
