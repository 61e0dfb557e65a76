"""Every private name that Slackwater takes from Dask, and every change that it makes to Dask.

Dask may rename these in any release, so its version is checked as soon as it is imported.
"""

from slackwater.dask_compat.version import check_version
from slackwater.system.imports import after_import

after_import("dask", check_version)
