"""A name that changes while another client is looking it up."""

import pytest

from slackwater import Client
from tests.cluster.rig import eventually


@pytest.mark.parametrize("replaced", [True, False])
def test_a_dataset_that_changes_in_mid_look_up_is_looked_up_again(cluster, client, replaced):
    with Client(cluster, set_as_default=False) as reader:
        client.publish_dataset(racing=client.scatter("old", hash=False))
        want = reader.session.want

        def change_first(outputs):
            reader.session.want = want
            client.unpublish_dataset("racing")
            if replaced:
                client.publish_dataset(racing=client.scatter("new", hash=False))
            eventually(lambda: client.ask("who_has", keys=[outputs[0][1]]) == [[]])
            return want(outputs)

        reader.session.want = change_first
        found = reader.get_dataset("racing", None)
        assert found.result() == "new" if replaced else found is None
    client.unpublish_dataset("racing")
