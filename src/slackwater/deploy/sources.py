"""Fills in settings: flags win over SLACKWATER_* variables, which win over the TOML file."""

from __future__ import annotations

import os
import re
from collections.abc import Iterable, Mapping
from dataclasses import Field, fields
from pathlib import Path
from typing import Any, TypeVar

from slackwater.config.settings import SchedulerSettings, SettingError, WorkerSettings
from slackwater.net.addresses import contact_of

Settings = TypeVar("Settings", SchedulerSettings, WorkerSettings)

ROLES = {SchedulerSettings: "scheduler", WorkerSettings: "worker"}
PREFIX = "SLACKWATER_"
OTHER_VARIABLES = [PREFIX + name for name in ("ADDRESS", "CONFIG", "LOG_LEVEL", "TOKEN")]
OTHER_VARIABLES += [PREFIX + "JOB", PREFIX + "JOB_RUN"]  # which a submitted script is given

_SIZE = re.compile(r"(\d[\d_]*\.?\d*(?:e[+-]?\d+)?|\.\d+)\s*(?:([kmgtp])(i?))?(?:b|bytes?)?")
_SECONDS = {"ms": 0.001, "s": 1, "sec": 1, "second": 1, "m": 60, "min": 60, "minute": 60}
_SECONDS |= {"h": 3600, "hour": 3600, "d": 86_400, "day": 86_400, "w": 604_800, "week": 604_800}
# Kubernetes sets these for any Service whose name starts with "slackwater".
_SERVICE_LINK = re.compile(r"_SERVICE_(HOST|PORT)|_PORT_\d+_|_PORT=tcp://")
_piped: dict[tuple[Path, int], str] = {}


def parse_size(text: str) -> int:
    """Bytes in "256MB" (powers of 1000), "256 MiB", "0.25GiB", "256Mi" or "268435456"."""
    match = _SIZE.fullmatch(text.strip().lower())
    if not match:
        raise ValueError(f"{text!r} is not a size")
    number, unit, binary = match.groups()
    power = "kmgtp".index(unit) + 1 if unit else 0
    return int(float(number) * (1024 if binary else 1000) ** power)


def parse_seconds(text: str) -> float:
    match = re.fullmatch(rf"(.*?)(?:({'|'.join(_SECONDS)})s?)?", text.lower(), re.DOTALL)
    assert match
    return float(match[1]) * _SECONDS[match[2] or "s"]


def _parse_share(text: str) -> float:
    return float(text[:-1]) / 100 if text.endswith("%") else float(text)


def _parse_host(text: str, label: str) -> str:
    if "/" in text or text.count(":") == 1 or "]:" in text:
        raise SettingError(f"{label} must be a name or IP address alone, not {text!r}")
    return text.removeprefix("[").removesuffix("]")


def _check_contact(text: str, label: str) -> str:
    try:
        contact_of(text, "", 1)
    except ValueError as error:
        raise SettingError(f"{label} must be HOST or HOST:PORT: {error}") from None
    return text


def flag_of(name: str) -> str:
    return "--" + name.replace("_", "-")


def variable_of(kind: type[Settings], name: str) -> str:
    # One environment often serves both roles, which can share a host but never a port.
    own = name in ("port", "contact_address")
    return PREFIX + (f"{ROLES[kind]}_{name}" if own else name).upper()


def names_of(kind: type[Settings]) -> list[str]:
    return [setting.name for setting in fields(kind)]


def as_flags(settings: Settings) -> list[str]:
    return [f"{flag_of(name)}={getattr(settings, name)}" for name in names_of(type(settings))]


def unknown(what: str, name: str, known: Iterable[str]) -> SettingError:
    from difflib import get_close_matches

    hints = [f"; did you mean {match}?" for match in get_close_matches(name, list(known), 1)]
    return SettingError(f"unknown {what} {name}{''.join(hints)}")


