# Levelling made the earliest machine the last

Status: fixed

- **Found by:** the simulated lake night, with links of 40 MB/s
- **Showed as:** Scoring took 49 s, and 31 with levelling switched off. The last machine waited 27 s for one part.
- **Cause:** The bytes on their way were bounded for each sender, but not for the receiver. Tasks that wait for copies barely lengthen its backlog, so it stayed the earliest, and was sent more in every cycle.
- **Fix:** The same bound holds for each receiving machine.
- **Test:** `tests/scenarios/test_levelling.py::test_one_early_machine_is_sent_no_more_than_its_link_carries`
