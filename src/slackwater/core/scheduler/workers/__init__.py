"""Which workers there are, what they can run, and what becomes of those that are lost."""
