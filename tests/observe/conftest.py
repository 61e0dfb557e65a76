import shutil

import pytest

from slackwater import Client, LocalCluster
from tests.deploy.processes import eventually

QUIET = (
    "--disable-gpu --disable-quic --no-first-run --disable-sync --no-proxy-server "
    "--disable-background-networking --disable-component-update"
)


@pytest.fixture(scope="package")
def watched():
    """Two workers of two slots, which no other package's jobs have used."""
    with LocalCluster(n_workers=2, threads_per_worker=2, memory_limit="512MiB") as cluster:
        yield cluster


@pytest.fixture
def ana(watched):
    with Client(watched, name="ana") as client:
        client.wait_for_workers(2)
        # An earlier test's straggler may have had its worker judged slow.
        eventually(lambda: not any(w["slow"] or w["slow_task"] for w in client.ask("workers")))
        yield client


@pytest.fixture
def ben(watched):
    with Client(watched, name="ben", set_as_default=False) as client:
        yield client


@pytest.fixture(scope="module")
def browser():
    """For one module only, since Playwright keeps an event loop running in this thread."""
    from playwright.sync_api import expect, sync_playwright

    if not (chromium := shutil.which("chromium") or shutil.which("chromium-browser")):
        pytest.skip("Chromium is not on PATH")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium, args=QUIET.split())


@pytest.fixture
def visit(browser):
    """Opens a link, and fails the test if the page's scripts raise or its policy is broken."""
    context, faults = browser.new_context(ignore_https_errors=True), []

    def visit(link, width=1400):
        page = context.new_page()
        page.set_viewport_size({"width": width, "height": 900})
        page.on("pageerror", faults.append)
        page.on("console", lambda line: "Content Security" in line.text and faults.append(line))
        page.goto(link)
        return page

    yield visit
    context.close()
    assert not faults
