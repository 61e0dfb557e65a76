# On crowded cores, a program with no gate passed its limit by up to 25 MiB

Status: fixed

- **Showed as:** One failure of `tests/task/test_memory.py`, for "a program without the gate".
- **Cause:** The guard looks up to 6 times less often at a task process that queues for a core. It did the
  same for that process's programs, though a new one may get a whole core.
- **Fix:** A tree with more than one process is looked at every 4 ms.
- **Figures:** Of 72 such programs beside 16 busy loops on four cores, 13 passed their limit by 8 MiB or
  more, and the worst by 21. Now 2 do, by 14. No test forces this, as it rests on the kernel's choices.
