# A machine that is several times slower can set a job's pace

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One of eight disks is 10 times slower. It is not named, and a simulated nightly job takes
  19.9 s in place of 10.6. Answers are right.
- **Cause:** A disk gets a verdict at 12 times, and a link at 8, or 5 in an exchange. Below that a machine
  gets a full share.
- **Fix:** Lower thresholds were tried earlier. Healthy machines differed by up to 9 times, and false
  verdicts took a job on 1,000 nodes from 53 s to 77: see [sick machines](../sick-machines.md). A share in
  proportion to the rate has not been tried.
- **Cost:** none
- **Test:** `tests/scenarios/test_sick.py::test_a_disk_that_is_ten_times_slower_does_not_set_a_job_s_pace`
