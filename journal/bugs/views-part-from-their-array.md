# Views parted from their array, and attributes vanished

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** A model's weights, a view of its parameters, missed the updates after the eighth
  step of a chain. An array subclass's attribute and a frame's were lost there too.
- **Cause:** A long chain's value is stored on the way, and each array in it was stored by itself.
  The pickles of those classes leave out `__dict__`.
- **Fix:** Arrays of one value that share memory are stored as views of one buffer
  (`serialization/overlaps.py`), and the attributes are added (`attributes.py`). Views with gaps
  that overlap only each other still part: the buffer would hold items that are not in the value,
  and could be far larger.
- **Cost:** Such a value is pickled twice. Finding that out takes a few microseconds for each array.
- **Test:** `tests/serialization/test_shared_memory.py::test_views_stay_views_of_their_array` and
  `test_attributes_that_pickle_leaves_out_are_kept_if_they_can_be`
