# A task with a package fails on a worker whose spill disk has just filled

Status: fixed

- **Found by:** an independent check of a record of clients' requests
- **Showed as:** A script that was submitted with `--working-dir` ended with status 125: "a task can't run on the worker w1, as the uploaded ... can't be used: [Errno 28] No space left on device". Other workers had room. A task of a `job_environment` with packages failed likewise in 2 of 2 runs, and on the last release. It takes a package that is already on the worker, and a new task process there.
- **Cause:** `Code._link_files` makes a folder of links for each process, on the spill disk. If it can't, `task/slot.py` reports that as the task's own exception, though none of its code has run. So the task fails instead of moving.
- **Fix:** It is reported as a lack of room, so the scheduler sends the task to other workers. As after any such refusal, a task that is `once` fails instead.
- **Cost:** None.
- **Test:** `tests/cluster/test_kits_on_full_disks.py::test_a_task_whose_package_cannot_be_linked_goes_to_another_worker`
