# Two shapes of value came back from records unlike from pickle

Status: fixed

A fuzzer that compared the two formats led to both.

- A result had instances and also their `vars()`. A list in an attribute came back as two lists. The
  writer took an object with one reference to occur once, but its holder was written twice. Now the parts
  of a shared dict may always recur.
- A team held a `frozenset` of players, who hashed by name and referred to the team. It failed to load with
  `AttributeError`, as the pickle beside the records entered that loop at the set. Another such loop lost an
  attribute. A value with a loop that may pass through both parts is now left to pickle.

See `tests/serialization/test_records.py`.