def load(
    kind: type[Settings],
    given: Mapping[str, Any],
    config: str | None = None,
    defaults: Mapping[str, Any] | None = None,
) -> Settings:
    """Takes the settings of `kind` from `given`, where None means that one was not given."""
    variables = _variables()
    in_file = _tables(config or os.environ.get("SLACKWATER_CONFIG")).get(ROLES[kind], {})
    values = dict(defaults or {})
    for setting in fields(kind):
        name, variable = setting.name, variable_of(kind, setting.name)
        for value, label in (
            (given.get(name), name),
            (variables.get(variable), variable),
            (in_file.get(name), f"{name} in [{ROLES[kind]}]"),
        ):
            if value is not None:
                values[name] = _convert(setting, value, label)
                break
    return kind(**values)


def _convert(setting: Field[Any], value: Any, label: str) -> Any:
    text = str(value).strip()
    kind: type[Any] = type(setting.default)
    if kind is str:
        if isinstance(value, list | tuple) and setting.name in ("policies", "preload"):
            return ",".join(map(str, value))
        if isinstance(value, Mapping) and setting.name == "resources":
            return " ".join(f"{name}={amount}" for name, amount in value.items())
        if isinstance(value, bool) or not isinstance(value, str | int | os.PathLike):
            raise SettingError(f"{label} must be text, not {value!r}")
        if setting.name == "host":
            return _parse_host(text, label)
        if setting.name == "contact_address":
            return _check_contact(text, label)
        return os.path.expanduser(text) if setting.name.endswith(("_dir", "_file")) else text
    try:
        if setting.metadata["size"]:
            expected = "a size such as 256MiB, 4GB or 1048576"
            size = 0 if text.lower() == "auto" else parse_size(text)
            if not size and re.search("[1-9]", text):
                raise ValueError  # 0 has a meaning of its own, which "0.5" does not intend
            return size
        if kind is int:
            expected = "a whole number"
            return int(text)
        if setting.name.endswith("_at"):
            expected = "a number such as 0.8 or 80%"
            return _parse_share(text)
        if setting.name.endswith("_age") and text.lower().endswith("m"):
            expected = "a time such as 180d or 6min (m could mean months or minutes)"
            raise ValueError
        expected = "a number of seconds, or a time such as 2min"
        return parse_seconds(text)
    except (ValueError, OverflowError):
        raise SettingError(f"{label} must be {expected}, not {value!r}") from None


def _variables() -> dict[str, str]:
    if PREFIX + "GATE" in os.environ:  # its workers' tasks would escape the cap
        raise SettingError(
            "a task or a submitted script can't start a cluster; use a plain Client()"
        )
    known = [
        *OTHER_VARIABLES,
        *(variable_of(SchedulerSettings, name) for name in names_of(SchedulerSettings)),
        *(variable_of(WorkerSettings, name) for name in names_of(WorkerSettings)),
    ]
    found = {}
    for name, value in os.environ.items():
        ours = name.startswith(PREFIX) and not name.startswith(PREFIX + "TEST_")
        if ours and value.strip() and not _SERVICE_LINK.search(f"{name}={value}"):
            if name not in known:
                raise unknown("environment variable", name, known)
            found[name] = value
    return found


def _read(file: Path) -> str:
    """A pipe can be read only once, but settings are loaded for each role."""
    if not file.is_fifo():
        return file.read_text("utf-8-sig")
    if (pipe := (file, file.stat().st_ino)) not in _piped:
        _piped[pipe] = file.read_text("utf-8-sig")
    return _piped[pipe]


def _tables(path: str | None) -> dict[str, dict[str, Any]]:
    if not path:
        return {}
    import tomllib

    try:
        document = tomllib.loads(_read(Path(os.path.expanduser(path))))
    except (OSError, ValueError) as error:
        raise SettingError(f"can't read settings from {path}: {error}") from None
    known = {"scheduler": names_of(SchedulerSettings), "worker": names_of(WorkerSettings)}
    tables: dict[str, dict[str, Any]] = {}
    for role, table in document.items():
        if not isinstance(table, dict):
            raise SettingError(f"{role} in {path} must be under [scheduler] or [worker]")
        if role not in known:
            raise unknown(f"table in {path}:", role, known)
        tables[role] = {name.replace("-", "_"): value for name, value in table.items()}
        for name in tables[role]:
            if name not in known[role]:
                raise unknown(f"setting in [{role}] of {path}:", name, known[role])
    return tables
