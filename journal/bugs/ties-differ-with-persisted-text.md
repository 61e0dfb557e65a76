# Ties may differ from one machine's after a frame with Arrow text is persisted

Status: stated limit

- **Found by:** a comparison with Dask, while fixing `ties-differ-after-second-persist.md`
- **Showed as:** A sort orders equal keys otherwise, if a persisted partition's text is a slice, as
  after `from_pandas`, or is in several chunks, as after a shuffle. The order is the same on every run.
- **Cause:** Dask's seed hashes Arrow's buffers as they lie: for a slice, all of the column that it
  was cut from. A stored partition has only its own rows, in one chunk.
- **Fix:** None that keeps the cap. Each slice would have to travel with its whole column, and an
  exchange would have to keep each of Dask's pieces as a chunk.
  One machine has no one answer: with Dask's defaults, six runs of this sort gave five or six orders of ties, in each of four processes.
  The synchronous scheduler with `shuffle_method="tasks"` does give one order, and the cluster's is another.
  But that order is no function of the frame. Two equal frames, cut from tables that differ only in later rows, get different
  ones. So no cluster can give it from the frame's own rows, however it stores them.
  Hashing the column where it is cut would serve only a frame that is persisted as it is. After any step, a task has just its own
  rows, while on one machine the step's output may still hold the whole column. So the order needs bytes that the task doesn't
  have, and to send them makes each partition as large as its table. Failing instead would fail every such sort, though its
  rows are right.
- **Cost:** none
- **Independent review:** Confirmed. The first two tests show that one machine's order is no function of the frame, so there is no one answer
  to give, or to refuse for want of. [The manual](../../docs/reference/what-a-task-may-rely-on.md#the-order-of-equal-keys) states it.
- **Test:** `tests/graph/test_seeds.py::test_with_persisted_text_one_machine_has_no_one_order_of_ties`,
  `test_one_threads_order_of_ties_depends_on_text_that_is_not_in_the_frame`,
  and `test_with_persisted_text_a_unique_key_gives_one_machines_order`
