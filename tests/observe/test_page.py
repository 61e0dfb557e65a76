"""The dashboard in a real browser: on a real cluster, and on a made-up one of 2,000 workers."""

import contextlib
import os
import re
import signal
import ssl
import subprocess
import sys
from urllib.parse import urlsplit

import dask
import pytest
from playwright.sync_api import expect

from slackwater import Client, performance_report, wait
from slackwater.observe.access import dashboard_key, dashboard_link
from tests.deploy.processes import eventually, free_port
from tests.observe import work
from tests.observe.pages import job_row, search
from tests.observe.snapshots import AWKWARD, TOKEN, make_status, serving


@contextlib.contextmanager
def frozen(*processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


def test_a_map_that_raises_or_is_cancelled_says_so_under_its_functions_name(ana, visit):
    page = visit(ana.dashboard_link)
    wait(failing := ana.map(work.invert, range(10)))
    expect(job_row(page, ana)).to_contain_text(re.compile("invert.*ZeroDivision.*failed.*9 of 10"))
    ana.cancel(ana.map(work.nap, range(10), seconds=60))
    expect(job_row(page, ana)).to_contain_text("napcancelled")
    del failing


def test_a_failed_graph_stays_listed_and_its_page_has_the_task_and_traceback(ana, visit):
    with pytest.raises(ZeroDivisionError):
        dask.delayed(str)(dask.delayed(work.invert)(0, dask_key_name=AWKWARD)).compute()
    page = visit(ana.dashboard_link)
    row = job_row(page, ana)
    wait(kept := [ana.compute(dask.delayed(work.block)(seed, 1)) for seed in range(30)])
    expect(page.locator("#jobs")).to_contain_text("block")
    row.get_by_role("link").click()
    expect(page.locator(".summary")).to_contain_text("ZeroDivisionError: division by zero")
    expect(page.locator(".summary")).to_contain_text('<img src=x onerror="document.title=1">')
    expect(page.locator("pre")).to_contain_text("return 1 / number")
    assert page.title() == "Slackwater" and kept


def test_what_a_user_holds_is_added_up_and_outlasts_small_jobs(ana, ben, visit):
    wait(many := [ana.compute(dask.delayed(work.block)(seed, 4)) for seed in range(16)])
    wait(few := [ben.compute(dask.delayed(work.block)(seed, 8)) for seed in range(2)])
    for number in range(105):
        ben.compute(dask.delayed(abs)(number)).result()
    rows = visit(ana.dashboard_link).locator("#users tbody tr")
    expect(rows).to_contain_text(["ana64.0 MiB", "ben16.0 MiB"])
    assert many and few


def test_frozen_workers_are_named_until_they_return(watched, ana, visit):
    page = visit(ana.dashboard_link)
    (name, one), (_, other) = watched.workers.items()
    findings = page.locator("#findings")
    with frozen(one):
        wait(ana.map(work.nap, range(8)))
        assert ana.report()["cause"] == "silent"
        expect(findings).to_contain_text(re.compile(rf"1 worker lost .*\({name}\): silent for"))
        expect(page.locator("#workers tbody tr").first).to_contain_text(f"{name}lost silent")
    expect(findings).to_be_empty()
    with frozen(one, other):
        expect(findings).to_contain_text(re.compile("2 workers silent for .* all of them"))
    expect(findings).to_be_empty()


def test_a_result_is_found_by_a_click_or_a_search(ana, visit):
    future = ana.submit(work.block, 1, 9, key=("table-" + "0123456789abcdef" * 2, 17))
    ana.replicate(future)
    page = visit(ana.dashboard_link)
    page.locator("#largest").get_by_role("link", name="('table-012345…', 17)").click()
    found = page.locator("#explanations")
    expect(found).to_contain_text(re.compile("9.0 MiB.*Held by 2.*add"))
    for typed, shown in [("nothing", "knows no key like nothing"), ("cdef, 17", "Held by 2")]:
        expect(search(page, typed)).to_contain_text(shown)


def test_figures_go_on_under_a_selection_and_a_focus(ana, visit, tmp_path):
    first = ana.submit(work.hold, tmp_path, "first")
    page = visit(ana.dashboard_link)
    row, job = job_row(page, ana), ana.report()["job"]["id"]
    row.get_by_role("link").focus()
    row.locator("td.id").select_text()
    others = ana.map(work.hold, [tmp_path], ["second"])  # its row goes first once this one ends
    ana.cancel(first)
    expect(row).to_contain_text("cancelled")
    assert page.evaluate("getSelection().toString()") == job
    expect(row.get_by_role("link")).to_be_focused()
    ana.cancel(others)


def test_a_phone_shows_every_figure_and_a_jobs_page_has_its_timeline(ana, visit):
    futures = ana.map(work.nap, range(12), key="a-long-name-without-an-end" * 4)
    wait(futures)
    page = visit(ana.dashboard_link, width=390)
    clipped = """[...document.querySelectorAll("td, dd, progress")].filter((each) =>
        each.getBoundingClientRect().right > innerWidth ||
        each.scrollWidth > each.clientWidth + 1)"""
    expect(job_row(page, ana)).to_contain_text("12 of 12")
    assert page.evaluate(f"{clipped}.length") == 0
    job_row(page, ana).get_by_role("link").click()
    expect(page.locator(".summary")).to_contain_text("of its time went to")
    expect(page.locator(".timeline path.running")).to_be_visible()
    page.get_by_role("button", name="profile").click()
    expect(page.locator(".flames")).to_contain_text("nap")
    assert page.evaluate(f"{clipped}.length") == 0


def test_a_performance_report_is_one_file_that_needs_nothing_else(ana, ben, visit, tmp_path):
    ana.submit(abs, -1).result()
    path = tmp_path / "report.html"
    with pytest.raises(ZeroDivisionError), performance_report(path):
        ben.submit(work.nap, 1, 0.3).result()
        ana.submit(work.spin, 0.5).result()
        ana.submit(work.invert, 0).result()
    page = visit(path.as_uri())
    expect(page.locator("h2")).to_have_text(["spin finished", "invert failed", "Profile"])
    expect(page.locator(".flames")).to_contain_text("spin: ")
    expect(page.locator(".flames")).not_to_contain_text("nap")
    assert not re.search(r"<script|<link|src=|url\(", path.read_text())


def test_an_open_page_and_job_times_outlast_a_restart_over_https(visit, tmp_path):
    addresses = subprocess.run(["hostname", "-I"], capture_output=True, text=True).stdout.split()
    if not addresses:
        pytest.skip("this machine has only a loopback address, where the page is plain HTTP")
    host, port = addresses[0], free_port()
    with contextlib.ExitStack() as stack:

        def start(*arguments):
            command = [sys.executable, "-m", "slackwater", *map(str, arguments), "--host", host]
            env = os.environ | {"SLACKWATER_TOKEN": TOKEN, "PYTHONPATH": os.pathsep.join(sys.path)}
            process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, env=env))
            stack.callback(process.send_signal, signal.SIGINT)
            return process

        scheduler = start("scheduler", "--port", port)
        start("worker", f"{host}:{port}", "--memory-limit", "256MiB", "--spill-dir", "spill")
        client = stack.enter_context(Client(f"{host}:{port}", token=TOKEN, set_as_default=False))
        wait(ended := client.submit(work.nap, 1, 1.0))
        before = client.report()
        future = client.submit(work.hold, tmp_path, "held")
        eventually(lambda: client.report()["job"]["seconds"] > 2)
        started, link = client.report()["job"]["started"], client.dashboard_link
        assert link.startswith("https://")
        certificate = ssl.get_server_certificate((host, urlsplit(link).port))
        page = visit(link)
        expect(job_row(page, client)).to_contain_text("running")

        scheduler.kill()
        expect(page.locator("#connection")).to_contain_text("not answering")
        start("scheduler", "--port", port)
        (tmp_path / "go").touch()
        assert future.result() == "held"
        expect(job_row(page, client)).to_contain_text("finished")
        assert client.dashboard_link == link
        assert ssl.get_server_certificate((host, urlsplit(link).port)) == certificate
        assert client.report()["job"]["started"] == started
        after = client.report(before["job"]["id"])
        assert after["job"] == before["job"] and after["groups"][0]["tasks"] == 1 and ended


def test_each_of_two_thousand_workers_can_be_reached_by_keyboard(visit):
    with serving(lambda: make_status(2000, AWKWARD)) as port:
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        expect(page.locator("#findings")).to_contain_text("20 workers paused")
        assert 100 < page.locator("#map").bounding_box()["height"] < 400
        page.get_by_label("Order of workers").focus()
        for key in ("Tab", "End", "ArrowLeft"):
            page.keyboard.press(key)
        expect(page.locator("#pointed")).to_contain_text("rack49-38 at rack49:9038")
        page.get_by_label("Find a worker").fill("rack31-22")
        expect(page.locator("#workers tbody")).to_contain_text("paused its disk is full")
        expect(page.locator("#users td").first).to_have_text(AWKWARD)
        assert page.locator("main img").count() == 0
        assert dashboard_key(TOKEN) not in page.url + page.content()


def test_a_wrong_key_shows_what_to_do_and_nothing_of_the_cluster(visit):
    with serving(lambda: make_status(2)) as port:
        page = visit(dashboard_link("127.0.0.1", port, "another"))
        expect(page.locator("#connection")).to_contain_text("key is missing or wrong")
        assert "nightly" not in page.content()
