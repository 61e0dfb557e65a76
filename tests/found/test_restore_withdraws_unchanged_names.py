"""What has not changed since a backup is there after the restore, however much else has."""

import pytest

from slackwater import Variable
from tests.found.backing_up import back_up, restore


@pytest.mark.parametrize(("later_names", "replaced"), [(20, True), (300, False), (300, True)])
def test_a_dataset_a_module_and_a_token_that_did_not_change(fleet, later_names, replaced):
    (module := fleet.folder / "own" / "rates.py").parent.mkdir()
    module.write_text("RATE = 3")
    with fleet.start(workers=1) as client:
        token = fleet.command("user", "add", "ann").stdout.strip()
        client.upload_file(module)
        client.publish_dataset(prices=(prices := client.scatter("monday")))
        client.publish_dataset(replaced=prices, removed=prices)
        Variable("unchanged", client=client).set(1)
        back_up(fleet, "backup")
        client.publish_dataset(replaced=5, override=True)
        client.unpublish_dataset("removed")
        for number in range(later_names):
            client.publish_dataset(prices, name=f"run-{number}")
            if replaced:
                client.publish_dataset(prices, name=f"run-{number}", override=True)
    restore(fleet, "backup")
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    assert client.submit(lambda: __import__("rates").RATE).result(60) == 3
    assert client.get_dataset("prices").result(60) == "monday"
    assert fleet.client(token=token).submit(abs, -1).result(60) == 1
    assert Variable("unchanged", client=client).get(timeout=60) == 1
    for name in ("replaced", "removed"):
        with pytest.raises(Exception, match="older copy of its state folder"):
            client.get_dataset(name)
