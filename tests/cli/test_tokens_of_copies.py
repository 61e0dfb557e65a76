"""A backup that is restored beside its original, as for a drill."""

from tests.cluster.fleet import Fleet


def test_a_change_of_a_copys_token_leaves_the_originals_alone(fleet, tmp_path):
    fleet.start(1).close()
    (drill := tmp_path / "drill").mkdir()
    with Fleet(drill) as copy:
        assert fleet.command("backup", str(copy.state)).returncode == 0
        copy.scheduler()
        token = copy.command("token", "change", "--timeout=60").stdout.strip()
        assert copy.command("token", "finish", token=token).returncode == 0
    fleet.restart("scheduler")
    assert fleet.command("status", "--timeout=60").returncode == 0
    assert fleet.command("status", token=token).returncode != 0
