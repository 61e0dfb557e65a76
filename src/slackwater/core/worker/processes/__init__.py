"""A worker's processes. They form one tree, in which each is a fork of the one above it.

An *image* is a process that runs no tasks, and is kept to be forked: the template, or a holder of
loaded values. Each is its parent plus one step. src/README.md has the diagrams.
"""
