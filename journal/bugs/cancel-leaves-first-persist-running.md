# Cancelling a frame that was persisted twice leaves the first `persist` running

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** After `df = df.persist()`, `df = df[...].persist()` and `client.cancel(df)`, every
  partition is still loaded, and the running loads are not stopped. On 0.3 they stop.
- **Cause:** The frame's label holds the future of the task that works out one machine's name
  (`Future.from_normal_forms`). It needs all of the first frame, and `cancel` does not find it.
- **Fix:** The label lets go of that task as soon as one of its frame's partitions is cancelled, by
  the program or by an operator.
- **Cost:** If only some partitions are cancelled before that name is known, a sort of the others
  may order equal rows differently from one machine.
- **Test:** `tests/client/test_second_persist.py::test_cancelling_a_frame_stops_what_only_it_needs`
