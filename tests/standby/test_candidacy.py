"""A scheduler's roll call, when etcd and the workers answer in an awkward order."""

import asyncio
import threading

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.roll_call import Standing
from slackwater.net.links import listen
from slackwater.protocol.standby import Hearsay, Peer
from slackwater.runtime.scheduler.failover.candidacy import Candidacy
from tests.cluster.fleet import TOKEN


class SlowEtcd:
    def __init__(self):
        self.may_answer = threading.Event()

    def record_of(self, cluster_name):
        return None, []

    def answers(self):
        return []

    def answer(self, own):
        assert self.may_answer.wait(60)


def test_a_standby_that_a_worker_names_while_etcd_is_slow_is_waited_for(monkeypatch):
    monkeypatch.setattr("slackwater.runtime.scheduler.failover.candidacy.ASKING_SECONDS", 60)

    async def name_both(channel, _):
        channel.send(Hearsay(["a:1", "c:1"], ["b:1"]))

    async def roll_calls():
        worker, etcd = await listen("127.0.0.1", 0, TOKEN, name_both, max_connections=4), SlowEtcd()

        def workers():
            asyncio.current_task().add_done_callback(lambda _: etcd.may_answer.set())
            return [f"127.0.0.1:{worker.port}"]

        settings, standing = (
            SchedulerSettings(cluster_name="new"),
            Standing("old", [Peer("a:1", "a")]),
        )
        candidacy = Candidacy(settings, Peer("b:1", "b"), standing, TOKEN, workers)
        try:
            return [await candidacy.obstacle(etcd, Ancestry(), True) for _ in range(2)]
        finally:
            worker.close()

    first, second = asyncio.run(roll_calls())
    assert first, "it would lead"
    assert "c:1" in second
