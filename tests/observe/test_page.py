import html
import re

import pytest

from slackwater.observe.access import dashboard_key, dashboard_link
from tests.observe.browser import CHROMIUM, browse
from tests.observe.snapshots import AWKWARD, TOKEN, make_status, serving

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="Chromium is not on PATH")


def test_two_thousand_workers_are_drawn_and_users_text_stays_text():
    with serving(lambda: make_status(2000, AWKWARD)) as port:
        link = dashboard_link("127.0.0.1", port, TOKEN)
        result = browse(link, "--dump-dom", "--window-size=1400,900")
    page = result.stdout
    assert "CONSOLE" not in result.stderr
    assert "<dd>2,000</dd>" in page
    assert "<title>Slackwater</title>" in page
    assert page.count(f">{html.escape(AWKWARD, quote=False)}</td>") == 7
    assert "<img" not in re.sub(r'title="[^"]*"', "", page)
    assert "20 workers paused" in page
    assert 100 < int(re.search(r'id="map"[^>]*height: (\d+)px', page)[1]) < 400
    assert dashboard_key(TOKEN) not in page


def test_a_wrong_key_shows_what_to_do_and_nothing_of_the_cluster():
    with serving(lambda: make_status(2)) as port:
        page = browse(dashboard_link("127.0.0.1", port, "another"), "--dump-dom").stdout
    assert "key is missing or wrong" in page
    assert "nightly" not in page
