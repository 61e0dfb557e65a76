"""Finds tasks by their names, for a script that has started again and for the cache."""
