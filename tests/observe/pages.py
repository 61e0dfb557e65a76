"""The three places that tell of a job, as a user reads them."""

import contextlib
import io

import msgspec

from slackwater.cli.tables import show_status
from slackwater.protocol.views import Status


def job_row(page, client):
    return page.locator(f"#jobs tr[data-key='{client.report()['job']['id']}']")


def status_text(status):
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        show_status(msgspec.convert(msgspec.to_builtins(status), Status), "", False)
    return printed.getvalue()


def search(page, typed):
    page.get_by_role("searchbox", name="A result's key").fill(typed)
    page.keyboard.press("Enter")
    return page.locator("#explanations")
