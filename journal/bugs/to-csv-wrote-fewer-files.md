# `to_csv` of a few columns of Parquet files wrote fewer files than one machine

Status: fixed

- **Found by:** an independent comparison with one machine. It was never released
- **Showed as:** The same rows, in fewer files.
- **Cause:** The step that lets `to_csv` take batches was added before Dask optimised the frame. Dask fuses the files of a narrow read only if some step follows it.
- **Fix:** The step is added after that.
- **Test:** `tests/batches/test_sinks.py::test_a_column_of_several_files_is_written_as_that_many`
