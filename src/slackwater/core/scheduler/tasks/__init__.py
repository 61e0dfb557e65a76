"""A task's life, from its record to its end, and whether it may run again."""
