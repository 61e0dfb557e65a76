"""Tells whether a finaliser that is stopped at a removal had anything left to save."""

from __future__ import annotations

import dis
import sys
from types import CodeType, FrameType
from typing import Any

_REMOVING = {"remove", "unlink", "rmdir", "rmtree", "suppress"}
_FINDING = {"Path", "path", "join", "name", "exists", "isdir", "isfile", "iterdir", "listdir"}
_SAYING = {"debug", "info", "warning", "str"}
_TIDYING = _REMOVING | _FINDING | _SAYING
_ATTRIBUTES = "LOAD_ATTR", "LOAD_METHOD"
_VARIABLES = "LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST"
_ENDS = "RETURN_VALUE", "RETURN_CONST", "RAISE_", "RERAISE", "JUMP_FORWARD", "JUMP_BACKWARD"


def may_save(frame: FrameType | None, finaliser: CodeType, owner: Any) -> bool:
    """Unless all that is left to call, from `frame` out to the finaliser, is known to tidy up."""
    while frame is not None:
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_plumbing = package == "slackwater" or package in sys.stdlib_module_names
        if not is_plumbing and not all(_is_idle(each, frame, owner) for each in _rest(frame)):
            return True
        frame = None if frame.f_code is finaliser else frame.f_back
    return False


def _rest(frame: FrameType) -> list[dis.Instruction]:
    """What it may yet run, if nothing raises."""
    steps = list(dis.get_instructions(frame.f_code))
    places = {each.offset: at for at, each in enumerate(steps)}
    stack, met = [max(at for offset, at in places.items() if offset <= frame.f_lasti)], set()
    while stack:
        if (at := stack.pop()) not in met and at < len(steps):
            met.add(at)
            if steps[at].opcode in dis.hasjrel:
                stack.append(places[steps[at].argval])
            if not steps[at].opname.startswith(_ENDS):
                stack.append(at + 1)
    return [steps[at] for at in met]


def _is_idle(step: dis.Instruction, frame: FrameType, owner: Any) -> bool:
    if step.opname == "STORE_SUBSCR":  # as to a shelf
        return False
    if step.argval == "print":
        return not any(type(each) is tuple and "file" in each for each in frame.f_code.co_consts)
    if step.opname in _ATTRIBUTES:
        fields = getattr(owner, "__dict__", {})
        return step.argval in _TIDYING or not callable(fields.get(step.argval, callable))
    if not step.opname.startswith(_VARIABLES):
        return True
    scope = {**frame.f_builtins, **frame.f_globals, **frame.f_locals}
    names = step.argval if isinstance(step.argval, tuple) else [step.argval]
    values = [scope.get(name) for name in names if name not in _TIDYING]
    return all(each is owner or _is_error(each) or not callable(each) for each in values)


def _is_error(value: Any) -> bool:
    return isinstance(value, type) and issubclass(value, BaseException)
