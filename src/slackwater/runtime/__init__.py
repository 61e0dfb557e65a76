"""The processes that carry out what the state machines decide."""


class StartError(Exception):
    """A process can't start or go on as it was set up. The message says why."""
