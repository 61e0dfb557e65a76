"""The native judge of plain copies decides as the whole one does."""

import pytest

from simulator import chaos
from simulator.scheduler import Scheduler
from slackwater.core.scheduler.recovering.claims import Claims
from slackwater.runtime.mail import encode


def judge_each(self, workers, copies, needs_known):
    for worker, held in zip(workers, copies, strict=True):
        self._judge(worker, held, needs_known)


@pytest.mark.parametrize("seed", [1_000_188, 1_000_233, 1_000_287, 2, 3, 5])
def test_every_message_is_the_same_without_it(monkeypatch, seed):
    def post(self, socket, mail, post=Scheduler._post):
        said[-1].append(encode(mail))
        post(self, socket, mail)

    said = []
    monkeypatch.setattr(Scheduler, "_post", post)
    for judge in (vars(Claims)["_judge_all"], judge_each):
        monkeypatch.setattr(Claims, "_judge_all", judge)
        said.append([])
        chaos.run(chaos.build(seed))
    assert said[0] == said[1] != []
