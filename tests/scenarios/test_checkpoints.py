"""Deep jobs on machines that keep being lost."""

from functools import partial

import pytest
from core.graph_rig import Rig, holders, state
from scenarios.stage import Stage

from benchmarks.churn import Churn, kept_shuffle, shuffles, stencil
from simulator import chaos
from simulator.workloads import persist
from slackwater.config.limits import MIB
from slackwater.core.replicas import policies, tuning
from slackwater.protocol import workers


@pytest.mark.parametrize(
    "churn",
    [
        Churn(partial(stencil, width=10, steps=150), 4.0, 5),
        Churn(partial(stencil, width=10, steps=150, beside=64 * MIB), 4.0, 5),
        Churn(partial(shuffles, parts=20, rounds=8), 7.0, 5),
    ],
    ids=["stencil", "beside large data", "shuffles"],
)
def test_a_loss_sends_a_deep_job_back_only_to_its_last_checkpoint(churn):
    assert churn.run(limit=60.0).redone < 0.35


def test_a_loss_after_an_exchange_has_ended_makes_few_of_its_spilled_blocks_again():
    job = partial(kept_shuffle, parts=80, size=64 * MIB)
    assert 0 < Churn(job, 18.0, 4, times=1).run().redone < 0.2


def test_a_past_checkpoints_copies_leave_room_for_a_job_that_would_fit_without_them():
    stage = Stage(0)
    for name in "abcd":
        stage.add_worker(name, "", 256 * MIB, spill_limit=512 * MIB)

    def program(client):
        costly = [client.task("costly", size=8 * MIB, seconds=10.0) for _ in range(80)]
        yield from persist(client, costly)
        yield from client.sleep(3.0)
        assert sum(len(stage.holders(each)) > 1 for each in costly) > 40
        yield from persist(client, [client.task("part", size=8 * MIB) for _ in range(256)])
        assert not any(client.ended.values())

    stage.play(program)


def checkpointed_input():
    """The end of a long chain is in a checkpoint, and has since been used and released."""
    rig = Rig("a", "b")
    rig.waits = False
    rig.engine.manager.policies.append(policies.Safeguard())
    link = rig.made(on="a", allow_other_workers=True)
    for _ in range(20):
        link, earlier = rig.made(link), link
        rig.release(earlier)
    user = rig.submit(link)
    rig.submit(on="b")  # which keeps the job going
    rig.pass_time(2)
    rig.say(rig.cluster.workers["b"], workers.Fetched(link.key, 1, link.checksum, link.size))
    rig.release(link)
    rig.pass_time(1)
    return rig, link, user


def test_a_checkpoint_gives_its_reason_outlasts_its_use_and_is_not_made_again_for_itself():
    rig, link, user = checkpointed_input()
    rig.finish(user, data=b"small", size=5)
    assert holders(link) == {"a", "b"}
    assert any(each[2] == link.name and "checkpoint" in each[4] for each in rig.cluster.decisions)
    rig.join("c")
    rig.kill("a"), rig.kill("b")
    assert state(link) == "released"


def test_a_retry_reads_afresh_what_only_a_checkpoint_kept():
    rig, link, user = checkpointed_input()
    rig.raise_in(user)
    assert link.ready
    rig.engine.retries.retry([user])
    rig.settle()
    assert state(link) == "waiting"


def test_a_checkpoint_gives_way_on_a_worker_that_is_out_of_room():
    rig, link, user = checkpointed_input()
    rig.finish(user)
    rig.say(rig.cluster.workers["a"], workers.Health("full", out_of_room=True))
    rig.pass_time(0.5)
    assert not holders(link)


@pytest.mark.parametrize("seed", range(4))
def test_promises_hold_under_random_faults_with_constant_checkpoints(seed, monkeypatch):
    monkeypatch.setattr(policies, "LEAST_RISK", 1e9)
    monkeypatch.setattr(tuning, "LEAST_REST", 0.01)
    chaos.run(chaos.build(seed))
