"""The backend that joblib, and so scikit-learn, knows as "slackwater"."""

from slackwater.client.joblib_backend import Backend, run_calls

__all__ = ["Backend"]

_run_calls = run_calls  # its name in tasks that version 0.1 stored
