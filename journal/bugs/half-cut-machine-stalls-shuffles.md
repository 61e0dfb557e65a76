# A machine that reaches the scheduler, but few peers, stalls every shuffle

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** A job of 9 s took 115 s. Nobody was named or suspended.
- **Cause:** A reader dialled each holder twice, for 4 s each, while it held one of six turns. It kept that detour by worker, and for only 30 s. The relay worked, so the scheduler blamed nobody.
- **Fix:** Links open before their turns. A detour covers a machine, and lasts until a link opens in the background. Waits and relayed reads are reported on every route. See [Fewer links](../fewer-links.md).
- **Test:** `tests/runtime/test_sick_holders.py`
