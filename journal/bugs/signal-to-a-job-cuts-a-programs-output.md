# SIGTERM to every process of a job had a task commit part of a program's output

Status: fixed

- **Found by:** a test of stopping, with the notice sent as Slurm sends it
- **Showed as:** A task that copied a program's output to S3 committed 1 line of 40, and succeeded.
- **Cause:** The task ignored the signal, but its program ended, which looks like the end of its output.
- **Fix:** The gate's handler kills a task that has child processes, unless its own group sent the
  signal. It starts again as after a crash. A handler in Python would run only once the task had
  reaped its program. Having programs ignore the signal would miss those with handlers of their own.
- **Left:** A task with a handler of its own, and a program that is signalled well before its task.
- **Test:** `tests/cluster/test_stopping.py::test_a_signal_to_every_process_does_not_pass_for_the_end_of_a_programs_output`
