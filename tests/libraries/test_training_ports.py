"""The ports that a library opens while it trains."""

import contextlib
import socket

import lightgbm
import psutil
import pytest
import xgboost
from xgboost import dask as dxgb

from slackwater.bridge.boosting import _BalancingClient, _check_trusted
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


def test_an_xgboost_rank_can_end_at_an_address_other_than_loopbacks(default):
    def rank():
        tracker = xgboost.RabitTracker(1, "127.0.0.1")
        tracker.start()
        with xgboost.collective.CommunicatorContext(**tracker.worker_args()):
            sockets = psutil.Process().net_connections()
        tracker.wait_for()
        return {each.laddr.ip for each in sockets if each.status == "LISTEN"} - {"127.0.0.1"}

    assert default.submit(listening_at, "127.0.0.2", rank).result(60) == {"127.0.0.2"}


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


def answer_to(greeting, port):
    with socket.socket() as peer, contextlib.suppress(ConnectionResetError):
        eventually(lambda: not peer.connect_ex(("127.0.0.1", port)))
        peer.settimeout(60)
        peer.sendall(greeting)
        return peer.recv(1)


def test_a_lightgbm_rank_turns_strangers_away_and_trains_with_its_peer(default):
    def train(**network):
        options = {"tree_learner": "data", "num_machines": 2, "verbose": -1, **network}
        with socket.create_server(("127.0.0.1", 0)) as other:  # whose connections get no ticket
            socket.create_connection(other.getsockname()).close()
            with other.accept()[0] as link:
                assert not link.recv(1)
        model = lightgbm.train(options, lightgbm.Dataset(X, Y), 2)
        return model.free_network().num_trees()

    def start(at):
        machines = ",".join(f"127.0.0.1:{port}" for port in ports)
        return training.submit(
            train, machines=machines, local_listen_port=ports[at], workers=[workers[at]]
        )

    training, workers = _BalancingClient(default, [], None), list(default.nthreads())
    ports = free_port(), free_port()
    ranks = [start(1)]
    try:
        assert not answer_to(bytes(64), ports[1])  # which begins with the other rank's number
        assert not answer_to(bytes(4), ports[1])  # and then silence
        ranks.append(start(0))
        assert [each.result(60) for each in ranks] == [2, 2]
    finally:
        default.cancel(ranks)


@pytest.mark.parametrize("trusted", ["", "10.0.0.0/8", "10.0.0.0/8, 0.0.0.0/0"])
def test_xgboost_leaves_loopback_only_for_a_network_that_an_operator_trusts(fleet, trusted):
    client = fleet.start(0, f"--trusted-networks={trusted}")
    refusal = pytest.raises(PermissionError, match=r"at 0\.0\.0\.0 .* --trusted-networks")
    with contextlib.nullcontext() if "/0" in trusted else refusal:
        client.run_on_scheduler(_check_trusted, "0.0.0.0")
    if not trusted:
        everywhere = xgboost.collective.Config(tracker_host_ip="0.0.0.0")
        with refusal:
            client.sync(dxgb._get_rabit_args, client, 1, coll_cfg=everywhere)
