"""Leaves a worker's tasks no token to find in the processes above them."""

from __future__ import annotations

import ctypes
import os
import sys

from slackwater.net import tokens
from slackwater.protocol.tokens import workers_token
from slackwater.system.linux import libc


def hide_token() -> None:
    """Given the cluster's token, this process starts again with the workers' one, so that no copy
    stays in its memory. That is then wiped from what /proc shows, and from what children get."""
    if not (given := tokens.given_token()):
        return
    if (own := workers_token(given)) != given:
        os.execve(sys.executable, sys.orig_argv, os.environ | {tokens.TOKEN_VARIABLE: own})
    libc.getenv.restype = ctypes.c_void_p
    place = libc.getenv(tokens.TOKEN_VARIABLE.encode())
    ctypes.memset(place, ord(" "), len(ctypes.string_at(place)))
    del os.environ[tokens.TOKEN_VARIABLE]
    tokens.hidden = own
