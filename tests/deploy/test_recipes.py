"""What keeps a passing fault from stopping a service for good."""

from pathlib import Path

import yaml

from slackwater.cli import FAILED, main, servers
from slackwater.cli.parser import build_parser

RECIPES = Path(__file__).parents[2] / "deploy"


def of_kind(kind, manifest="kubernetes.yaml"):
    objects = yaml.safe_load_all((RECIPES / manifest).read_text())
    return [each for each in objects if each["kind"] == kind]


def test_systemd_starts_the_scheduler_again_after_any_exit():
    lines = (RECIPES / "systemd" / "slackwater-scheduler.service").read_text().splitlines()
    assert {"Restart=always", "StartLimitIntervalSec=0"} <= set(lines)
    assert not any(line.startswith("RestartPreventExitStatus") for line in lines)


def test_on_kubernetes_the_scheduler_is_watched_and_each_folder_outlasts_its_pod():
    scheduler, workers, scripts = of_kind("StatefulSet")
    for each in (scheduler["spec"], workers["spec"], scripts["spec"]):
        (container,) = each["template"]["spec"]["containers"]
        claims = [claim["metadata"]["name"] for claim in each["volumeClaimTemplates"]]
        assert [mount["name"] for mount in container["volumeMounts"]] == claims
        assert container["resources"]["requests"]
    assert "livenessProbe" in scheduler["spec"]["template"]["spec"]["containers"][0]


def test_on_kubernetes_each_pool_has_a_budget_and_only_one_runs_scripts():
    pools = [each["spec"] for each in of_kind("StatefulSet")[1:]]
    budgets = [each["spec"]["selector"] for each in of_kind("PodDisruptionBudget")]
    assert budgets == [each["selector"] for each in pools]
    commands = [each["template"]["spec"]["containers"][0]["command"] for each in pools]
    assert ["--resources=scripts=0" in each for each in commands] == [True, False]


def test_on_kubernetes_each_command_is_valid_and_answers_its_probes():
    for each in [*of_kind("StatefulSet"), *of_kind("StatefulSet", "kubernetes-standby.yaml")]:
        (container,) = each["spec"]["template"]["spec"]["containers"]
        options = build_parser().parse_args(container["command"][1:])
        probes = [container[f"{kind}Probe"]["httpGet"] for kind in ("liveness", "readiness")]
        assert probes == [{"path": at, "port": options.health_port} for at in ("/health", "/ready")]
        secret = container["env"][0]["valueFrom"]["secretKeyRef"]["name"]
        assert (secret == "slackwater") == (options.command == "scheduler")


def test_a_server_that_ends_with_a_broken_pipe_has_failed(monkeypatch):
    def break_pipe(_):
        raise BrokenPipeError

    monkeypatch.setattr(servers, "scheduler", break_pipe)
    assert main(["scheduler"]) == FAILED
