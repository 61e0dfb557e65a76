"""A task that may have run before: whether it runs again, and which of its results counts."""
