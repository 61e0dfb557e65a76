# One disk that refuses a plugin fails the tasks that need it

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker with a full spill disk joined a cluster that had a plugin. After 30 s its tasks raised `RuntimeError: ... the plugin ... failed: FileNotFoundError`, though another worker was sound, and `status` gave no warning. If that worker is there first, `register_plugin` raises the same `FileNotFoundError`. [Uploads](refused-upload-fails-its-users-jobs.md) no longer do this.
- **Cause:** `Files.installed` (`core/worker/files.py`) stops waiting for a refused file after `STORING_SECONDS`. So `for_plugins` lets set-up begin, which opens a file that is not there, and counts as the plugin's own failure.
- **Fix:** No set-up begins without its plugin and the uploads that it may import. Tasks that need it are handed back, and if it is everyone's the worker pauses and says why. After 30 s `register_plugin` returns without that worker, and logs that. If no worker has it, as when its name is too long for any disk, it is withdrawn. See [sick spill disks](../sick-spill-disks.md).
- **Test:** `tests/core/test_refusals.py`, and `tests/cluster/test_plugin_on_a_full_disk.py::test_a_task_leaves_a_worker_whose_disk_refuses_its_plugin`
