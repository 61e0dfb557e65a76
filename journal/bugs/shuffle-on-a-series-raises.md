# A shuffle on a series raises `ValueError`

Status: fixed

- **Found by:** an independent test of dataframes, with random jobs
- **Showed as:** `frame.shuffle(frame.k % 4)` raises "The truth value of a EQ is ambiguous" as its graph is built. So does a shuffle on any other series, frame or index. They ran in the last release.
- **Cause:** `_shows_chunks` in `exchanges/frames.py` asks whether the keys are `in` a tuple of names, which compares an expression with `==`.
- **Fix:** Only names are compared with `_partitions`.
- **Test:** `tests/libraries/test_shuffles_on_series.py::test_a_frame_is_shuffled_on_a_collection`
