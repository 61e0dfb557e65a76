# A generator of an XML document's elements takes minutes

Status: open

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A bag's partition yields 1,000 `minidom` elements to another task. That took 11 s
  before objects with slots were looked into, and now takes over 100 s. 0.3 raised `RecursionError`.
- **Cause:** `partitions._look` walks all that an item refers to, and keeps a list of it, for each
  item. Here that is the whole document.
- **Fix:** In part. Classifying each type once, and reading slots without `suppress`, took the walk of
  1,000 elements from 77 s to 37 s. Reusing the list of the item before, once its objects were seen to
  be unchanged, gave only 33 s, and was dropped. The time stays quadratic: a generator may change any
  object between two items, and only a look at each one can tell. Returning a list avoids it.
- **Cost:** none
- **Test:** `tests/client/test_bag_values.py::test_a_documents_elements_pass_to_the_next_task`
