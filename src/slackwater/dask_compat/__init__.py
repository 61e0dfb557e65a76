"""Every private name that Slackwater takes from Dask, and every change that it makes to Dask.

Dask may rename these in any release, so its version is checked before any of them is imported.
"""

from slackwater.dask_compat.version import check_version

check_version()
