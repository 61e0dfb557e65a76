"""The ports that a library opens while it trains."""

import psutil
import pytest
import xgboost
from xgboost import dask as dxgb

from tests.libraries.test_boosting import spread


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="XGBoost's ranks bind every address")
def test_ranks_of_a_loopback_cluster_listen_only_on_loopback(default):
    class NoteHosts(xgboost.callback.TrainingCallback):
        def after_training(self, model):
            sockets = psutil.Process().net_connections()
            model.set_attr(hosts=" ".join(s.laddr.ip for s in sockets if s.status == "LISTEN"))
            return model

    matrix = dxgb.DaskDMatrix(default, *spread(default))
    trained = dxgb.train(default, {}, matrix, 1, callbacks=[NoteHosts()])
    assert set(trained["booster"].attr("hosts").split()) <= {"127.0.0.1", "::1"}
