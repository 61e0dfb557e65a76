"""A restart rebuilds whole batches, with forgotten tasks whose saved files have gone."""

import pytest

from slackwater.core.state.facts import Fact
from slackwater.protocol import clients
from slackwater.protocol.recall import NAMED, Finding
from tests.core.desk import Desk
from tests.recall.test_records import findings, finish, look, name


@pytest.mark.parametrize("is_saved", [False, True], ids=["in a row", "in a file"])
def test_the_cache_finds_no_result_that_had_been_forgotten(is_saved):
    (desk := Desk()).worker("w", slots=2)
    ann = desk.client(1)
    specs = [ann.spec(options=clients.Options(cache=100)) for _ in range(2)]
    _, dropped = keys = [each.key for each in specs]
    batch = clients.Submit(1, 1, "job", 0, ["group"], specs, keys)
    batch.names, ann.seq = NAMED.pack(name("kept"), 0) + NAMED.pack(name("dropped"), 0), 1
    ann.say(batch)
    for key in keys:
        finish(desk, key, None if is_saved else b"value")
        if is_saved:
            desk.machine.durable.holds.commit(desk.cluster.result(key), Fact.SAVED, 9_000)
    ann.change(clients.Release, [dropped])
    desk.wait(2)
    assert dropped not in desk.cluster.tasks

    desk = desk.restarted()
    request = (ann := desk.client(1)).pose("recall", step=look([name("dropped")]))
    desk.worker("w", slots=2)
    desk.wait(15)
    assert findings(ann.answer(request)) == [(0, Finding.NOT_KEPT)]
