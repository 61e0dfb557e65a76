"""The workers: which there are, which may run tasks, and how many are wanted."""
