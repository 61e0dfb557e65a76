# An `async` plugin's tasks and connections end with its set-up

Status: fixed

- **Found by:** a plugin that flushes from an asyncio task, and one that keeps a stream open
- **Showed as:** The task was cancelled silently, and the teardown raised on a closed loop.
- **Cause:** Each hook had a loop of its own.
- **Fix:** A plugin's loop lasts until its teardown, in a thread if it has tasks.
- **Cost:** None for other plugins.
- **Test:** `tests/cluster/test_ordinary_plugins.py::test_each_row_is_written_once`
