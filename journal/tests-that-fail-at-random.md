# Tests that fail now and then

**The problem.** A commit that had passed all 8,400 tests failed two of them in its next run. Each failure is rare, but there are so
many tests that most runs had one. Running a test again hides faults of the product, so each was traced instead.

**How they were found.** The whole suite ran beside other work, at three to four times as many processes as cores. A plugin also compared each
test's process before and after: context variables, the environment, `sys.path`, signals, Dask's and pandas' options, and our modules' flags.

| Cause | In | Remedy |
|---|---|---|
| A stand-in lacked a field that the next tick read | A test | Use the whole stand-in |
| A folder was deleted while its scheduler made files there | A test | Freeze the node first |
| A file was as old as the task, by the kernel's coarse clock | A test | Wait for that clock to tick |
| An old payload stayed loaded, and changed how later tests stored arrays | Tests | Unload after each |
| A Dask cluster left its variables and path to later clusters | A test | Put them back |
| [A task was blamed for processes that were already dead](bugs/killed-idle-processes-fail-a-task.md) | The product | Fixed |
| [A future in an exception was released](bugs/future-in-an-exception-is-released.md) | The product | Fixed |
| [A task waited behind a stuck one](bugs/overtaken-task-waits-behind-a-stuck-one.md) | The product | Fixed |
| [A paged task was stopped](bugs/paged-task-is-stopped-for-an-unpaged-one.md) | The product | Fixed |
| [Uncounted memory](bugs/uncounted-threads-pass-the-cap.md) passed its limit by 24.3 MiB, where a test allows 24 | The product | Open |
| [Gathering ahead](tails.md#gathers-that-hold-slots) fetched some outputs twice, and sometimes more than a test allows | The product | Undone |
| A superseded scheduler's link was seen to close 2 ms after it had exited, which passed for an eviction | The fault harness | Note when it had gone |

Half were the product's. The stuck task looked like a timeout on starved cores, until the test printed what each worker had.

**A second search.** The suite ran four times with its files in other orders (`--shuffle`), beside other work at about twice as many
processes as cores.

| Cause | In | Remedy |
|---|---|---|
| [A trim was charged to its task](bugs/trim-is-charged-to-its-task.md) | The product | Fixed |
| [A program outgrew its paging parent](bugs/program-outgrows-its-paging-parent.md) | The product | Fixed: 4 of 80 runs failed, and then 0 of 112 |
| [`up` lost a port](bugs/up-loses-its-ports.md) | The product | Fixed |
| [An interrupted worker printed tracebacks](bugs/interrupted-worker-prints-tracebacks.md) | The product | Fixed |
| [An oversized shuffle was judged by its latest block](bugs/oversized-shuffle-is-not-named.md) | The product | Fixed |
| [An archive named its own machine](bugs/upgrade-test-needs-its-own-machine.md) | A test | Give that worker up |
| [A task process began too large](bugs/task-process-begins-too-large.md) | The product | Fixed |
| `test_streaming.py` counted a shared client's futures, and the count never came back | Likely a test: earlier tests' futures may go meanwhile. Not reproduced | It compares the keys |
| [An edit just after a submission reached the job](bugs/prompt-edit-reaches-a-job.md) | The product | Fixed, and the check is hard again |
| [A returning client's job overwrote the rerun](bugs/returning-clients-job-overwrites-the-rerun.md) | The product | Fixed |
| A task process started at 15.9 to 16.2 MiB, against a bound of 16 | The product, whose modules had grown | It loads 0.3 MiB less, so 0.2 to 0.3 are left |
| [One long system call passed the cap on crowded cores](bugs/long-call-passes-the-cap-on-crowded-cores.md) | The product | Open. The test is unchanged, so it can still fail on a crowded machine |
| [A dataset was confirmed before the store had its stamp](bugs/dataset-is-confirmed-before-its-stamp.md), and a test took an earlier stamp for it | The product | Fixed, and the test no longer waits |
| Dask's threads shared a plugin's SQLite connection | A test | A lock |
| Scripts got `WrongToken` from the shared cluster, in one run | Not shown. No test leaves a token set, which is now checked. A scheduler in another network namespace can publish one under the same port | They are given the token |
| A stuck task's neighbours in `test_board.py` had not ended after 120 s, in one run | Not traced. It passed 48 of 48 times, four at once on two busy cores | None |

**A third search.** `test_inherited_leases.py` failed once in a full run, and in none of 72 runs by itself. Tests that ran side by side
shared their loopback addresses and their token, so another test's worker could take a killed worker's port and answer for it. The
scheduler then rightly stopped waiting. Narrowing `ip_local_port_range` to 400 ports, in a network namespace, makes such meetings
common: the test failed 3 of 24 times beside other fleets, and 0 of 40 once each test process had addresses of its own.

The same search, of five full runs on crowded cores, found these too.

| Cause | In | Remedy |
|---|---|---|
| [A new thread took a closed stream's descriptor](bugs/new-thread-takes-a-closed-stream.md) | The product | Fixed |
| [One long system call passed the cap](bugs/long-call-passes-the-cap-on-crowded-cores.md) | The product | Fixed: 11 of 70 runs failed, and then 0 of 152 |
| A paged task was taken to thrash, in `test_paging.py` and `test_trees.py` | The product | The verdict leaves out time lost to a busy machine, and the [pages' checksums](bugs/damaged-page-file-goes-unnoticed.md) are undone |
| A worker exited when it could not make a gate | The product | It tries again |
| A write was confirmed while its folder still named a standby that it had left behind, in `test_doubt.py` | The product | Fixed |
| A worker dated a submission after the test's import, in `test_mixed_versions.py` | The test, as the error is allowed | It imports 1.5 s later, which is a margin of time and no event |
| `test_ties.py` killed a worker before its stopped guard, which could wake and end the program, so an expected failure passed | The test | It kills the worker last. With a pause between the kills, the old order shows it and the new one does not |
