import contextlib
import http.client
import json
import re
import socket
import ssl
import time
from pathlib import Path

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from slackwater.config.limits import GIB
from slackwater.observe import acceptor, metrics, server
from slackwater.observe.access import dashboard_key, dashboard_link, scheme_for
from slackwater.observe.findings import problems, remarks
from slackwater.observe.history import History
from slackwater.protocol.views import Totals
from tests.observe.snapshots import AWKWARD, TOKEN, make_status, serving

KEY = dashboard_key(TOKEN)


def get(port, path, key=KEY, secure=False):
    if secure:
        trusting = ssl.create_default_context()
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=trusting)
    else:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    with contextlib.closing(connection):
        connection.request("GET", path, headers={"Authorization": f"Bearer {key}"} if key else {})
        response = connection.getresponse()
        return response.status, response.read().decode()


@pytest.fixture(scope="module")
def port():
    with serving(lambda: make_status(3, AWKWARD)) as port:
        yield port


@pytest.mark.parametrize("path", ["/api/status", "/api/overview", "/metrics"])
def test_data_needs_the_key(port, path):
    assert [get(port, path, key)[0] for key in (None, "wrong", "é", TOKEN)] == [401] * 4
    assert get(port, path)[0] == 200


@pytest.mark.parametrize("path", ["/api/job", "/api/profile", "/api/explain"])
def test_a_job_and_a_result_need_it_too(port, path):
    assert get(port, path, None)[0] == 401


def test_health_and_assets_are_open_and_say_nothing(port):
    assert get(port, "/health", None) == (200, "ok\n")
    for path in server.ASSETS:
        status, text = get(port, path, None)
        assert status == 200
        assert "rack0" not in text
        assert not re.search(r"https?://(?!www\.w3\.org/2000/svg)", text)


def test_the_link_holds_no_token_and_is_https_off_loopback():
    assert dashboard_link("127.0.0.1", 80, TOKEN) == f"http://127.0.0.1:80/#key={KEY}"
    assert TOKEN not in KEY
    schemes = [scheme_for(host) for host in ("::1", "localhost", "192.0.2.1", "0.0.0.0")]
    assert schemes == ["http", "http", "https", "https"]


def test_off_loopback_only_https_is_answered(monkeypatch):
    monkeypatch.setattr(acceptor, "scheme_for", lambda host: "https")
    with serving(lambda: make_status(1)) as port:
        with pytest.raises((OSError, http.client.HTTPException)):
            get(port, "/health")
        assert len(json.loads(get(port, "/api/status", secure=True)[1])["workers"]) == 1


def test_any_number_of_viewers_cost_one_status_a_second():
    asked = []
    with serving(lambda: asked.append(1) or make_status(3)) as port:
        started = time.monotonic()
        for path in ["/api/status", "/api/overview", "/metrics"] * 30:
            assert get(port, path)[0] == 200
        assert 1 <= len(asked) <= 1 + time.monotonic() - started


def test_idle_connections_are_bounded_and_shut_no_one_out(monkeypatch):
    monkeypatch.setattr(acceptor, "MOST_CONNECTIONS", 8)
    with serving(lambda: make_status(1)) as port, contextlib.ExitStack() as stack:
        idlers = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port), 30))
            for _ in range(40)
        ]
        assert get(port, "/health")[0] == 200
        assert [idler.recv(1) for idler in idlers[:32]] == [b""] * 32


def test_a_malformed_request_is_refused_and_logs_nothing(port, caplog):
    with socket.create_connection(("127.0.0.1", port), 30) as peer:
        peer.sendall(f"GET /metrics HTTP/1.1\r\nAuthorization: Bearer {KEY}\x01\r\n\r\n".encode())
        assert b" 400 " in peer.recv(1000)
    assert get(port, "/api/overview?since=yesterday")[0] == 400
    assert not caplog.records


def test_metrics_parse_and_keep_users_text(port):
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(get(port, "/metrics")[1])
        for sample in family.samples
    }
    assert samples["slackwater_copied_bytes_total",] == 5 * GIB
    assert samples["slackwater_workers", "running"] == 2
    assert samples["slackwater_held_bytes", AWKWARD] == 9 * GIB
    assert samples["slackwater_worker_paused", AWKWARD] == 1
    assert set(metrics.COUNTERS) == set(Totals.__struct_fields__)


def test_example_alerts_use_only_real_metrics(port):
    alerts = (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()
    metrics = get(port, "/metrics")[1]
    served = set(re.findall(r"^slackwater_\w+", metrics, re.MULTILINE))
    assert "# TYPE slackwater_worker_absent " in metrics  # which has a sample only when one is
    served.add("slackwater_worker_absent")
    used = set(re.findall(r"slackwater_\w+", alerts))
    assert used and used <= served


def test_history_stays_bounded_and_ordered():
    history, status = History(), make_status(0)
    for second in range(20 * 3600):
        history.record(msgspec.structs.replace(status, time=float(second)))
    times = [sample.time for sample in history.since(0)]
    assert times == sorted(set(times))
    assert len(times) < 5000
    assert times[-1] - times[0] >= 12 * 3600
    assert [sample.time for sample in history.since(times[-3])] == times[-2:]


def test_history_starts_with_the_scheduler():
    history, status = History(), make_status(200)
    history.record(status)
    first, second = history.since(0)
    assert (first.time, first.spilled) == (status.started, 0)
    assert second.spilled == status.totals.bytes_spilled


def test_findings_name_the_cause_and_are_empty_when_all_is_well():
    assert problems(make_status(1)) == remarks(make_status(1)) == []
    assert problems(make_status(0)) == ["No worker is connected."]
    said = "\n".join(remarks(make_status(200)))
    assert "2 workers paused (rack2-18, rack4-35): its disk is full" in said
    assert "nightly keeps the most: 9.0 GiB" in said
