"""Names calls and values by their content, so that equal ones can share a future.

A token is a hash of the bytes that are sent. Equal bytes are the same work. Equal values that
happen to pickle differently only cost a second computation.
"""

from __future__ import annotations

import pickle
import secrets
from typing import Any

import xxhash

from slackwater.dask_compat.names import mark_for, token_for, unmarked
from slackwater.graph import Handle
from slackwater.serialization.class_news import Bulletin
from slackwater.serialization.values import goes_by_name, serialize

_PLAIN = frozenset({int, float, str, bool, type(None)})


def unique_token() -> str:
    return secrets.token_hex(16)


def token_of(value: Any, bulletin: Bulletin | None = None) -> str:
    """With a `bulletin`, a future counts as another once a class in its result has been changed."""
    ids: list[int] = []

    def without_id(each: Any) -> Any:
        """A future's id differs from run to run, so it goes into the token's mark."""
        if not isinstance(each, Handle):
            return NotImplemented
        ids.append(each.id)
        return Handle, (unmarked(repr(each.key)), 0)

    try:
        parts = serialize(value, first=without_id).parts
    except Exception:
        return unique_token()  # the compiler will explain what can't be pickled
    digest = xxhash.xxh3_128()
    for part in parts:
        digest.update(part)
    for *_, news in bulletin.news_for(ids) if bulletin and ids else ():
        digest.update(news)
    return digest.hexdigest() + (mark_for(str(ids)) if ids else "")


def shared_token(function: Any, kwargs: dict[str, Any], bulletin: Bulletin | None = None) -> str:
    if not kwargs and goes_by_name(function):
        return f"{function.__module__}:{function.__qualname__}:"
    return token_of((function, kwargs), bulletin)


def call_token(shared: str, args: tuple[Any, ...], bulletin: Bulletin | None = None) -> str:
    """`shared` stands for what the calls of one `map` have in common."""
    plain = _PLAIN.issuperset(map(type, args))
    own = xxhash.xxh3_128_hexdigest(pickle.dumps(args)) if plain else token_of(args, bulletin)
    return token_for(shared + own, xxhash.xxh3_128_hexdigest)
