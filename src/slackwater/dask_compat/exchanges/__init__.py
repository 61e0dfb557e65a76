"""Makes Dask's shuffles and rechunks declare exchanges, when their graph is for Slackwater.

Dask's own graphs for these have a task for every piece, and take longer to build than an exchange
takes to run. So they are replaced before they are built, which can only be done inside Dask.
"""

from slackwater.dask_compat.exchanges.switch import declaring

__all__ = ["declaring"]
