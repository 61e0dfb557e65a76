# A machine that is several times slower can set a job's pace

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One of eight disks is 10 times slower. It is not named, and a simulated nightly job takes
  19.9 s in place of 10.6. Answers are right.
- **Cause:** A disk gets a verdict at 12 times, and a link at 8, or 5 in an exchange. Below that a machine
  gets a full share.
- **Fix:** A disk that is 4 to 12 times slower, and moves under a quarter of the usual rate, *lags*:
  its workers pass on the tasks that would outrun it, and write nothing ahead. That is no verdict,
  so nothing is named, moved or made again, and at most one machine in eight lags. The job takes
  11.4 s, and 11.5 with a disk 5 or 7 times slower (14.1 and 15.3 before). Lower thresholds for
  verdicts were tried earlier: see [sick machines](../sick-machines.md). Links were not changed.
- **Cost:** Simulated, a healthy machine of eight that is taken to lag costs a job 6 to 8%. It has
  not been measured on a large real cluster.
- **Test:** `tests/scenarios/test_sick.py::test_a_disk_that_is_ten_times_slower_does_not_set_a_job_s_pace`
