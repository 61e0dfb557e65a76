"""A job that has been sent only in part can still commit, once its client is back."""

from slackwater.protocol import clients, workers

from .desk import Desk
from .test_keeping import say

OUT = ["/lake/out"]


def test_a_rerun_waits_for_the_unsent_rest_of_an_absent_clients_job():
    (desk := Desk()).worker("a")
    ann, bob = desk.client(1), desk.client(2)
    spec = ann.spec(options=clients.Options(writes=True))
    ann.seq += 1
    ann.say(clients.Submit(ann.seq, 0, "job", 2, ["g"], [spec], [spec.key], targets=OUT))
    announced = bob.ask("writers_ended", targets=OUT).value
    say(desk, "a", workers.Done(spec.key, 1, 100, 7, 0, 0.1))
    desk.wait(1)
    assert bob.ask("writers_ended", targets=OUT, announced=announced).value == announced != []
