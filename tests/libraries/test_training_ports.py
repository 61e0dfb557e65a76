"""The ports that a library opens while it trains."""

import socket

import lightgbm
import psutil
import pytest
import xgboost
from xgboost import dask as dxgb

from slackwater.bridge.listeners import listening_at
from tests.deploy.processes import eventually, free_port
from tests.libraries.test_boosting import X, Y, spread


def test_ranks_of_a_loopback_cluster_listen_only_on_loopback(default):
    class NoteHosts(xgboost.callback.TrainingCallback):
        def after_training(self, model):
            sockets = psutil.Process().net_connections()
            model.set_attr(hosts=" ".join(s.laddr.ip for s in sockets if s.status == "LISTEN"))
            return model

    matrix = dxgb.DaskDMatrix(default, *spread(default))
    trained = dxgb.train(default, {}, matrix, 1, callbacks=[NoteHosts()])
    assert set(trained["booster"].attr("hosts").split()) == {"127.0.0.1"}


def test_a_lightgbm_rank_waits_for_its_peers_only_on_loopback(default):
    own, absent = free_port(), free_port()
    options = {"tree_learner": "data", "num_machines": 2, "local_listen_port": own, "verbose": -1}
    options["machines"] = f"127.0.0.1:{absent},127.0.0.1:{own}"

    def hosts():
        listening = (each.laddr for each in psutil.net_connections() if each.status == "LISTEN")
        return {each.ip for each in listening if each.port == own}

    rank = default.submit(
        listening_at, "127.0.0.1", lambda: lightgbm.train(options, lightgbm.Dataset(X, Y))
    )
    eventually(hosts)
    assert hosts() == {"127.0.0.1"}
    rank.cancel()


def test_lightgbms_ranks_keep_their_name(default):
    lightgbm.DaskLGBMRegressor(n_estimators=1, verbose=-1).fit(*spread(default))
    assert default.ask("history", name="_train_part")["jobs"]


@pytest.mark.xfail(strict=True, reason="journal/bugs/training-ports-take-no-token.md")
def test_a_rank_says_nothing_to_a_peer_without_the_token(default):
    own = free_port()
    options = {"tree_learner": "data", "num_machines": 2, "local_listen_port": own, "verbose": -1}
    options["machines"] = f"127.0.0.1:{free_port()},127.0.0.1:{own}"
    rank = default.submit(
        listening_at, "127.0.0.1", lambda: lightgbm.train(options, lightgbm.Dataset(X, Y))
    )
    with socket.socket() as peer:
        try:
            eventually(lambda: not peer.connect_ex(("127.0.0.1", own)))
            peer.settimeout(30)
            peer.sendall(bytes(4))  # the number of the other rank
            assert not peer.recv(1)
        finally:
            rank.cancel()
