# An actor can't import its job's packages in a call from outside that job

Status: open

- **Found by:** an independent test of the clients
- **Showed as:** An actor was made in a `job_environment` block with a package. A call after the block raised `ModuleNotFoundError` as it imported that.
- **Cause:** Each task brings its own list of files, and a worker keeps only those that some task or client uses.
- **Fix:** None yet. The worker must keep an actor's files, and put them before its calls'. Until then, call it within the block, or use `upload_file`.
- **Test:** `tests/client/test_actor_lives.py::test_it_keeps_the_packages_that_it_was_made_with`
