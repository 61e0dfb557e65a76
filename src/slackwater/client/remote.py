"""Names the workers' own functions in a task, without importing them here."""

from __future__ import annotations

import pkgutil
from typing import Any


class Remote:
    """It is unpickled as what it names."""

    def __init__(self, path: str) -> None:
        self._path, self.__name__ = path, path.partition(":")[2]

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return pkgutil.resolve_name(self._path)(*args, **kwargs)

    def __reduce__(self) -> Any:
        return pkgutil.resolve_name, (self._path,)
