"""Two users ask for copies of a third user's dataset, and one of them leaves."""

import os

from tests.cluster.fleet import given_up, holders
from tests.deploy.processes import eventually


def test_copies_are_kept_up_for_the_guest_who_stays(fleet):
    operator = fleet.start(workers=4)
    ann, bob, cy = (
        fleet.client(token=fleet.command("user", "add", name).stdout.strip())
        for name in ("ann", "bob", "cy")
    )
    ann.publish_dataset(table=ann.submit(os.urandom, 800_000))
    table = bob.get_dataset("table")
    value = table.result(60)
    bob.replicate([table], 2)
    theirs = cy.get_dataset("table")
    cy.replicate([theirs], 3)
    cy.close()
    for _ in range(2):
        fleet.kill(lost := min(holders(bob, table)))
        given_up(operator, lost)
        eventually(lambda: len(holders(bob, table)) >= 2, seconds=15)
    assert operator.get_dataset("table").result(60) == value
