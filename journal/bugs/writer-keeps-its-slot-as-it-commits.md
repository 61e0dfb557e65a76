# A writer keeps its slot while it waits for its commit

Status: fixed

- **Found by:** a log of one worker's decisions in the lake night
- **Showed as:** A worker of one slot idled for about 0.16 s of each 0.55 that a file took to score and write.
- **Cause:** A task that has had an effect lends nothing, as it could not start again if its slot did not come back. A writer's first part is such an effect, whenever the worker hears of it before the commit.
- **Fix:** A writer says that it leaves for good. It needs no slot again, so it lends whatever it has done.
- **Test:** `tests/core/test_lending.py::test_one_that_has_acted_lends_its_slot_only_if_it_will_not_need_it_again`
