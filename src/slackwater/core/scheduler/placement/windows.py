"""How many seconds of work a window holds. The table counts the tasks that fit in those.

Most of a task's cost is in reaching its worker's and its user's records, which have long left the
cache. So a scheduler that is short of time has each worker report several tasks at once, and sends
it several of one client's. See journal/lingering-reports.md.
"""

from __future__ import annotations

from slackwater.core.scheduler.placement import tuning
from slackwater.core.state.cluster import Cluster


def size_windows(cluster: Cluster, busy: float = 0.0) -> None:
    """Due on each tick. `busy` is the share of the time since the last that went on tasks."""
    linger = cluster.linger + tuning.LINGER_STEP * (busy - tuning.BUSY_SHARE)
    longest = min(tuning.LINGER_A_WORKER * len(cluster.workers), tuning.LONGEST_LINGER)
    cluster.linger = min(max(linger, 0.0), longest) if longest >= tuning.LEAST_LINGER else 0.0
    lateness = min(tuning.LAGS_COVERED * cluster.lag, tuning.MOST_LAG_SECONDS)
    cluster.window_seconds = tuning.WINDOW_SECONDS + lateness + cluster.linger
