"""Which of Dask's expressions is which of the operations in `exact`. Any other is left whole."""

from __future__ import annotations

import re
from typing import Any

import pandas as pd
from dask.dataframe.dask_expr import _accessor, _expr, _shuffle
from pandas.api.types import is_scalar

from slackwater.dask_compat.exact import Check, Operation
from slackwater.dask_compat.exchanges.merges import is_constant
from slackwater.dask_compat.lookups.planning import Mapper

_EXPRESSIONS = {
    Operation.MOVE: "Projection Assign Drop RenameFrame RenameSeries ColumnsSetter RenameAxis "
    "ToFrame ToFrameIndex ToSeriesIndex ClearDivisions",
    Operation.FILTER: "Filter",
    Operation.NULLS: "IsNa NotNull DropnaFrame DropnaSeries",
    Operation.COMPARE: "EQ NE LT LE GT GE Between EQSeries NESeries LTSeries LESeries GTSeries "
    "GESeries EQFrame NEFrame LTFrame LEFrame GTFrame GEFrame",
    Operation.LOGIC: "And Or XOr Invert",
    Operation.ARITHMETIC: "Add Sub Mul Div FloorDiv Mod MethodOperator",
    Operation.ROUND: "Round Abs Neg Pos",
    Operation.REPLACE: "Fillna Where Mask Clip",
    Operation.ISIN: "Isin",
    Operation.MAP: "Map",
    Operation.CAST: "AsType ArrowStringConversion",
    Operation.TO_TIME: "ToDatetime ToTimedelta",
}
_OPERATIONS = {
    getattr(_expr, name): each for each, names in _EXPRESSIONS.items() for name in names.split()
}
_METHODS = "add sub mul div divide truediv floordiv mod"  # and each with an r before it
_ACCESSORS = {
    ("str", Operation.TEXT_TEST): "contains startswith endswith match fullmatch",
    ("str", Operation.TEXT): "len lower upper capitalize casefold swapcase title normalize strip "
    "lstrip rstrip removeprefix removesuffix slice slice_replace get __getitem__ center ljust "
    "rjust pad zfill count extract findall split rsplit join isalnum isalpha isdecimal "
    "isdigit islower isnumeric isspace istitle isupper",
    # Not of objects: Dask would call the series' own `replace` on a part that has no text.
    ("str", Operation.REPLACE): "replace",
    ("dt", Operation.TIME): "year quarter month day hour minute second microsecond nanosecond "
    "date time dayofweek day_of_week weekday dayofyear day_of_year days_in_month daysinmonth "
    "is_leap_year is_month_start is_month_end is_quarter_start is_quarter_end is_year_start "
    "is_year_end days seconds microseconds nanoseconds total_seconds day_name month_name "
    "normalize floor ceil round strftime tz_convert",
}
ATTRIBUTES = {
    (accessor, name): each
    for (accessor, each), names in _ACCESSORS.items()
    for name in names.split()
}
_WITH_PATTERNS = "contains", "match", "fullmatch", "replace", "count"
# For these, pandas takes Python's engine or Arrow's by what the whole column holds.
_BY_EITHER_ENGINE = re.compile(r"\\[wWdDbB]|\$")


def check_of(expr: Any) -> Check | None:
    """None unless each row of its result follows from that row alone, and keeps its label."""
    if type(expr) is _expr.Index:
        return Check(Operation.MOVE)
    if type(expr) is _shuffle.AssignPartitioningIndex:
        if type(keys := expr.partitioning_index) is not list:
            return None
        chosen = (None,) if expr.index_shuffle else tuple(keys)  # None is no column's label
        return Check(Operation.HASH, _keys([expr.frame]), columns=chosen)
    operation = _operation_of(expr)
    if operation is None or not isinstance(expr._meta, pd.DataFrame | pd.Series):
        return None
    rows = [each for each in expr.dependencies() if not is_constant(each)]
    constants = [each for each in expr.dependencies() if is_constant(each)]
    if not (_has_plain_operands(expr, operation) and _are_matched_by_row(expr, rows)):
        return None
    if operation is Operation.ISIN:
        among = expr.operand("values")
        is_given = isinstance(among, _expr.Expr) and is_constant(among)
        return Check(operation, _keys(rows), among=_keys([among])[0]) if is_given else None
    if operation is Operation.MAP:
        return Check(operation, _keys(rows))
    if operation is Operation.FILTER:
        rows = [expr.predicate]
    is_by_column = type(expr) is _expr.Fillna and type(expr.value) is dict
    columns = tuple(expr.value) if is_by_column else None
    return Check(operation, _keys(rows), _keys(constants), columns=columns)


def _keys(exprs: list[Any]) -> tuple[Any, ...]:
    return tuple((each._name, 0) for each in exprs)


def _operation_of(expr: Any) -> Operation | None:
    if type(expr) in (_accessor.PropertyMap, _accessor.FunctionMap):
        return ATTRIBUTES.get((expr.accessor, expr.attr))
    if type(expr) is _expr.MethodOperator:
        is_listed = expr.operand("name").removeprefix("r") in _METHODS.split()
        return Operation.ARITHMETIC if is_listed else None
    return _OPERATIONS.get(type(expr))


def _has_plain_operands(expr: Any, operation: Operation) -> bool:
    """Those that are not expressions. A list or an array would be matched with the rows."""
    kind, given = type(expr), [e for e in expr.operands if not isinstance(e, _expr.Expr)]
    if kind is _accessor.FunctionMap:
        return _is_plain_call(expr, expr.operand("args"), expr.operand("kwargs"))
    if kind is _expr.ToDatetime:  # or a row's format, or its offset, may be an earlier row's
        return "%" in ((expr.operand("kwargs") or {}).get("format") or "")
    if kind is _expr.Map:
        return expr.ndim == 1 and type(expr.operand("arg")) in (dict, Mapper)
    if kind is _expr.Filter:
        return not given
    if kind in (_expr.Fillna, _expr.Round) and expr.ndim == 2 and list(map(type, given)) == [dict]:
        given = list(given[0].values())
    elif operation is Operation.CAST:
        return True
    elif operation is Operation.NULLS or (
        operation is Operation.MOVE and kind not in (_expr.Assign, _expr.RenameSeries)
    ):
        return not any(map(callable, given))  # the rest name columns
    return all(map(is_scalar, given))


def _is_plain_call(expr: Any, args: Any, options: dict[str, Any]) -> bool:
    given = [*args, *options.values()]
    if not all(is_scalar(each) or type(each) in (slice, tuple) for each in given):
        return False
    if "infer" in [each for each in given if type(each) is str]:  # of a clock's change
        return False
    if expr.attr in ("split", "rsplit"):
        return bool(expr.ndim == 1)
    is_pattern = options.get("regex", expr.attr != "replace" or len(args) > 2)
    if expr.attr in _WITH_PATTERNS and is_pattern:
        return not _BY_EITHER_ENGINE.search(str(args[0] if args else options.get("pat")))
    return True


def _are_matched_by_row(expr: Any, rows: list[Any]) -> bool:
    """Beside a frame, a series' labels are mostly taken for columns."""
    if type(expr) is _expr.Filter:
        return bool(expr.predicate.ndim == 1)
    if type(expr) is _expr.Assign or len({each.ndim for each in rows}) < 2:
        return True
    return "axis" in expr._parameters and expr.operand("axis") in (0, "index")
