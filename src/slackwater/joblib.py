"""Importing this gives joblib, and so scikit-learn, a backend named "slackwater".

Making a client does so too.
"""

from slackwater import bridge
from slackwater.client.joblib_backend import Backend, run_calls

__all__ = ["Backend"]

_run_calls = run_calls  # its name in tasks that version 0.1 stored

bridge.install()
