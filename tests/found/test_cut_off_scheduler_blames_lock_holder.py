"""No client's silence counts while the scheduler hears from no one, nor does a lock holder's."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from slackwater import Lock
from slackwater.core.scheduler.coordination import SILENT_SECONDS


def test_a_scheduler_that_was_cut_off_gives_a_holder_time_to_return(fleet):
    fleet.scheduler()
    holder, waiter = fleet.client("holder"), fleet.client("waiter")
    held = Lock("table", holder)
    held.acquire()
    fleet.cut("holder")
    fleet.cut("waiter")
    time.sleep(SILENT_SECONDS + 2)
    fleet.mend("waiter")
    with ThreadPoolExecutor(1) as thread:
        acquired = thread.submit(Lock("table", waiter).acquire)
        with contextlib.suppress(TimeoutError):
            acquired.result(4)
        fleet.mend("holder")
        held.release()
        assert acquired.result(60)
