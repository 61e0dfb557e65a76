"""What keeps a passing fault from stopping a service for good."""

from pathlib import Path

import yaml

from slackwater.cli import FAILED, main, servers

RECIPES = Path(__file__).parents[2] / "deploy"


def test_systemd_starts_the_scheduler_again_after_any_exit():
    lines = (RECIPES / "systemd" / "slackwater-scheduler.service").read_text().splitlines()
    assert {"Restart=always", "StartLimitIntervalSec=0"} <= set(lines)
    assert not any(line.startswith("RestartPreventExitStatus") for line in lines)


def test_on_kubernetes_the_scheduler_is_watched_and_each_folder_outlasts_its_pod():
    _, scheduler, workers = yaml.safe_load_all((RECIPES / "kubernetes.yaml").read_text())
    for each in (scheduler["spec"], workers["spec"]):
        (container,) = each["template"]["spec"]["containers"]
        claims = [claim["metadata"]["name"] for claim in each["volumeClaimTemplates"]]
        assert [mount["name"] for mount in container["volumeMounts"]] == claims
        assert container["resources"]["requests"]
    assert "livenessProbe" in scheduler["spec"]["template"]["spec"]["containers"][0]


def test_a_server_that_ends_with_a_broken_pipe_has_failed(monkeypatch):
    def break_pipe(_):
        raise BrokenPipeError

    monkeypatch.setattr(servers, "scheduler", break_pipe)
    assert main(["scheduler"]) == FAILED
