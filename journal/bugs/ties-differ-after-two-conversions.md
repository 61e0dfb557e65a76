# Ties differ after rows become a frame twice

Status: open

- **Found by:** random jobs that tested the fix of [one conversion](ties-differ-after-csv-and-a-bag.md)
- **Showed as:** A frame that was made from a rechunked array, a shuffled bag or another frame's bag is converted again, to a bag, an array or delayed partitions, and back. `set_index` then has other divisions than on one machine, so rows with equal keys come in another order. So it is if a shuffled bag goes through a frame and is persisted as a bag. 42 of 90 such jobs differed.
- **Cause:** From reading: the first frame is named after our tasks. The second conversion puts that name in its keys, and a twin replaces only tasks.
- **Fix:** None yet. `seeds._renamed` could give the first frame one machine's name, as it does a persisted one. But that builds its twin at each conversion, whether or not a sort follows, and Dask's own graph of a rechunk can be quadratic.
- **Test:** `tests/libraries/test_ties_through_bags.py::test_so_they_are_after_two_conversions`
