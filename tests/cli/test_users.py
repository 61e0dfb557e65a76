"""Users' tokens, as an operator and its users meet them."""

from operator import neg

import numpy as np
import pytest

from slackwater import Client, ClusterError, LocalCluster
from slackwater.cli import main
from tests.cluster.rig import eventually


def test_a_token_is_issued_used_and_revoked_without_a_restart(capsys, monkeypatch):
    def user(*arguments, status=0):
        assert main(["user", *arguments, "--address", cluster.scheduler_address]) == status
        return "".join(capsys.readouterr()).strip()

    with LocalCluster(n_workers=1, memory_limit="256MiB") as cluster:
        address, tokens = cluster.scheduler_address, [user("add", name) for name in ("ann", "bob")]
        ann, bob = (Client(address, token=t, name="x", set_as_default=False) for t in tokens)
        with ann, bob:
            place, _, key = cluster.dashboard_link.partition("#key=")
            its_place, _, its_key = ann.dashboard_link.partition("#key=")
            assert (ann.name, its_place) == ("ann", place) and its_key != key
            assert its_key.endswith(b"ann".hex())  # test_revoking tries such a key
            ann.publish_dataset(table=ann.submit(neg, np.ones(100_000)))
            assert bob.get_dataset("table").result().sum() == -100_000
            with pytest.raises(ClusterError, match="is ann's, and you are bob"):
                bob.unpublish_dataset("table")
            with pytest.raises(ClusterError, match="only an operator"):
                bob.retire_workers(["0"])
            with pytest.raises(ClusterError, match="got `float`"):
                bob.ask("replicate", keys=[], n=1.0)

            user("set", "ann", "--weight", "4", "--state-quota", "1 GiB")
            assert user("list").splitlines()[1].split()[:3] == ["ann", "yes", "4"]
            assert "weight" in user("set", "ann", "--weight", "-1", status=1)
            user("set", "ann", "--min-slots", "2", "--max-slots", "5")
            assert user("list").splitlines()[1].split()[-2:] == ["2", "5"]
            assert "can't be above" in user("set", "ann", "--max-slots", "1", status=1)
            assert "must be `all` or" in user("set", "ann", "--max-slots", "0", status=2)
            user("set", "ann", "--max-slots", "all")
            assert user("list").splitlines()[1].split()[-2:] == ["2", "all"]
            assert "no user named 'anne'" in user("revoke", "anne", status=1)
            user("revoke", "bob")
            eventually(lambda: bob.status == "closed")
            with pytest.raises(PermissionError, match="revoked"):
                bob.submit(neg, 1)
            with pytest.raises(PermissionError, match="revoked"):
                Client(address, token=tokens[1])
            monkeypatch.setenv("SLACKWATER_TOKEN", tokens[0])
            assert "only an operator" in user("add", "eve", status=1)
