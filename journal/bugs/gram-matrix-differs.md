# `X.T @ X` differed in its last digits beside another product

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** In `dask.compute(X.T @ X, X.T @ y)`, 291 of 400 items differed from one machine's.
- **Cause:** A transpose with two users was stored apart from its block. NumPy then saw two buffers,
  and took gemm for syrk.
- **Fix:** A task that takes both makes the transpose itself (`graph/transposes.py`). A transpose
  that has been persisted or annotated is still a result of its own.
- **Cost:** A graph that has such a task is read once more.
- **Test:** `tests/graph/test_last_digits.py::test_a_jobs_bytes`
