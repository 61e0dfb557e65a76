"""For code in a task that chooses how to work by how much memory there is."""

from slackwater.task import worker


def memory_limit() -> float:
    """The cap of the worker that runs this task. There is none anywhere else."""
    return (worker.current and worker.current.memory_limit) or float("inf")


def let_go_of_inputs() -> None:
    """Frees the stored inputs now, if nothing refers to them and no later step needs them."""
    if worker.task is not None and worker.task.let_go is not None:
        worker.task.let_go()
