from msgspec.structs import replace

from simulator import chaos
from simulator.graphs import RandomUser
from slackwater.core.worker.lending import Lending


def test_clusters_whose_tasks_wait_for_storage_keep_their_promises(monkeypatch):
    habits, back, loans = RandomUser._habits, Lending.back, []
    monkeypatch.setattr(RandomUser, "_habits", lambda it: replace(habits(it), reads=True))
    monkeypatch.setattr(Lending, "back", lambda it, p: loans.append(p.has_lent) or back(it, p))
    for seed in range(5):
        chaos.run(chaos.build(seed))
    assert any(loans)
