"""Every private name that Slackwater takes from Dask, and every change that it makes to Dask.

Dask may rename these in any release, so clients and workers refuse an untested version.
"""

from slackwater.dask_compat.version import check_version
from slackwater.system.imports import after_import

after_import("dask", lambda dask: check_version(dask.__version__))
