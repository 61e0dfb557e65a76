"""Stores a numpy masked array with all that decides how it acts."""

from __future__ import annotations

from typing import Any


def reduce(array: Any) -> Any:
    """NumPy's own pickle softens a hard mask, fills in an absent one, and closes gaps."""
    import numpy as np

    hooks = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
    if any(getattr(type(array), each) is not getattr(np.ma.MaskedArray, each) for each in hooks):
        return NotImplemented
    copied = {"_optinfo", "_basedict", *array._optinfo}  # from its data, such as a memmap's file
    attributes = {name: each for name, each in vars(array).items() if name not in copied}
    return load, (type(array), np.ndarray.view(array, np.ndarray), attributes)


def load(kind: type, data: Any, attributes: dict[str, Any]) -> Any:
    """Stored results name this function."""
    array = data.view(kind)
    vars(array).update(attributes)
    return array


def former_meaning(array: Any) -> Any:
    """In state folders 1 to 3, the meaning of a value with masked arrays hashes this pickle."""
    import numpy as np

    if array.dtype.hasobject or type(array).__name__ != "MaskedArray":
        return NotImplemented
    shown = np.asarray(array.filled(np.zeros((), array.dtype)))
    return type(array), (shown, array.mask, array._fill_value)
