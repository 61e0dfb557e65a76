# A script that only reads pages through httpx's `AsyncClient` fails at its restart

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** It and its tasks sent only `GET`. After its driver was lost it failed with status 125. The last release ran it again.
- **Cause:** anyio opens those connections, so `_is_read` in `task/effects/sockets.py` does not take them for httpx's.
- **Fix:** httpx's connections are marked in a context variable, which anyio's tasks inherit.
- **Test:** `tests/recall/test_async_pages.py::test_a_script_that_only_gets_pages_through_async_httpx_resumes`
