# A stored result was published with no stamp, while the store was failing

Status: fixed

- **Found by:** reading [the first fix](dataset-is-confirmed-before-its-stamp.md)
- **Showed as:** Not seen on a real cluster. `publish_dataset` returned at once if the store was
  failing, or after 10 s of silence. An old copy of the state folder could then delete the object.
- **Cause:** The wait gave up without a word.
- **Fix:** If a result is in the store, or may be only there, it waits through failures, and raises
  after `longest_outage`. Results that have yet to be written have nothing there to lose, so a
  failing store still does not delay their publishing.
- **Cost:** Publishing a stored result takes as long as the store's outage.
- **Test:** `tests/core/test_store_stamp.py`
