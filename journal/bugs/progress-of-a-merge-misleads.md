# A merge's progress showed an empty bar, and a stage that fell back

Status: fixed

- **Found by:** watching a merge that was followed by a group-by
- **Showed as:** The bar stayed empty to the end. It said "about 1 s left" with 24 s to go, and a stage seemed to fall from 75% to 4%.
- **Cause:** The bar had no value while later stages were untimed. The time was the stage's own. Two stages differed only in the end of a name, which was cut off.
- **Fix:** Until the work can be told, the bar shows the tasks that are counted beside it. The time says "left in it". Names are cut in the middle.
- **Test:** `tests/observe/test_advice.py::test_long_names_of_two_stages_stay_apart`
