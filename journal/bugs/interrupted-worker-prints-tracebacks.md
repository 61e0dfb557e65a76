# `nodes` prints tracebacks beside its one error

Status: fixed

- **Found by:** a test that failed once on a busy machine
- **Showed as:** A wrong token gave its line, after two complaints about a half-made event loop.
- **Cause:** One worker was refused, and the other was interrupted while it made its loop. The collector complained of that at exit.
- **Fix:** A supervised process that is interrupted exits once its stack has unwound, with no collection.
- **Test:** `tests/cli/test_commands.py::test_nodes_that_are_refused_stop_with_one_line`
