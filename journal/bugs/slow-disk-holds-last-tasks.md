# The cluster idled while a stage's last tasks waited for one slow disk

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One machine's disk fell to 3 MB/s during a nightly job on 80 nodes. The job took
  130 s in place of 17, with nearly all workers idle, and for half of that no machine was named.
- **Cause:** Five things. Speeds were not reviewed while no task finished. A write or read was timed
  only at its end. An input was remade only as its user was sent, never for one that already waited.
  A worker that had stalled handed back its tasks, but they went on waiting for it at the scheduler.
  And a second run could be placed on the very worker that held the stranded copy, which used up its
  one try.
- **Fix:** Speeds are reviewed while any job is active. A call to the disk counts once it has taken
  3 s. A task that has waited 5 s for an input on such a disk is recalled, and the input remade. A slow
  worker passes on the second run of what it holds, and one that has stalled on a slow disk keeps no
  backlog. The real job now takes about 21 s. On 20 simulated nodes the job took 24 s, against
  89 before and 17 clean.
- **Cost:** a look at every worker twice a second while a job is active, and once a policy cycle while a
  disk is 16 times slower than most
- **Test:**
  `tests/scenarios/test_sick.py::test_the_last_tasks_do_not_wait_for_a_slow_disk_that_several_workers_share`,
  `tests/scenarios/test_sick.py::test_a_slow_disk_is_named_while_the_only_task_waits_for_it`,
  `tests/scenarios/test_sick.py::test_no_task_is_kept_for_a_worker_that_has_stalled_on_a_slow_disk`,
  `tests/cluster/test_rates.py::test_a_write_that_is_overdue_counts_before_it_ends`
