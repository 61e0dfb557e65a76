"""Has the file systems that a client opens inside `job_environment` lead to that job's store.

Dask lists and clears in the client, and reads and writes in tasks. Both must mean one server.
"""

from __future__ import annotations

import os
from collections.abc import Mapping
from configparser import RawConfigParser
from typing import Any

from slackwater.dask_compat import divisions
from slackwater.dask_compat.diverting import divert
from slackwater.objects.settings import settings_with
from slackwater.protocol.kits import read_kit

_KEYS = {
    "key": "AWS_ACCESS_KEY_ID",
    "secret": "AWS_SECRET_ACCESS_KEY",
    "token": "AWS_SESSION_TOKEN",
}
_IDENTITIES = {*_KEYS, "username", "password", "anon", "profile", "session", "aws_access_key_id"}


def install(config: Any) -> None:
    """Changes `fsspec.config`."""
    divert(config.apply_config, _apply_config)


def variables() -> dict[str, str]:
    """Those of the open block that choose a store."""
    given = read_kit(kit).variables if (kit := divisions.kit.get()) else {}
    return {name: text for name, text in given.items() if name.startswith(("FSSPEC_", "AWS_"))}


def endpoint_in(variables: Mapping[str, str]) -> str | None:
    return variables.get("AWS_ENDPOINT_URL_S3") or variables.get("AWS_ENDPOINT_URL")


def _apply_config(original: Any, cls: Any, kwargs: Any, conf_dict: Any = None) -> Any:
    if conf_dict is not None or not (own := variables()):
        return original(cls, kwargs, conf_dict)
    options = original(cls, kwargs, settings_with(own))
    is_s3 = any(each.__module__ == "s3fs.core" for each in cls.__mro__)
    return options | _as_options(own, options) if is_s3 else options


def _as_options(own: dict[str, str], options: dict[str, Any]) -> dict[str, Any]:
    """What botocore would take from these variables, where the options leave it to them."""
    given = options | (options.get("client_kwargs") or {})
    named, found = {name for name, each in given.items() if each}, dict[str, Any]()
    if "endpoint_url" not in named:
        if endpoint := endpoint_in(own):
            found["endpoint_url"] = endpoint
        elif own.get(name := "AWS_CONFIG_FILE") not in (None, os.environ.get(name)):
            raise ValueError(
                f"the job's {name} may choose another server than this process's, where Dask lists "
                "and clears. Give the job AWS_ENDPOINT_URL too, or name `endpoint_url`"
            )
    if named.isdisjoint(_IDENTITIES):
        if _KEYS["key"] in own:
            found |= {option: own[name] for option, name in _KEYS.items() if name in own}
        elif file := own.get("AWS_SHARED_CREDENTIALS_FILE"):
            found |= _keys_in(file, own.get("AWS_PROFILE", "default"))
        elif "AWS_PROFILE" in own:
            found["profile"] = own["AWS_PROFILE"]
    return found


def _keys_in(file: str, profile: str) -> dict[str, str]:
    """None if only the workers have that file. This process then lists with its own."""
    (profiles := RawConfigParser()).read(os.path.expanduser(file))
    section = dict(profiles[profile]) if profile in profiles else {}
    return {
        option: section[name.lower()] for option, name in _KEYS.items() if name.lower() in section
    }
