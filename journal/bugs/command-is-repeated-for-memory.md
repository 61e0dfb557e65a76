# A restart for memory repeated a command on a plain socket

Status: fixed

- **Found by:** reading the rules for optional restarts side by side
- **Showed as:** A task sends a command to a server such as Redis, or takes a feed's records, and then needs more memory than its process can have. It was started again with a warning, though a crawl or a lost route would have left it alone.
- **Cause:** Those two asked a record of their own about connections that no hook reads. Restarts for memory did not.
- **Fix:** Every optional restart asks `Gate.may_have_acted`. Such a task is paged, as one that has written a file is. That also slows one that only reads through such a driver, or fails it if there is no disk, until it is annotated `repeatable`.
- **Test:** `tests/cluster/test_effects_and_memory.py::test_a_command_on_a_plain_socket_is_not_repeated_for_memory`
