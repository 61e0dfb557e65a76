"""The path of a first run: a batch comes in, and each task waits, runs, ends and is forgotten."""
