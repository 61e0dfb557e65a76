"""A user's own token makes her no operator, and is in the way of nothing."""

import pytest

from slackwater import Client, ClusterError, LocalCluster
from slackwater.net.tokens import TOKEN_VARIABLE, user_token


def test_a_user_starts_a_cluster_of_her_own(monkeypatch):
    monkeypatch.setenv(TOKEN_VARIABLE, user_token("another cluster's token", 7))
    with Client(n_workers=1, memory_limit="256MiB", set_as_default=False) as client:
        assert client.submit(sum, [1, 2, 3]).result(60) == 6


def test_a_client_that_a_task_opens_is_its_users(monkeypatch):
    def tidy(address):
        with Client(address) as client:
            client.unpublish_dataset("bobs")

    monkeypatch.delenv(TOKEN_VARIABLE, raising=False)
    with LocalCluster(n_workers=1, memory_limit="256MiB") as cluster:
        bob = Client(cluster, name="bob", set_as_default=False)
        bob.publish_dataset(bobs=bob.scatter(42))
        bob.ask("set_user", name="ann", ticket=7)
        ann = Client(cluster, token=user_token(cluster.token, 7), set_as_default=False)
        with pytest.raises(ClusterError, match="is bob's, and you are ann"):
            ann.submit(tidy, cluster.scheduler_address).result(60)
