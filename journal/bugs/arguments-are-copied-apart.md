# One call's arguments were copied apart

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** In `delayed(f)(network, station)`, a `map`, a bag or `map_blocks`, the station was
  not in its network, and a look-up gave its default.
- **Cause:** Each argument was pickled by itself, so that calls could share it. Only a single
  `submit` pickled them together.
- **Fix:** A call's function and arguments are searched for objects in common (`graph/tangles.py`).
  The largest is then pickled with a table of its objects, to which the others refer
  (`serialization/links.py`). Pickling each call whole would have sent the network once for every
  station.
- **Cost:** If a call has two arguments that hold objects, each is pickled once more in the client,
  and twice if they share one. Such a call, and one that takes an object twice, is not cast from a
  mould.
- **Test:** `tests/graph/test_tangles.py`
