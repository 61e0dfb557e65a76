# The systemd recipe never restarted a scheduler that had found its disk full or its port taken

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Both give status 2, which the recipe took for a mistake. A server's broken pipe
  gave status 0, and on Kubernetes the scheduler had no requests or liveness probe, and workers lost
  their spill folders.
- **Cause:** The recipes, and a handler meant for `slackwater status | head`.
- **Fix:** systemd restarts it after any exit, and that handler leaves servers out. The Kubernetes
  recipe has requests, probes, and a volume for each worker.
- **Cost:** A mistake in the set-up is logged each second.
- **Test:** `tests/deploy/test_recipes.py`
