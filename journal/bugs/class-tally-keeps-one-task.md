# A class's count or list keeps one task's additions

Status: fixed

- **Found by:** an independent test of live values
- **Showed as:** Four tasks each add 1 to `Node.count` and return a node. The script then reads 1.
- **Cause:** Each task has its own copy of the class, and the latest copy's attribute was kept.
- **Fix:** [Reading it raises](../script-classes.md#tallies), and adding to it goes on. What no result brings back is a stated limit.
- **Cost:** A part's version lists up to 32 earlier ones.
- **Since then:** [No change of a task's travels](../script-classes.md#one-way-only), which replaces this rule.
- **Test:** `tests/serialization/test_class_changes.py`
