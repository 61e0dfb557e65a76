# Tasks and scripts that end while a cluster stops run again

Status: fixed

- **Found by:** independent tests of the core and of the operator's tools
- **Showed as:** Workers got SIGUSR1 and the scheduler SIGTERM, as the guide says. After the start, a task that had raised ran again, a finished one added its rows again at the next lost worker, and a script that had exited with 0 counted as failed.
- **Cause:** A stopping worker wrote out its results, but its unrecorded reports ended with it.
- **Fix:** It writes them to `reports-of-spill-N`, and its successor repeats them as its own. If they can't be written, it exits with 3.
- **Cost:** One more file in the spill folder, which earlier releases ignore.
- **Test:** `tests/cluster/test_draining.py::test_a_task_that_ends_while_a_cluster_stops_does_not_run_again`
