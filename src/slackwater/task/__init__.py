"""The process that runs user code for one slot of a worker."""
