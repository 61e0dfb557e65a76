# A `StringIO` came back empty from any graph that had a bag

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It was replaced by an iterator over its remaining lines, with no error.
- **Cause:** Every task's result that was an iterator was taken for a partition, and drained.
- **Fix:** Only the bag's own results are, and only if they are nothing but iterators, or can't be
  pickled.
- **Cost:** None.
- **Test:** `tests/client/test_bag_iterators.py::test_a_file_in_memory_is_not_taken_for_a_partition`
