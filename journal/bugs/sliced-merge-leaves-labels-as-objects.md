# A sliced merge left labels as objects, where Dask infers their type

Status: fixed

- **Found by:** a comparison with Dask, while slicing joins of dates
- **Showed as:** A skewed merge kept the labels of its large side, which were integers, text, flags or times in an index of
  objects. The result's index was of objects too, where Dask's has the inferred type.
- **Cause:** pandas infers the type as it joins an output's pieces. A slice of one piece is joined to nothing.
- **Fix:** Each slice of an output with several pieces has its type inferred. If they differ, the merge is not sliced.
- **Cost:** none
- **Test:** `tests/exchange/test_skew.py::test_labels_that_are_objects_get_the_type_that_dask_infers`
