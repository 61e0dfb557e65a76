# A task's writes to set-up's HDF5 file are lost

Status: fixed

- **Found by:** a file that `client.run`, or a plugin with `scope = "worker"`, opened with h5py
- **Showed as:** The task succeeded, and its attribute was never in the file.
- **Cause:** A fork can't write to that descriptor, but h5py only caches a small write.
- **Fix:** Such files are flushed after each task, which fails it if it has changed one. Writing a
  dataset's elements raises at once. The error names the file and the way out.
- **Cost:** A flush for each task, on such workers alone. Other native libraries' caches are still
  unseen.
- **Test:** `tests/cluster/test_plugin_losses.py::test_a_task_reads_the_workers_hdf5_file_and_fails_if_it_writes`
