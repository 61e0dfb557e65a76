"""The history of jobs in a real browser."""

from operator import neg

import dask
import pytest
from playwright.sync_api import expect

from slackwater import Client
from slackwater.net.tokens import new_ticket, user_token
from tests.observe import work
from tests.observe.snapshots import AWKWARD


def test_jobs_are_searched_totalled_and_opened(watched, ana, visit):
    def search(**fields):
        for name, value in fields.items():
            page.locator(f"#history [name={name}]").fill(value)
        page.locator("#history button").click()

    with pytest.raises(ZeroDivisionError):
        dask.delayed(work.invert)(0).compute(job_name=f"past {AWKWARD}")
    ana.ask("set_user", name="cy", ticket=(ticket := new_ticket()))
    with Client(watched.scheduler_address, token=user_token(ana.link.token, ticket)) as cy:
        dask.delayed(neg)(1).compute(job_name="past of cy")
        own_link = cy.dashboard_link

    page = visit(ana.dashboard_link)
    jobs, totals = page.locator("#past-jobs tbody tr"), page.locator("#slot-time tbody tr")
    page.get_by_role("link", name="History", exact=True).click()
    search(name="PAST ", since="2 hours ago")
    expect(page.locator("#found")).to_contain_text("2 jobs found from")
    expect(totals).to_have_count(2)
    search(since="the other day")
    expect(page.locator("#found")).to_contain_text("is not a date")
    search(since="", user="ana")
    page.reload()
    expect(jobs).to_have_count(1)
    assert jobs.locator("a").text_content() == f"past {AWKWARD}".strip()
    jobs.locator("a").click()
    expect(page.locator("#report")).to_contain_text("ZeroDivisionError")

    page = visit(f"{own_link}&history=")
    expect(page.locator("#found")).to_contain_text(
        "1 job found. This link shows only the jobs of cy"
    )
