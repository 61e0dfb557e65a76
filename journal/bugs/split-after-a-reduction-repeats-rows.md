# A split of the text that a reduction gives repeats rows, or raises

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `df.groupby("product").review.head(1).str.split()` gave 150,000 rows for 30,000, with no error, on a worker of 384 MiB. With parts of under about a tenth of the cap, it raises `AttributeError` about a list. So it does after `mode`, `max`, `idxmax`, `agg(list)`, a sorted `value_counts`, and `unique` of objects.
- **Cause:** A source with no cutter keeps its own tasks, and is given to the pipeline that splits. If it is a `TreeReduce`, `Pipelines._planned` also hands that pipeline the parts of the tree, and `in_turn` takes the result for one more part.
- **Fix:** A source that keeps its own tasks is given to the pipeline as it is, with no parts or unopened sides.
- **Test:** `tests/batches/test_trees.py::test_the_text_that_a_reduction_gives_is_split`
