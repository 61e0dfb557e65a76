"""A connection carries a kit once, however many batches have it."""

import os

from slackwater.client.session.outgoing import UNNUMBERED
from slackwater.client.session.state import Session
from slackwater.protocol.clients import Submit
from slackwater.protocol.kits import SAME_KIT

from .test_old_answers import desk, idle  # noqa: F401


def test_a_kit_is_sent_again_only_after_another_or_on_a_new_connection():
    session = Session(lambda: None)
    for kit in (b"one", b"one", b"", b"one", b"two", b"one"):
        session.send(Submit(UNNUMBERED, 1, "", 0, [], [], [], kit=kit))
    for _ in range(2):
        assert session.resume(0)
        kits = [each.kit for each in session.next_frame() if isinstance(each, Submit)]
        assert kits == [b"one", SAME_KIT, b"", SAME_KIT, b"two", b"one"]


def test_each_batch_has_its_own_kit_across_a_restart_of_the_scheduler(desk):  # noqa: F811
    def submit(stage):
        with desk.client.job_environment(variables={"STAGE": stage} if stage else {}):
            return desk.client.submit(os.getenv, "STAGE", "", pure=False)

    stages = ["a", "a", "", "a", "b", "b", "a"]
    for _ in range(2):
        futures = [submit(each) for each in stages]
        desk.fleet.restart("scheduler")
        assert desk.client.gather(futures) == stages


def test_a_process_does_not_look_at_an_editions_files_for_each_submission(desk):  # noqa: F811
    source = (
        "import os\nlooks, stat = [], os.stat\n"
        "os.stat = lambda path, **more: looks.append(path) or stat(path, **more)\n"
        "def count(_): return looks.count(__file__)"
    )
    (desk.modules / "old_rates.py").write_text(source)
    counts = [
        desk.client.submit(lambda at: __import__("old_rates").count(at), at).result()
        for at in range(6)
    ]
    assert counts[-1] == counts[2] > 0
