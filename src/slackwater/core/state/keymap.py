"""A map from keys that never stops to grow. One dict of millions does, for most of a second."""

from __future__ import annotations

from collections.abc import Iterator, MutableMapping
from itertools import chain
from typing import Any, TypeVar

V = TypeVar("V")

PAGE_BITS = 13  # a client's keys are consecutive, so neighbours share a page


class KeyMap(MutableMapping[int, V]):
    __slots__ = ("_pages",)

    def __init__(self) -> None:
        self._pages: dict[int, dict[int, V]] = {}

    def __getitem__(self, key: int) -> V:
        return self._pages[key >> PAGE_BITS][key]

    def get(self, key: int) -> V | None:  # type: ignore[override]
        page = self._pages.get(key >> PAGE_BITS)
        return page.get(key) if page else None

    def nearest(self, key: int, width: int) -> V | None:
        """The value of the greatest of the `width` keys that end with this one."""
        least = key - width + 1
        for number in range(key >> PAGE_BITS, (least >> PAGE_BITS) - 1, -1):
            if page := self._pages.get(number):
                for found in filter(page.__contains__, range(key, least - 1, -1)):
                    return page[found]
        return None

    def __contains__(self, key: Any) -> bool:
        return key in self._pages.get(key >> PAGE_BITS, ())

    def __setitem__(self, key: int, value: V) -> None:
        try:
            self._pages[key >> PAGE_BITS][key] = value
        except KeyError:
            self._pages[key >> PAGE_BITS] = {key: value}

    def take(self, key: int) -> V | None:
        """Removes a key, if it is there, and returns its value."""
        if not (page := self._pages.get(key >> PAGE_BITS)):
            return None
        value = page.pop(key, None)
        if not page:
            del self._pages[key >> PAGE_BITS]
        return value

    def __delitem__(self, key: int) -> None:
        page = self._pages[key >> PAGE_BITS]
        del page[key]
        if not page:
            del self._pages[key >> PAGE_BITS]

    def __iter__(self) -> Iterator[int]:
        return chain.from_iterable(self._pages.values())

    def __len__(self) -> int:
        return sum(map(len, self._pages.values()))

    def __bool__(self) -> bool:
        return bool(self._pages)

    def has_any(self, keys: set[int]) -> bool:
        numbers = {key >> PAGE_BITS for key in keys}
        return not all(self._pages.get(number, {}).keys().isdisjoint(keys) for number in numbers)

    def values(self) -> Iterator[V]:  # type: ignore[override]
        return chain.from_iterable(map(dict.values, self._pages.values()))

    def pages(self) -> Iterator[list[V]]:
        """The values, a few thousand at a time. The map may change between one and the next."""
        for number in list(self._pages):
            if page := self._pages.get(number):
                yield list(page.values())
