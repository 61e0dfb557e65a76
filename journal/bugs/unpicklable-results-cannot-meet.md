# A task can't take results that can't be pickled from two processes

Status: stated limit

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two tasks each return a generator, and a third zips them. Unless the two ran in one
  process, the third fails with an error that says so. Threads on one machine give the pairs.
- **Cause:** Such a result stays in the process that made it, and nothing knows beforehand that a
  result will be one.
- **Fix:** Not built. Listing generators was tried in 0.2 and gave wrong answers: see [live
  objects](../live-objects.md). Making one of the two again beside the other would repeat its side
  effects, and give a second socket or cursor to tasks that expect the first. `distributed` can't move a generator either.
- **Cost:** None.
- **Test:** `tests/client/test_nesting.py::test_a_task_can_not_take_the_generators_of_two_processes`
