"""Exceptions keep their messages and fields, with tblib's reducer, which Dask installs, or not."""

import builtins
import copyreg
import errno
import json
import ssl
import urllib.error
import xml.etree.ElementTree

import numpy as np
import pytest
from tblib.pickling_support import pickle_exception

from slackwater.config.limits import MIB
from slackwater.serialization import deserialize, pack_exception, serialize, unpack_exception

FIELDS = [
    *("args", "encoding", "object", "start", "end", "reason", "code", "value", "name", "path"),
    *("msg", "filename", "filename2", "lineno", "offset", "text", "end_lineno", "end_offset"),
    *("errno", "strerror", "characters_written", "axis", "ndim", "pos", "position", "library"),
]


def raised(action):
    try:
        action()
    except BaseException as error:
        return error


def reworded():
    error = raised(b"\xe9".decode)
    error.reason += ", in line 9"
    return error


def examples():
    yield from (reworded(), raised(b"Ren\xe9,".decode), raised(lambda: "é".encode("ascii")))
    yield UnicodeTranslateError("é", 0, 1, "no such letter")
    yield raised(lambda: compile("1 +* 2", "sum.py", "exec"))
    yield raised(lambda: compile("if 1:\npass", "block.py", "exec"))
    yield from (SystemExit(3), SystemExit("why"), StopIteration([1]), raised(lambda: eval("nope")))
    yield from (raised(lambda: (1).nope), raised(lambda: __import__("no_such_module")))
    yield from (OSError(errno.EXDEV, "far", "a", None, "b"), BlockingIOError(11, "full", 7))
    yield from (raised(lambda: np.ones(2).sum(axis=3)), raised(lambda: json.loads("{")))
    yield from (raised(lambda: xml.etree.ElementTree.fromstring("<a")), ssl.SSLError(1, "bad"))
    yield urllib.error.URLError(raised(b"\xff".decode))
    yield ExceptionGroup("some", [raised(b"\xff".decode), ExceptionGroup("more", [reworded()])])
    for kind in vars(builtins).values():
        if isinstance(kind, type) and issubclass(kind, BaseException):
            yield raised(lambda kind=kind: kind("why")) or kind("why")


def seen(error):
    fields = [repr(getattr(error, name, None)) for name in FIELDS]
    return type(error), str(error), fields, list(map(seen, getattr(error, "exceptions", ())))


@pytest.fixture(params=["plain", "tblib"])
def errors(request, monkeypatch):
    errors = list(examples())
    for kind in set(map(type, errors)):
        monkeypatch.setitem(copyreg.dispatch_table, kind, pickle_exception)
        if request.param == "plain":
            del copyreg.dispatch_table[kind]
    return errors


def test_a_raised_exception_keeps_its_fields(errors):
    for error in errors:
        assert seen(unpack_exception(pack_exception(error), "")) == seen(error)


def test_so_does_one_that_is_a_value(errors):
    for error in errors:
        assert seen(deserialize(memoryview(serialize([error]).tobytes()))[0]) == seen(error)


@pytest.mark.parametrize("size", [MIB, 70 * MIB])
def test_a_decoding_error_in_a_long_text_says_where_and_why(errors, size):
    error = raised((b"a" * size + b"\xe9,").decode)
    copy = unpack_exception(pack_exception(error), "")
    assert (copy.start, copy.reason) == (size, error.reason) and str(size) in str(copy)
    assert size > MIB or seen(copy) == seen(error)
