"""Reads a job's `FSSPEC_` variables, for its tasks and for its client."""

from __future__ import annotations

import copy
import os
from typing import Any


def settings_with(variables: dict[str, str]) -> dict[str, Any]:
    """What fsspec's would be, had this process begun with these variables too."""
    from fsspec import config

    settings: dict[str, Any] = copy.deepcopy(config.conf)
    own = {name: text for name, text in variables.items() if name.startswith("FSSPEC_")}
    if folder := own.pop("FSSPEC_CONFIG_DIR", None):
        settings.clear()
        config.set_conf_files(folder, settings)
        config.set_conf_env(settings, os.environ)
    config.set_conf_env(settings, own)
    return settings
