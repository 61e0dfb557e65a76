"""A worker that saw the cluster's token end tells a scheduler whose restored folder has it."""

from copy import deepcopy

from slackwater.core.scheduler.base import events
from slackwater.protocol.base import Rejected
from slackwater.protocol.tokens import Tokens
from tests.cluster.backing_up import back_up, restore
from tests.core.test_access import NEW, OLD, operator, started
from tests.deploy.processes import eventually

LATEST = "l" * 32


def test_an_ended_token_stays_ended_and_the_workers_come_back(fleet):
    fleet.start(workers=1).close()
    back_up(fleet, "backup")
    new = fleet.command("token", "change").stdout.strip()
    eventually(lambda: not fleet.command("token", "finish", token=new).returncode)
    restore(fleet, "backup")
    eventually(lambda: not fleet.command("user", "list", token=new).returncode)
    assert fleet.client(token=new).submit(abs, -1).result(60) == 1
    fleet.restart("scheduler")
    assert fleet.client(token=new).submit(abs, -2).result(60) == 2
    assert "different token" in fleet.command("user", "list").stderr


def test_only_a_whole_seal_of_a_later_change_counts():
    desk, _ = started()
    desk.wait(1)
    backup, seals = deepcopy(desk.journal), []
    for number, (former, later) in enumerate([(OLD, NEW), (NEW, LATEST)]):
        operator(desk, 2 * number + 1, former).ask("change_token", token=later)
        operator(desk, 2 * number + 2, later).ask("finish_change", force=True)
        seals.append(desk.machine.durable.keys.seal())
    assert LATEST.encode() not in seals[1]
    desk.journal = backup
    (keys := (desk := desk.restored()).machine.durable.keys).give(OLD)
    early = operator(desk, 9, OLD)
    damaged = seals[0][:-1] + bytes([seals[0][-1] ^ 1])
    for seal, token in zip(
        [b"", damaged, *seals, seals[0]], [OLD, OLD, NEW, LATEST, LATEST], strict=True
    ):
        desk.machine.handle(events.TokenEnded(seal), desk.now)
        assert keys.tokens == [token]
    desk.wait(1)
    assert early.heard(Rejected) and not early.heard(Tokens)
