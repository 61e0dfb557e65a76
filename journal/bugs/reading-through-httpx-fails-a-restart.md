# A script that only reads pages through httpx fails at its restart

Status: fixed

- **Found by:** an independent test of the watch on modules and side effects
- **Showed as:** It and its tasks sent only `GET`. After a lost worker it failed with status 125. Through `urllib` it resumes, and the last release ran it again.
- **Cause:** `task/effects/sockets.py` takes httpx's connections for ones whose requests can't be read, so each counts as a change.
- **Fix:** Its requests are judged by their methods. Those of `AsyncClient`, which connects through anyio, still all count.
- **Test:** `tests/recall/test_plain_programs.py::test_a_script_that_only_gets_pages_through_httpx_resumes`
