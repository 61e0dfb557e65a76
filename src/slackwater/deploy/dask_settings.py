"""Hands this process's `dask.config` to the workers that it starts, as dask.distributed does."""

from __future__ import annotations

import json
import os
import warnings
from collections.abc import Mapping
from typing import Any

from slackwater.system.imports import imported

_INHERITED = "DASK_INTERNAL_INHERIT_CONFIG"  # Dask reads this as it is imported
_MOST_BYTES = 128 * 1024 - len(_INHERITED) - 2  # Linux's limit for one variable
# These hold live objects, and say how this process computes, not how its tasks do.
_NOT_FOR_TASKS = frozenset({"scheduler", "pool", "delayed_optimize", "slackwater"})


def with_dask_settings(environment: Mapping[str, str]) -> dict[str, str]:
    if (config := imported("dask.config")) is None:
        return dict(environment)
    settings = _as_json({k: v for k, v in config.config.items() if k not in _NOT_FOR_TASKS})
    if len(packed := config.serialize(settings)) > _MOST_BYTES:
        raise ValueError(
            f"dask.config takes {len(packed):,} bytes, and workers can be given {_MOST_BYTES:,}"
        )
    defaults = config.merge(*config.defaults)

    def is_overridden(variable: str) -> bool:
        """Dask would prefer the variable, though `dask.config.set` was called since it was read."""
        key = variable.removeprefix("DASK_").lower().replace("__", ".")
        value = config.get(key, None, settings)
        return variable.startswith("DASK_") and value != config.get(key, None, defaults)

    kept = {name: text for name, text in environment.items() if not is_overridden(name)}
    return kept | {_INHERITED: packed}


def _as_json(settings: Mapping[Any, Any], prefix: str = "") -> dict[str, Any]:
    plain = {}
    for name, value in settings.items():
        if isinstance(value, Mapping):
            plain[str(name)] = _as_json(value, f"{prefix}{name}.")
            continue
        try:
            plain[str(name)] = json.loads(json.dumps(value, default=_plain))
        except (TypeError, ValueError):
            warnings.warn(
                f"the Dask setting '{prefix}{name}' is a {type(value).__name__}, which can't be "
                "passed to workers; set it in them with client.run",
                stacklevel=2,
            )
    return plain


def _plain(value: Any) -> Any:
    """A path as text, or a numpy scalar as a number."""
    is_scalar = type(value).__module__ == "numpy" and getattr(value, "shape", None) == ()
    return value.item() if is_scalar else os.fspath(value)
