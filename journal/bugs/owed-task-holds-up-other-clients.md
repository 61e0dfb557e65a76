# One client's task that is to be redone keeps other clients' remade results from them

Status: open

- **Found by:** an independent test of the core
- **Showed as:** An unseeded result is lost and remade, so a finished task on it must run again.
  That task is tied to the lost worker, and waits. From then on, no client gets any unseeded result
  that is remade, or what is made from one, even after the first client has closed. `status` gives
  no reason. A long task does the same for as long as it runs.
- **Cause:** `Generations` has one set of owed tasks and one of unsettled results for the whole
  cluster, and clears the second only when the first is empty. An owed task's hold outlives its
  client.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_owed_task_holds_up_other_clients.py`
