# A generator of an XML document's elements takes minutes

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A bag's partition yields 1,000 `minidom` elements to another task. That took 11 s
  before objects with slots were looked into, and now takes over 100 s. 0.3 raised `RecursionError`.
- **Cause:** `partitions._look` walks all that an item refers to, and keeps a list of it, for each
  item. Here that is the whole document.
- **Fix:** What items have in common is recorded once, and native code hashes the addresses in it to
  see that it has not changed. 3,000 elements take under 4 s. The same check in Python had only
  taken 1,000 from 37 s to 33.
- **Cost:** The time is still quadratic, as a generator may change any object between two items. One
  that does so for every item is walked in Python, as before.
- **Test:** `tests/client/test_bag_values.py::test_a_documents_elements_pass_to_the_next_task`
