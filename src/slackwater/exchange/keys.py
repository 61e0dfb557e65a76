"""Turns a join's keys into words and text that are equal just where pandas finds the keys equal.

Stored indexes name this module.
"""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from pandas.api.types import is_object_dtype

from slackwater.exchange.columns import same_dtype
from slackwater.exchange.native import call

EXACT_IN_A_FLOAT = 2**53
_TEXT = "text"
_STRINGS = frozenset({str, np.str_})
_NULLS = frozenset({type(None), float, type(pd.NA)})


class UnlikeKeysError(Exception):
    """pandas has rules of its own for comparing these."""


@dataclass(slots=True, frozen=True)
class Words:
    values: Any  # contiguous int64

    def __len__(self) -> int:
        return len(self.values)

    def mix_into(self, hashes: Any) -> None:
        call("hash_words", len(self), self.values, hashes)

    def confirm(self, known: Any, groups: Any) -> None:
        """Sets to -1 each of `groups` whose value among the `known` is not its row's."""
        groups[known.values[groups] != self.values] = -1

    def take(self, rows: Any) -> Words:
        return Words(self.values[rows])


@dataclass(slots=True, frozen=True)
class Text:
    offsets: Any  # int64, and one more than the rows
    data: Any

    @classmethod
    def of(cls, array: Any) -> Text:
        """From Arrow's large strings."""
        _, offsets, data = array.buffers()
        ends = np.frombuffer(offsets, np.int64, len(array) + 1, 8 * array.offset)
        used = np.frombuffer(data or b"", np.uint8)[ends[0] : ends[-1]]
        return cls(ends - ends[0] if ends[0] else ends, used)

    def __len__(self) -> int:
        return len(self.offsets) - 1

    def mix_into(self, hashes: Any) -> None:
        call("hash_text", len(self), self.offsets, self.data, hashes)

    def confirm(self, known: Any, groups: Any) -> None:
        call("confirm_text", len(self), self.offsets, self.data, known.offsets, known.data, groups)

    def take(self, rows: Any) -> Text:
        return Text.of(self.as_arrow().take(rows))

    def as_arrow(self) -> Any:
        buffers = [None, pa.py_buffer(self.offsets), pa.py_buffer(self.data)]
        return pa.Array.from_buffers(pa.large_string(), len(self), buffers)


Part = Words | Text


def keys_of(frame: Any, labels: Any) -> list[Any]:
    """The arrays that a merge on these columns or levels compares. None stands for the index."""
    if labels is None:
        if isinstance(frame.index, pd.MultiIndex):
            raise UnlikeKeysError
        return [frame.index._values]
    try:
        listed = labels if isinstance(labels, list) else [labels]
        return [frame._get_label_or_level_values(each) for each in listed]
    except (KeyError, TypeError, ValueError):  # the merge will say what is wrong
        raise UnlikeKeysError from None


def kind_of(values: Any) -> Any:
    """Of a table's key: what `converted` needs to know of it."""
    dtype = values.dtype
    if isinstance(dtype, pd.CategoricalDtype) or (is_object_dtype(dtype) and pd.isna(values).any()):
        raise UnlikeKeysError  # codes are quick to join, and None is not always the same as NaN
    return _TEXT if _is_text(dtype) else dtype


def converted(values: Any, kind: Any) -> tuple[Part, Any]:
    """To be compared with a table's key of that kind, with a mask of the nulls if there are any.

    Nulls have one value. A float is also null beside integers if it is not a whole number.
    """
    dtype = values.dtype
    if isinstance(kind, str):
        return text_of(values)
    if isinstance(kind, pd.ArrowDtype) and dtype == kind:
        return _arrow_numbers(values.__arrow_array__())
    if _are_integers(dtype, kind):
        if isinstance(values, np.ndarray):
            return _words(values), None
        nulls = values.isna()
        return _words(
            values.to_numpy(dtype.numpy_dtype, na_value=0)
        ), nulls if nulls.any() else None
    if isinstance(kind, np.dtype | pd.DatetimeTZDtype) and dtype == kind and kind.kind in "bmM":
        return _words(values if kind.kind == "b" else values.view("i8")), None
    if _is_number(dtype) and _is_number(kind) and "f" in (dtype.kind, kind.kind):
        return _floats(values, kind)
    raise UnlikeKeysError


def roughly(values: Any) -> tuple[str, Part]:
    """Its family, and a form in which equal keys of that family agree, whatever their types."""
    dtype = values.dtype
    if _is_text(dtype) or isinstance(dtype, pd.CategoricalDtype):
        return _TEXT, text_of(values)[0]
    if isinstance(dtype, np.dtype) and dtype.kind in "iu":
        return "numbers", Words(values.astype(np.float64).view(np.int64))
    if _is_number(dtype):
        return "numbers", _floats(values, dtype)[0]
    if _are_integers(dtype):
        return roughly(values.to_numpy(np.float64, na_value=np.nan))
    return str(dtype), converted(values, dtype)[0]


