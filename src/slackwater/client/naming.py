"""Names calls and values by their content, so that equal ones can share a future.

A token is a hash of pickled bytes. Equal pickles are the same work. Equal values that happen
to pickle differently only cost a second computation.
"""

from __future__ import annotations

import pickle
import secrets
from typing import Any

import cloudpickle
import xxhash

from slackwater.dask_compat.names import mark_for, token_for, unmarked
from slackwater.graph import Handle
from slackwater.serialization.class_news import Bulletin
from slackwater.serialization.values import goes_by_name

_PLAIN = frozenset({int, float, str, bool, type(None)})


class _Digest:
    def __init__(self) -> None:
        self.hash = xxhash.xxh3_128()

    def write(self, data: Any) -> None:
        self.hash.update(data)

    def add_buffer(self, buffer: pickle.PickleBuffer) -> None:
        with buffer.raw() as view:
            self.hash.update(view.nbytes.to_bytes(8))
            self.hash.update(view)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """A future's id differs from run to run, so it goes into the token's mark."""

    ids: list[int]

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, Handle):
            self.ids.append(value.id)
            return Handle, (unmarked(repr(value.key)), 0)
        return super().reducer_override(value)


def unique_token() -> str:
    return secrets.token_hex(16)


def token_of(value: Any, bulletin: Bulletin | None = None) -> str:
    """With a `bulletin`, a future counts as another once a class in its result has been changed."""
    digest = _Digest()
    pickler = _Pickler(digest, protocol=5, buffer_callback=digest.add_buffer)
    pickler.ids = []
    try:
        pickler.dump(value)
    except Exception:
        return unique_token()  # the compiler will explain what can't be pickled
    for _, news in bulletin.news_for(pickler.ids) if bulletin and pickler.ids else ():
        digest.write(news)
    return digest.hash.hexdigest() + (mark_for(str(pickler.ids)) if pickler.ids else "")


def shared_token(function: Any, kwargs: dict[str, Any], bulletin: Bulletin | None = None) -> str:
    if not kwargs and goes_by_name(function):
        return f"{function.__module__}:{function.__qualname__}:"
    return token_of((function, sorted(kwargs.items())), bulletin)


def call_token(shared: str, args: tuple[Any, ...], bulletin: Bulletin | None = None) -> str:
    """`shared` stands for what the calls of one `map` have in common."""
    plain = _PLAIN.issuperset(map(type, args))
    own = xxhash.xxh3_128_hexdigest(pickle.dumps(args)) if plain else token_of(args, bulletin)
    return token_for(shared + own, xxhash.xxh3_128_hexdigest)
