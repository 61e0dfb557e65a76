# A task that sends through uvloop loses the end of what it sent

Status: fixed

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** A task wrote 600,000 bytes, closed its connection and succeeded. Its peer got 127,973
  and a reset. So with `os.closerange`. A reset that a task had asked for became an orderly end.
- **Cause:** [The fix for killed runs](killed-runs-request-through-arrow.md) gave every connection a
  linger of 0, and took it back in `close`. libuv closes with a bare system call.
- **Fix:** Only the connections of Arrow and of Python's HTTP clients have that linger, and none under
  uvloop. Dask's writers use those, and await each answer. Wrapping more calls could never be complete.
- **Test:** `tests/task/test_killed_senders.py`
