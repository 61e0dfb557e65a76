# mypy: disable-error-code="empty-body"
"""Two maps from keys, both in the native table."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, MutableMapping, Reversible, Sized
from itertools import chain
from typing import TYPE_CHECKING, Any, Generic, Protocol, TypeVar

from slackwater.core.state.native import native_type

V = TypeVar("V")
Seen = TypeVar("Seen", covariant=True)

PAGE_KEYS = 32  # neighbours, as in keymap.c
KEYS_AT_ONCE = 4_096


@native_type
class Index:
    def __getitem__(self, key: int) -> Any: ...
    def __setitem__(self, key: int, value: Any) -> None: ...
    def __delitem__(self, key: int) -> None: ...
    def __contains__(self, key: object) -> bool: ...
    def __len__(self) -> int: ...
    def _page_numbers(self) -> list[int]: ...
    def _keys_in(self, pages: list[int]) -> list[int]: ...
    def _values_in(self, pages: list[int]) -> list[Any]: ...


class KeyMap(Index, MutableMapping[int, V]):
    """It never stops to grow. One dict of millions does, for most of a second.

    Pages come in the order in which they were begun, and their keys in rising order.
    """

    __slots__ = ()

    if TYPE_CHECKING:

        def get(self, key: int) -> V | None: ...  # type: ignore[override]

        def take(self, key: int) -> V | None:
            """Removes a key, if it is there, and returns its value."""

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(map(self._keys_in, self._slices()))

    def values(self) -> Iterator[V]:  # type: ignore[override]
        return chain.from_iterable(map(self._values_in, self._slices()))

    def pages(self) -> Iterator[list[V]]:
        """The values, a few thousand at a time. The map may change between one and the next."""
        for keys in map(self._keys_in, self._slices()):
            for at in range(0, len(keys), KEYS_AT_ONCE):
                found = map(self.get, keys[at : at + KEYS_AT_ONCE])
                if values := [each for each in found if each is not None]:
                    yield values

    def has_any(self, keys: Iterable[int]) -> bool:
        return any(map(self.__contains__, keys))

    def _slices(self) -> Iterator[list[int]]:
        numbers, count = self._page_numbers(), -(-KEYS_AT_ONCE // PAGE_KEYS)
        for at in range(0, len(numbers), count):
            yield numbers[at : at + count]


class View(Reversible[Seen], Sized, Protocol[Seen]): ...


@native_type
class ByKey(Generic[V]):
    """As much of a dict as a worker's records need, with no object for each key."""

    def __getitem__(self, key: int) -> V: ...
    def __setitem__(self, key: int, value: V) -> None: ...
    def __contains__(self, key: object) -> bool: ...
    def __len__(self) -> int: ...
    def __iter__(self) -> Iterator[int]: ...
    def __reversed__(self) -> Iterator[int]: ...
    def get(self, key: int) -> V | None: ...
    def pop(self, key: int) -> V: ...
    def take(self, key: int) -> V | None: ...
    def values(self) -> View[V]: ...
    def items(self) -> View[tuple[int, V]]: ...
