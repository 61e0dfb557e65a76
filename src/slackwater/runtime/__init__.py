"""The processes that carry out what the state machines decide."""
