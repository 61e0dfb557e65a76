# An actor can't import its job's packages in a call from outside that job

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** An actor was made in a `job_environment` block with a package. A call after the block raised `ModuleNotFoundError` as it imported that.
- **Cause:** Each task brings its own list of files, and a worker keeps only those that some task or client uses.
- **Fix:** The worker keeps the packages that an actor was made with for as long as its process, and adds them to each call's files. A call's own file of the same name comes first, so uploading one again still takes effect.
- **Test:** `tests/client/test_actor_lives.py::test_it_keeps_the_packages_that_it_was_made_with`
