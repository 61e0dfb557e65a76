"""Keeps each job's account of where its time went, and carries it over a restart.

Nothing here is done for each task. Workers say what their slots did for each group, and the
rest follows from looking, many times a second, at how many tasks every job could be running.
"""

from slackwater.core.scheduler.accounts.jobs import (
    charged_for_copy,
    is_running,
    job_view,
    note_failure,
    plain_name,
)
from slackwater.core.scheduler.accounts.keeping import Accounts

__all__ = ["Accounts", "charged_for_copy", "is_running", "job_view", "note_failure", "plain_name"]
