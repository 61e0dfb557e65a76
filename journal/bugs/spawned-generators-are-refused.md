# A collection with a generator for each partition can't be computed twice

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** A bag, `map_blocks` or `from_map` is given `rng.spawn(n)`, as the docs advise.
  `x.min().compute()` works, and `x.max().compute()` then raises `LimitExceeded`, which advises
  `rng.spawn(n)`. 0.3 computed both.
- **Cause:** `Naming.name_of` knows a second computation only by the key of the first task that had
  the generator. Fusing and projecting give that task another key in each graph.
- **Fix:** A generator keeps its name in a later graph only if a new delayed call takes it, since
  those keep their keys.
- **Cost:** One generator that is given to a new collection in each computation goes unnoticed, as
  in 0.3.
- **Test:**
  `tests/cluster/test_generators.py::test_a_collection_with_spawned_generators_can_be_reduced_twice`
