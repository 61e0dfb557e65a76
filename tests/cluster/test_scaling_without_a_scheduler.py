"""Scaling down can't ask where the actors are."""

import contextlib
import os
import signal
import threading

from slackwater import Client, LocalCluster
from slackwater.client import local_cluster


def test_scaling_down_spares_an_actor_while_the_scheduler_is_paused(monkeypatch):
    doomed = []

    def drain(names, *_):
        doomed.extend(names)
        raise RuntimeError("or it would take a minute")

    with (
        LocalCluster(n_workers=2, threads_per_worker=1, memory_limit="512MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
        monkeypatch.context() as patch,
    ):
        actor = client.submit(list, actor=True, workers=["1"]).result(120)
        patch.setattr(local_cluster, "ASKING_SECONDS", 0.2)
        patch.setattr(cluster._supervisor, "drain", drain)
        scheduler = cluster.scheduler_process.pid
        os.kill(scheduler, signal.SIGSTOP)
        latest = threading.Timer(30, os.kill, [scheduler, signal.SIGCONT])  # in case it waits
        latest.start()
        try:
            with contextlib.suppress(RuntimeError, OSError):
                cluster.scale(1)
        finally:
            latest.cancel()
            os.kill(scheduler, signal.SIGCONT)
        del actor
    assert "1" not in doomed
