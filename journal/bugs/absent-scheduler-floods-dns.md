# Workers flooded the name server while the scheduler was away

Status: fixed

- **Found by:** running the Kubernetes recipe's commands as an operator would
- **Showed as:** Each worker sent 20 queries a second, and logged nothing.
- **Cause:** It looked the name up for each try, ten times a second.
- **Fix:** It reuses an answer for up to 1.1 s, and warns once after 10 s. It now sends 1.5 queries a second.
- **Cost:** After a long outage, a worker is back within 0.25 s instead of 0.1, or 1.25 s if the name has moved.
- **Test:** `tests/net/test_schedulers.py::test_a_name_is_looked_up_again_only_once_the_answer_is_old`
