# On Python 3.11, the stack sampler can follow a frame that has returned

Status: fixed

- **Found by:** an independent check of a record of clients' requests
- **Showed as:** Under a mixed load, a client's output had "Exception ignored in thread" and `AttributeError: 'os.stat_result' object has no attribute 'f_code'`. The sampler's thread ends, so that process gives no more profiles. It takes no fault. Recursive tasks whose cyclic garbage has finalisers showed it in 3 of 3 runs, and on the last release, but not without the finalisers. In one run a task's process also died, and the task started again. No wrong answer was seen.
- **Cause:** `Witness._stack` turns the collector off only around `sys._current_frames()`. In Python 3.11, `frame.f_back` allocates a frame object, which can start a collection. The rest is inferred: a finaliser lets the task's thread run and return from that frame, and the interpreter then reads or writes a place on the stack that now belongs to another call. `is_reading` in `task/readers.py` and `_does_work` in `task/plugins/scopes.py` also walk other threads' stacks, and `task/gathering.py` takes their frames.
- **Fix:** `task/process/stacks.py` keeps the collector off for the whole walk, in all four places.
- **Cost:** None.
- **Test:** `tests/task/test_witness.py::test_no_collection_begins_half_way_up_another_threads_stack`
