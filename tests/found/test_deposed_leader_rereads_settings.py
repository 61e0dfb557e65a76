"""Settings may come through a pipe, which can be read only once."""

import shlex

from slackwater import Variable
from tests.deploy.processes import eventually
from tests.found.operating import SLACKWATER, Schedulers, joins, run


def test_a_deposed_leader_keeps_its_settings(fleet):
    schedulers = Schedulers(fleet)
    (fleet.folder / "settings.toml").write_text(f'[scheduler]\netcd = "{schedulers.etcd}"\n')
    command = shlex.join([*SLACKWATER, "scheduler", f"--port={fleet.port}", "--state-dir=a"])
    run(fleet, "a", "bash", "-c", f"exec {command} --config <(cat settings.toml)")
    client = fleet.client()
    assert joins(schedulers.start("b"), client)
    fleet.freeze("a")
    Variable("model", client=client).set(1, timeout=60)
    fleet.thaw("a")

    def times_served():
        return fleet.log("a").count("Scheduler at")

    eventually(lambda: times_served() > 1 or client.ask("status")["standbys"]["in_step"])
    assert times_served() == 1
