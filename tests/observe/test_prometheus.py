import json
import shutil
import subprocess
from pathlib import Path
from urllib.parse import quote, urlsplit
from urllib.request import ProxyHandler, build_opener

import pytest

from slackwater import wait
from tests.deploy.processes import eventually, free_port
from tests.observe import work


@pytest.mark.skipif(not shutil.which("prometheus"), reason="Prometheus is not on PATH")
def test_prometheus_scrapes_a_cluster_and_loads_the_example_alerts(ana, tmp_path):
    def get(path):
        try:
            with build_opener(ProxyHandler({})).open(f"http://{address}/api/v1/{path}") as reply:
                return json.load(reply)["data"]
        except OSError:  # it is still starting
            return {"result": []}

    def values(query):
        return [float(each["value"][1]) for each in get(f"query?query={quote(query)}")["result"]]

    wait(kept := ana.submit(work.block, 1, 8))
    link, address = urlsplit(ana.dashboard_link), f"127.0.0.1:{free_port()}"
    scrape = {
        "job_name": "slackwater",
        "authorization": {"credentials": link.fragment.removeprefix("key=")},
        "static_configs": [{"targets": [link.netloc]}],
    }
    config = {
        "global": {"scrape_interval": "200ms", "evaluation_interval": "200ms"},
        "rule_files": [str(Path(__file__).parents[2] / "deploy/alerts.yml")],
        "scrape_configs": [scrape],
    }
    (tmp_path / "config.yml").write_text(json.dumps(config))
    flags = (
        "--config.file=config.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address={address}",
    )
    with subprocess.Popen(["prometheus", *flags], cwd=tmp_path) as prometheus:
        try:
            eventually(lambda: values('slackwater_held_bytes{user="ana"} >= 8 * 2^20'))
            assert values('slackwater_workers{state="running"}') == [2] and kept.done()
            assert {rule["health"] for rule in get("rules")["groups"][0]["rules"]} == {"ok"}
        finally:
            prometheus.kill()
