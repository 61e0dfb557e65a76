# `scale` stopped an actor's worker, and kept an empty one

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Scaling took a minute, and the actor's state was gone.
- **Cause:** It spared only workers with scripts.
- **Fix:** Local and Slurm clusters stop such workers last, and only for `scale(0)`. Any other number that needs one raises.
- **Test:** `tests/client/test_actor_lives.py::test_scaling_and_retiring_spare_its_worker`
