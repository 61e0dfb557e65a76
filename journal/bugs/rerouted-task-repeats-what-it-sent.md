# A task that can't reach its bucket repeats what it sent over a socket

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** A task sent a command over a Python socket, as redis-py and smtplib do, and then found its bucket down. With `retries=0` and no lost worker, the command ran on each of three machines. It used to run once.
- **Cause:** The task is moved if no effect was seen, and other protocols over Python's sockets are never seen.
- **Fix:** The gate notes the ports that a task sends to. It is rerouted only if it has sent to none but its store's. Behind a proxy it is never rerouted.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_a_task_that_has_sent_a_command_is_not_repeated_for_want_of_its_bucket`
