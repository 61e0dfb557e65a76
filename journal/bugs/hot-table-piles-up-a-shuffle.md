# A slowly sent shuffle piles up on the first workers to have its lookup table

Status: fixed

- **Found by:** a join of 75,000 files on 2,000 stand-ins, once the client sent layers folded
- **Showed as:** With 40,000 files the fullest worker held 41 GiB, with room for 12, while half held nothing. 14,802 results were then moved, and the policy that moved them overran its time.
- **Cause:** A lane is offered first to idle holders of its hot input, and others join only if they would end a task sooner. Quick tasks from a slow sender kept the first holders idle often enough to take everything.
- **Fix:** A worker leaves a shuffle's groups to others once it is 15% full, and holds four times what an idle one does. The fullest then held 7.4 GiB, nothing was moved, and the job took 48 s for 59, in one run each.
- **Test:** `tests/core/test_teams.py::test_sites_that_have_a_hot_table_leave_groups_to_much_emptier_ones`
