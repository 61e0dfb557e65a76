# A cancelled task's thread took a value from a queue

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A task was cancelled while another of its threads waited in `Queue.get`. That thread
  took the next value, and its process was then ended, so nobody received it.
- **Cause:** Only a task's main thread was interrupted.
- **Fix:** A stopped task that waits for a queue is killed with its threads, so the value goes back. A
  getter that dies after it has confirmed still has the value, as it may have used it.
- **Cost:** none
- **Test:** `tests/client/test_queues.py::test_the_value_stays_in_the_queue`
