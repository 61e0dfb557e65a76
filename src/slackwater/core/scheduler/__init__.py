"""The scheduler: who holds what, what waits for it, and where each task runs."""
