# Some objects that a bag's generator reuses are seen in their last state only

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** A generator changes and yields one `StringIO`, NumPy record, callable object or
  view of a dict. The next task gives `[3, 3, 3, 3]` for `[0, 1, 2, 3]`, with no error. 0.3 was
  right, but refused the view. A read-only view of a reused buffer raises `ValueError` after
  `to_delayed`.
- **Cause:** `_look` skips whatever is callable, or has a hash of its own and no `__dict__`.
  `_become` restores only the `__dict__` of an object that has one, and does nothing for one that
  could not be copied.
- **Fix:** Only known immutable types are passed over, and only objects that can be changed back in
  place are replayed. An item with any other that has changed is handed on as a copy of what it was.
- **Cost:** A task that keeps such items sees each as it was yielded, and not as it ended.
- **Test:**
  `tests/client/test_bag_values.py::test_each_item_is_seen_as_it_was_yielded`
