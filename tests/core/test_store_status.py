"""What `status` calls stored, a later scheduler has."""

from slackwater.config.limits import MIB
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol.clients import Publish
from slackwater.protocol.store import Deposit, Deposited
from slackwater.protocol.workers import Done
from tests.core.desk import Desk


def test_a_result_counts_as_stored_only_once_that_is_on_disk():
    desk = Desk(store="s3://night")
    desk.worker("a")
    ann = desk.client(1)
    desk.handle(WorkerSpoke("a", [Done(key := ann.submit(), 1, MIB, 7, 0, 0.1)]))
    ann.change(Publish, "draw", [key], b"")
    desk.wait(1)
    (deposit,) = desk.heard("a", Deposit)

    def told():
        desk.wait(2)
        store = ann.ask("status").value["store"]
        return store["results"], store["size"], store["unstored"]

    desk.syncing = False
    desk.handle(WorkerSpoke("a", [Deposited(deposit.number, deposit.object.name)]))
    assert told() == (0, 0, 1)
    desk.syncing = True
    assert told() == (1, MIB, 0)
