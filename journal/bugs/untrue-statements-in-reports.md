# Reports and the dashboard said untrue things

Status: fixed

- **Found by:** an independent review of the dashboard in a browser
- **Showed as:** A time left that ignored unseen stages; a slow task blamed while slots were 99%
  busy; a 1 s job shown as 76 s after a later recomputation; a paused worker blamed on dispatch; 83
  tasks "failed" where one raised; a file's name cut like a key; a frozen scheduler that looked well
  for 16 s; reads that had not happened; 4.9 slots of 4; old data under a wrong key's notice; and a
  search for 10:14 that missed 10:14:32.
- **Cause:** Each was a guess or a shortcut in what is shown. No result was affected.
- **Fix:** There is no estimate until each stage that is left has a finished task. A straggler is
  blamed only if it is half of the work. Remaking adds no time to a job that has ended. A wait for a
  paused slot counts as memory. Tasks that could not run are counted apart. The page shortens only
  keys, notices 3 s of silence, holds the chart to the slots, and hides itself under a wrong key. A
  typed time stands for its whole minute or hour.
- **Cost:** a graph with a last, different step shows no time left until that step
- **Test:** `tests/observe/test_true_statements.py`
