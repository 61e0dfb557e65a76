"""Has a worker's task processes share one loaded copy of a large value that many tasks take.

    template ── fork ──▶ task process: loads it, becomes a holder ── fork ──▶ task processes

A fork copies the pages that it writes to, and reading an object writes to its reference count.
That *wear* is charged like any memory. A fork is replaced once it is worn, or once a task has
changed the value. A holder's fork may load another value, and become a holder of both.
"""

from slackwater.core.worker.live.sharing import Live

__all__ = ["Live"]
