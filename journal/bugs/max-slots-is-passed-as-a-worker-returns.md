# `--max-slots` is passed by one when a worker returns after its lease has run out

Status: open

- **Found by:** running again, on crowded cores, the test that found [the first such bug](max-slots-is-passed-when-a-worker-is-cut-off.md)
- **Showed as:** A user with a maximum of 2 ran 3 tasks for about a second, in 7 of 20 runs. Her two
  long tasks preferred a worker that was cut off for 7 s, and were killed as its lease ran out. As it
  returned, another worker started one of them and a short task, and it started the other 0.4 s later.
- **Cause:** Not traced. `Tenancy.forget` counts the stopped runs only of a worker that is not alive, and
  a returned worker has fewer `slots` until those have ended. Either may miscount her.
- **Fix:** None yet. The scheduler alone kept the limit in 112 orders of such a worker's return and
  its runs' ends, with no quorum of workers.
- **Test:** None shows it yet.
