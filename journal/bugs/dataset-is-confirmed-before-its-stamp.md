# A dataset is confirmed before the store has its stamp

Status: fixed

- **Found by:** a full run of the tests on crowded cores
- **Showed as:** A stored result was published under a second name, and the scheduler stopped at
  once, with no worker left. An older copy of its state folder, with no file `restored`, then
  unpublished the first name and deleted the object. The second dataset was lost.
- **Cause:** Only the store's stamp shows such a folder to be old, and it was written some time
  after `publish_dataset` had returned. The test hid that by waiting for the stamp to change. Now
  and then it saw the first scheduler's stamp, which the second wrote late, and went on.
- **Fix:** If any of a dataset's results has an object, `publish_dataset` waits for the stamp.
- **Cost:** One more round trip to the scheduler for each dataset, and in that case a write to the
  store. A failing store [was not waited for](failing-store-is-not-awaited-for-its-stamp.md) at first.
- **Test:** `tests/core/test_store_stamp.py`, and
  `tests/cluster/test_store.py::test_an_old_state_folder_deletes_nothing_that_a_later_one_published`,
  which no longer waits