def are_rounded(parts: Iterable[Any]) -> bool:
    """Whether `duplicated` may take unequal values of this column for equal.

    It compares Arrow's integers as floats, if one is null.
    """
    has_null = has_large = False
    for part in parts:
        if not (isinstance(part.dtype, pd.ArrowDtype) and part.dtype.kind in "iu"):
            continue
        has_null |= part.hasnans
        has_large |= bool(part.count()) and max(-part.min(), part.max()) >= EXACT_IN_A_FLOAT
    return has_null and has_large


def can_be_cast(one: Any, other: Any, is_blended: bool) -> bool:
    """Whether a slice's keys match as the whole's do, and are the whole's once they have its type.

    The merged column `is_blended` if it may have keys from both sides.
    """
    if same_dtype(one.dtype, other.dtype):
        return True
    pair = [getattr(each.dtype, "categories", each) for each in (one, other)]
    kinds = {each.dtype.kind for each in pair}
    if kinds == {"i", "u"} or ("f" in kinds and len(kinds) > 1):  # integers are taken as floats
        has_short = any(each.dtype.kind == "f" and each.dtype.itemsize < 8 for each in pair)
        most = 2**24 if has_short else 2**53
        integers = (each.dropna() for each in pair if each.dtype.kind in "iu")
        if any(len(each) and max(-int(each.min()), int(each.max())) >= most for each in integers):
            return False
    kinds = {one.dtype.kind, other.dtype.kind}
    are_texts = all(isinstance(each.dtype, pd.StringDtype) for each in (one, other))
    return not is_blended or are_texts or kinds <= set("iuf") or kinds in ({"M"}, {"m"})


def is_arrow_text(values: Any) -> bool:
    return isinstance(values, pd.arrays.ArrowExtensionArray) and _is_text(values.dtype)


def _is_text(dtype: Any) -> bool:
    if isinstance(dtype, pd.ArrowDtype):
        return dtype.pyarrow_dtype in (pa.string(), pa.large_string())
    return isinstance(dtype, pd.StringDtype) or is_object_dtype(dtype)


def _is_number(dtype: Any) -> bool:
    return isinstance(dtype, np.dtype) and (dtype.kind in "iu" or dtype in ("f4", "f8"))


def _are_integers(*dtypes: Any) -> bool:
    """NumPy's or nullable ones. pandas may cut a signed one short, to match an unsigned one."""
    if any(isinstance(each, pd.ArrowDtype | pd.SparseDtype) for each in dtypes):
        return False
    plain = [getattr(each, "numpy_dtype", each) for each in dtypes]
    return {each.kind if isinstance(each, np.dtype) else "" for each in plain} in ({"i"}, {"u"})


def _words(values: Any) -> Words:
    return Words(np.ascontiguousarray(values, np.int64))


def _floats(values: Any, kind: Any) -> tuple[Words, Any]:
    numbers = values.astype(np.float64)
    if values.dtype.kind != kind.kind and (np.abs(numbers) >= EXACT_IN_A_FLOAT).any():
        raise UnlikeKeysError
    if kind.kind == "f":  # with one zero and one NaN
        return Words(np.where(np.isnan(numbers), np.nan, numbers + 0.0).view(np.int64)), None
    nulls = numbers != np.floor(numbers)
    if kind.kind == "u":
        nulls |= numbers < 0
    numbers[nulls] = 0
    return _words(numbers), nulls


def _arrow_numbers(column: Any) -> tuple[Words, Any]:
    if not (pa.types.is_integer(column.type) or pa.types.is_temporal(column.type)):
        raise UnlikeKeysError
    array = column.combine_chunks()
    if array.type.bit_width > 64:  # an interval
        raise UnlikeKeysError
    numbers = array.view(pa.type_for_alias(f"int{array.type.bit_width}"))
    return _words(numbers.fill_null(0).to_numpy()), _nulls(array)


def text_of(values: Any) -> tuple[Text, Any]:
    array = _strings(values)
    return Text.of(array.fill_null("") if array.null_count else array), _nulls(array)


def _strings(values: Any) -> Any:
    if isinstance(values, pd.Categorical):
        codes = pa.array(values.codes, mask=values.codes < 0)
        return _strings(values.categories._values).take(codes)
    if not _is_text(values.dtype):
        raise UnlikeKeysError
    if isinstance(values, pd.arrays.ArrowExtensionArray):
        column = values.__arrow_array__().cast(pa.large_string())
        return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
    objects = np.asarray(values)
    if not set(map(type, objects)) <= _STRINGS | _NULLS:
        raise UnlikeKeysError
    try:
        return pa.array(objects, pa.large_string(), from_pandas=True)
    except (pa.ArrowException, UnicodeError):  # a float that is a number, or a lone surrogate
        raise UnlikeKeysError from None


def _nulls(array: Any) -> Any:
    return array.is_null().to_numpy(zero_copy_only=False) if array.null_count else None
