"""Works out once the parts of a pickle that no code can change, so that it loads faster.

Those are numbers, text, code, plain dtypes, what modules export, and tuples of those. Everything
else is still made anew by each load, through the same calls in the same order. The constants reach
the unpickler as its out-of-band buffers, which may be any objects.
"""

from __future__ import annotations

import pickle
import pickletools
import re
import sys
from operator import attrgetter
from typing import Any, NamedTuple

_LITERALS = re.compile(r"BININT[12]?|LONG[14]|BINFLOAT|(SHORT_)?BIN(UNICODE|BYTES)8?")
_SINGLETONS = {"NONE": None, "NEWTRUE": True, "NEWFALSE": False, "EMPTY_TUPLE": ()}
_UNSUPPORTED = re.compile(r".*(PERSID|BUFFER|PUT)|GET")
_PLAIN_DTYPE = re.compile(r"[biufcO]\d+")
_MAKE_CODE = "slackwater.serialization.bytecode", "rebuild"
_MAKE_DTYPE = "numpy", "dtype"


class _Constant(NamedTuple):
    value: Any


class Folded:
    """Raises ValueError for a pickle that it can't fold."""

    def __init__(self, pickled: bytes) -> None:
        # In postfix order, so the constants at its end are what is on top of the stack.
        self._parts: list[Any] = []
        self._memo: list[bytes | _Constant] = []
        self._memoised = 0
        self._names: dict[tuple[str, str], Any] = {}
        self._unbuilt: list[Any] = []  # dtypes that await their state
        opcodes = list(pickletools.genops(pickled))
        ends = [start for _, _, start in opcodes[1:]] + [len(pickled)]
        for (opcode, argument, start), end in zip(opcodes, ends, strict=True):
            if not self._fold(opcode.name, argument):
                self._parts.append(pickled[start:end])
        if self._unbuilt:
            raise ValueError("a dtype has a state that can be changed")
        parts, self._parts, self._memo = self._parts, [], []
        self._stream = b"".join(e if type(e) is bytes else pickle.NEXT_BUFFER for e in parts)
        self._constants = [each.value for each in parts if type(each) is _Constant]
        self._exports = [(at, attrgetter(name), it) for (at, name), it in self._names.items()]

    def is_current(self) -> bool:
        """False once a module has been reloaded or patched."""
        try:
            for module, find, value in self._exports:
                if find(sys.modules[module]) is not value:
                    return False
        except (KeyError, AttributeError):
            return False
        return True

    def load(self) -> Any:
        return pickle.loads(self._stream, buffers=self._constants)

    def _fold(self, name: str, argument: Any) -> bool:
        """False leaves the opcode as it is."""
        parts = self._parts
        if _UNSUPPORTED.fullmatch(name):
            raise ValueError(f"{name} can't be folded")
        if name in _SINGLETONS or (_LITERALS.fullmatch(name) and argument == argument):
            parts.append(_Constant(_SINGLETONS.get(name, argument)))
        elif name in ("BINGET", "LONG_BINGET"):
            parts.append(self._memo[argument])
        elif name == "MEMOIZE" and self._top(1):
            self._memo.append(parts[-1])
        elif name == "MEMOIZE":
            self._memo.append(pickle.LONG_BINGET + self._memoised.to_bytes(4, "little"))
            self._memoised += 1
            return False
        elif name == "TUPLE":
            count = next(n for n, each in enumerate(reversed(parts)) if type(each) is bytes)
            return parts[-count - 1] == pickle.MARK and self._replace(count + 1, self._top(count))
        elif name.startswith("TUPLE") and (items := self._top(int(name[-1]))):
            self._replace(len(items), items)
        else:
            return name == "FRAME" or (bool(pair := self._top(2)) and self._fold_pair(name, *pair))
        return True

    def _fold_pair(self, name: str, first: Any, second: Any) -> bool:
        if name == "STACK_GLOBAL" and first in sys.modules:
            found = self._names[first, second] = attrgetter(second)(sys.modules[first])
            return self._replace(2, found)
        if name == "REDUCE" and first is self._names.get(_MAKE_CODE, self):
            return self._replace(2, first(*second))
        is_dtype = name == "REDUCE" and first is self._names.get(_MAKE_DTYPE, self)
        if is_dtype and _PLAIN_DTYPE.fullmatch(str(second[0])):
            self._unbuilt.append(dtype := first(*second))
            return self._replace(2, dtype)
        if name == "BUILD" and self._unbuilt and first is self._unbuilt[-1]:
            self._unbuilt.pop().__setstate__(second)
            return self._replace(2, first)
        return False

    def _top(self, count: int) -> tuple[Any, ...]:
        """That many values from the top of the stack, or none unless all are constant."""
        top = self._parts[len(self._parts) - count :]
        are_constant = len(top) == count and all(type(each) is _Constant for each in top)
        return tuple(each.value for each in top) if are_constant else ()

    def _replace(self, count: int, value: Any) -> bool:
        self._parts[-count:] = [_Constant(value)]
        return True
