"""A dataframe's shuffles as exchanges: under merges, sorts, `set_index` and wide group-bys.

Expressions keep their names, since Dask seeds its sampling of divisions with them. Only the graph
that is made from them changes.
"""

from __future__ import annotations

from collections.abc import Hashable
from functools import partial
from importlib import import_module
from itertools import accumulate, chain, pairwise
from operator import getitem
from typing import Any, NamedTuple

from dask._expr import Expr, HLGExpr
from dask.task_spec import Alias, DataNode, List, Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.stages import MAX_BRANCH, count_stages
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.expansion.folded import (
    each_of,
    folding,
    item,
    stays_folded,
    take_layers,
    unfolded,
)
from slackwater.exchange.declaring import Unopened, declare

Layer = dict[Hashable, Any]
Parts = dict[str, list[list[Any]]]  # by a frame's name, the keys of each partition's files

_SHUFFLES = ("SimpleShuffle", "TaskShuffle", "DiskShuffle")
_REPARTITIONS = ("RepartitionToMore", "RepartitionSize")
_SIDE = "side-"  # before the name of a shuffle whose outputs are left unopened
_NO_INDEX = "rows-"  # before the name of an expression whose partitions lack their real index


class _Sources(NamedTuple):
    """The frames whose partitions an exchange takes in another form, by their names."""

    files: Parts
    spooled: dict[str, str]  # the name of those that may be had in batches


def install(package: Any) -> None:
    divert(Expr.__dask_graph__, _graph)
    divert(package._shuffle.Shuffle._lower, _lower("method"))
    divert(package._merge.Merge._lower, _lower("shuffle_method"))
    divert(package._collection.FrameBase.shuffle, _shuffle)
    divert(import_module(f"{package.__name__}.io._delayed").FromDelayed._meta.func, _delayed_meta)


def _delayed_meta(original: Any, expr: Any) -> Any:
    from slackwater.dask_compat.batches.reading import meta_of_json

    meta = meta_of_json(expr) if expr.operand("meta") is None and is_on() else None
    return original(expr) if meta is None else meta


def _is_p2p(method: str | None) -> bool:
    from dask.utils import get_default_shuffle_method

    return is_on() and (method or get_default_shuffle_method()) == "p2p"


def _lower(parameter: str) -> Any:
    def route(original: Any, expr: Any) -> Any:
        if _is_p2p(expr.operand(parameter)):
            expr = expr.substitute_parameters({parameter: "tasks"})
        return original(expr)

    return route


def _shuffle(original: Any, *args: Any, **kwargs: Any) -> Any:
    """For "p2p", Dask would import `distributed` here, to refuse what that can't move."""
    given = by_name(original, args, kwargs)
    if _is_p2p(given.get("shuffle_method")):
        given["shuffle_method"] = "tasks"
    return original(**given)


def _graph(original: Any, top: Any) -> Any:
    if not is_on():
        return original(top)
    stays = stays_folded(top)
    with folding(*[top] * (stays and isinstance(top, HLGExpr))):  # a frame's may call users' code
        graph = _layers(top)
    # Once unfolded, its tasks still share their functions and arguments.
    return graph if stays else unfolded(graph, take_layers(graph))


def _layers(top: Any) -> Layer:
    from slackwater.dask_compat.batches.planning import Pipelines
    from slackwater.dask_compat.exchanges.files import Files
    from slackwater.dask_compat.exchanges.indexes import with_unused_index
    from slackwater.dask_compat.lookups.planning import expressions

    exprs = expressions(top)
    shuffles = {expr._name: expr for expr in exprs if type(expr).__name__ in _SHUFFLES}
    # Another graph may be merged with this one, so what has other contents needs other keys.
    bare = with_unused_index(
        exprs, {name for name, expr in shuffles.items() if _is_direct(expr, is_bare=True)}
    )
    sliced = (name for name, each in shuffles.items() if _can_be_sliced(each, name in bare))
    files = Files(exprs, [shuffles[name] for name in bare & shuffles.keys()])
    sinks = {each._name for each in exprs if _takes_batches(each, each._name in bare)}
    pipelines = Pipelines(exprs, {e: _side(e, e in bare) for e in sliced}, files.layers, sinks)
    sources = _Sources(files.parts, pipelines.renamed)
    graph: Layer = {}
    for expr in exprs:
        name, kind = expr._name, type(expr).__name__
        if name in files.layers:
            graph.update(files.layers[name])
        elif name in pipelines.sides:
            graph.update(_unopened(expr, name in bare, sources))
        elif name in shuffles:
            is_direct = _is_direct(expr, name in bare)
            graph.update(_direct(expr, name in bare, sources) if is_direct else _staged(expr))
        elif kind in _REPARTITIONS:
            graph.update(
                _with_splits_exchanged(expr._layer(), sources.spooled.get(expr.frame._name))
            )
        elif bare and any(each._name in bare for each in pipelines.inputs_of(expr)):
            graph.update(_on_bare(key, task, bare) for key, task in pipelines.layer(expr).items())
        elif kind != "_ExprSequence":  # whose layer is its operands' again
            graph.update(pipelines.layer(expr))
    return graph


def _takes_batches(expr: Any, is_bare: bool) -> bool:
    if type(expr).__name__ in _SHUFFLES:
        return _is_direct(expr, is_bare) and not _has_unknown_categories(expr.frame._meta)
    is_split = type(expr).__name__ in _REPARTITIONS and min(expr._nsplits) > 1
    return is_split and expr.frame.ndim > 0 and hasattr(expr.frame._meta, "iloc")


def _can_be_sliced(shuffle: Any, is_bare: bool) -> bool:
    repeats_outputs = len(set(shuffle._partitions)) < len(shuffle._partitions)
    is_plain = is_bare or (_is_direct(shuffle, False) and not _ignores_index(shuffle))
    return is_plain and not repeats_outputs


def _side(name: str, is_bare: bool) -> str:
    return _SIDE + _NO_INDEX * is_bare + name


def _unopened(shuffle: Any, is_bare: bool, sources: _Sources) -> Layer:
    from slackwater.exchange.slices import Side

    layer = _direct(shuffle, is_bare, sources)
    name = shuffle._name
    for place in each_of(shuffle.npartitions):
        output = layer.pop((_NO_INDEX * is_bare + name, place))
        key, options = (_side(name, is_bare), place), getattr(output.func, "keywords", {})
        layer[key] = Task(key, Side, *output.args, **options)
    return layer


def _with_splits_exchanged(layer: Layer, spooled: str | None) -> Layer:
    """Dask stores a partition's pieces as one dict, which each piece's task would load whole."""
    from dask.dataframe.core import split_evenly

    from slackwater.dask_compat.batches.shuffles import split_source
    from slackwater.exchange import frames

    calls = {key: task for key, task in layer.items() if type(task) is tuple}
    joins: dict[Any, dict[int, Any]] = {k: {} for k, c in calls.items() if c[0] is split_evenly}
    for key, call in calls.items():
        if call[0] is getitem:
            joins[call[1]][call[2]] = key, frames.open_piece
    for split, pieces in joins.items():
        _, source, count = layer.pop(split)
        cut = Task(None, frames.cut_evenly, TaskRef(source), int(count))
        if spooled:
            cut = Task(None, split_source, TaskRef((spooled, source[1])), int(count))
        layer |= declare("{}-{}".format(*split), [cut], pieces, int(count))
    return layer


def _on_bare(key: Any, task: Any, bare: set[str]) -> tuple[Hashable, Any]:
    def renamed(key: Any) -> Any:
        return (_NO_INDEX + key[0], *key[1:]) if key[0] in bare else key

    key = renamed(key)
    return key, task.substitute({each: renamed(each) for each in task.dependencies}, key=key)


def _stages(shuffle: Any) -> tuple[int, int]:
    sources = shuffle.frame.npartitions
    max_branch = (shuffle.options or {}).get("max_branch") or MAX_BRANCH
    few = min(len(shuffle._partitions), sources) <= max_branch
    if few or type(shuffle).__name__ != "TaskShuffle":
        return 1, sources
    return count_stages(sources, max_branch)


def _is_unknown(dtype: Any) -> bool:
    from dask.dataframe.utils import UNKNOWN_CATEGORIES

    if dtype.name != "category":
        return False
    return len(dtype.categories) == 0 or UNKNOWN_CATEGORIES in dtype.categories


def _has_unknown_categories(meta: Any) -> bool:
    return any(map(_is_unknown, [*meta.dtypes, *getattr(meta.index, "dtypes", [meta.index.dtype])]))


def _unknown_places(meta: Any) -> tuple[int, ...]:
    return tuple(place for place, dtype in enumerate(meta.dtypes) if _is_unknown(dtype))


def _cutting(cutter: Any, unknown: tuple[int, ...]) -> tuple[Any, ...]:
    """A source's function, and any arguments that come before its frame."""
    from slackwater.exchange import frames

    return (frames.cut_with_codes, cutter, unknown) if unknown else (cutter,)


def _declare_step(
    name: str, cuts: Any, joins: dict[Any, Any], count: int, unknown: tuple[int, ...]
) -> Layer:
    """One of Dask's steps. If some categories are `unknown`, each join also takes them, united."""
    from slackwater.exchange import dictionaries

    if not unknown:
        return declare(name, cuts, joins, count)
    united = TaskRef((f"categories-{name}", 0))
    joins = {output: (*join, united) for output, join in joins.items()}
    joins[count] = united.key, dictionaries.unite, unknown
    return declare(name, cuts, joins, count + 1, noted=1)


def _depends_on_values(shuffle: Any, is_bare: bool) -> bool:
    """Whether an output's types depend on the values of all the rows that it met on the way."""
    from slackwater.exchange.columns import is_inferred

    meta, keeps_index = shuffle.frame._meta, not (is_bare or _ignores_index(shuffle))
    return _has_unknown_categories(meta) or (keeps_index and is_inferred(meta.index))


def _is_direct(shuffle: Any, is_bare: bool) -> bool:
    """Whether one exchange can stand for all of Dask's stages."""
    return _stages(shuffle)[0] == 1 or not _depends_on_values(shuffle, is_bare)


def _parts_of_sources(shuffle: Any, is_bare: bool, files: Parts) -> list[list[Any]]:
    """Dask joins neighbours before a shuffle to fewer partitions, only to cut them up.

    They are cut as they come instead, so that they need neither be stored nor fit together.
    """
    frame = shuffle.frame
    if frame._name in files:
        return files[frame._name]
    if type(frame).__name__ != "RepartitionToFewer" or _depends_on_values(shuffle, is_bare):
        return [[key] for key in frame.__dask_keys__()]
    keys = frame.frame.__dask_keys__()
    return [keys[start:end] for start, end in pairwise(frame._partitions_boundaries)]


def _empty_source(shuffle: Any) -> Any:
    """Dask's description of a frame sometimes has rows, as after `value_counts`."""
    return shuffle.frame._meta.iloc[:0]


def _ignores_index(shuffle: Any) -> bool:
    """The "disk" method keeps the index even when told to ignore it."""
    return bool(shuffle.ignore_index) and type(shuffle).__name__ != "DiskShuffle"


def _shows_chunks(shuffle: Any) -> bool:
    """In sums of Arrow's floats. A sort's rows are taken again, into one chunk."""
    from slackwater.exchange.chunks import has_arrows_floats

    keys = shuffle.original_partitioning_index  # which may be an expression
    is_for_sort = isinstance(keys, str | list) and keys in ("_partitions", ["_partitions"])
    return has_arrows_floats(shuffle.frame._meta) and not is_for_sort


def _direct(shuffle: Any, is_bare: bool, forms: _Sources) -> Layer:
    from slackwater.dask_compat.batches.shuffles import cut_source
    from slackwater.exchange import frames, notes, summaries, surveys

    name = _NO_INDEX * is_bare + shuffle._name
    sources, count = shuffle.frame.npartitions, shuffle.npartitions_out
    meta, by = _empty_source(shuffle), shuffle.partitioning_index
    stages, splits = _stages(shuffle)
    route = notes.Route(sources, count, stages, splits, _ignores_index(shuffle) and not is_bare)
    # Told to ignore the index, Dask numbers the rows of each piece of its last stage from 0.
    index, together = frames.KEPT, splits ** (stages - 1)
    if is_bare or _ignores_index(shuffle):
        index = frames.DROPPED if is_bare or route.is_cut_again else splits
    wanted = [int(each) for each in shuffle._partitions]
    only = wanted if len(set(wanted)) < count else None
    layer: Layer = {}
    files, spooled = forms.files, forms.spooled.get(shuffle.frame._name)
    parts = _parts_of_sources(shuffle, is_bare, files)
    bounds = list(accumulate(map(len, parts), initial=0))
    is_one_step = stages == 1 and (bounds[-1] == sources or shuffle.frame._name in files)
    spans = [range(sources)] if is_one_step else summaries.spans(route, bounds)
    names, *places = zip(*chain.from_iterable(parts), strict=True)
    pieces = [source // together for source, each in enumerate(parts) for _ in each]
    span_of = [
        n for n, span in enumerate(spans) for _ in range(bounds[span.start], bounds[span.stop])
    ]
    counts = [count] + [0] * (bounds[-1] - 1)
    cuts: Layer = {}
    unknown = _unknown_places(meta)  # which Dask must then shuffle in one step
    for at in each_of(bounds[-1]):
        noted = (None,) if is_one_step else (route, item(span_of, at))
        given = by, meta, index, item(pieces, at), only, item(counts, at), *noted
        part = TaskRef((spooled or names[0], *(item(each, at) for each in places)))
        cutter = cut_source if spooled else frames.cut_encoded
        cuts[at] = Task(None, *_cutting(cutter, unknown), part, *given)
    label = name
    if spooled or shuffle.frame._name in files:
        kind, _, token = name.rpartition("-")
        label = f"{kind}-{tokenize(token, spooled or 'by file')}"
    survey = None if is_one_step else TaskRef((f"survey-{label}", 0))
    output_of: Any = frames.output_of
    if _shows_chunks(shuffle):
        output_of = partial(output_of, firsts=tuple(bounds[:-1:together]))
    joins: dict[Any, tuple[Any, ...]] = {}
    for place in (each_of if len(set(wanted)) == len(wanted) else range)(len(wanted)):
        if (output := item(wanted, place)) in joins:
            layer[name, place] = Alias((name, place), joins[output][0])
        else:
            joins[output] = (
                (name, place),
                Unopened(output_of),
                by,
                meta,
                index,
                output,
                survey,
            )
    if survey is None:
        return _declare_step(label, cuts, joins, count, unknown) | layer
    form = meta, index != frames.DROPPED
    if len(spans) == 1:
        joins[count] = survey.key, surveys.survey, route, bounds, *form
    else:
        keys = [(f"summary-{label}", place) for place in range(len(spans))]
        for place, (key, span) in enumerate(zip(keys, spans, strict=True)):
            own = route, bounds[span.start : span.stop + 1], span.start
            joins[count + len(spans) - 1 - place] = key, summaries.summarise, *own
        summed = List(*map(TaskRef, keys))
        layer[survey.key] = Task(survey.key, surveys.combine, summed, route, bounds, *form)
    plan = {"noted": len(spans), "may_mix": frames.may_mix}
    return declare(label, cuts, joins, count + len(spans), **plan) | layer


def _staged(shuffle: Any) -> Layer:
    """Dask's own stages, each as small exchanges."""
    from dask.dataframe.shuffle import shuffle_group_2, shuffle_group_get

    from slackwater.exchange import frames

    name, meta, by = shuffle._name, _empty_source(shuffle), shuffle.partitioning_index
    sources, count = shuffle.frame.npartitions, shuffle.npartitions_out
    stages, splits = _stages(shuffle)
    index = splits if _ignores_index(shuffle) else frames.KEPT
    layer: Layer = {(empty := f"empty-{name}"): DataNode(empty, meta)}
    keys: list[Any] = [*shuffle.frame.__dask_keys__(), *[empty] * (splits**stages - sources)]

    cutting = _cutting(frames.cut_encoded_by_digit, unknown := _unknown_places(meta))
    join = Unopened(frames.output_of), None, meta, index

    def exchange(label: str, inputs: list[Any], outputs: list[Any], *digit: int) -> None:
        cuts = [
            Task(None, *cutting, TaskRef(key), by, meta, index, piece, *digit)
            for piece, key in enumerate(inputs)
        ]
        joins = {at: (key, *join, at, None) for at, key in enumerate(outputs)}
        layer.update(_declare_step(f"{name}-{label}", cuts, joins, len(outputs), unknown))

    for stage in range(stages):
        made, step = [(f"stage-{name}", stage, at) for at in range(len(keys))], splits**stage
        for first in range(len(keys)):
            if first // step % splits == 0:
                group = slice(first, first + step * splits, step)
                exchange(f"{stage}-{first}", keys[group], made[group], sources, step, splits)
        keys = made
    if count != sources:  # with Dask's own tasks, since each piece is a whole output
        for at in range(sources):
            key = f"group-{name}", at
            options = by, _ignores_index(shuffle), count
            layer[key] = Task(key, shuffle_group_2, TaskRef(keys[at]), *options)
        keys = [(f"stage-{name}", stages, at) for at in range(count)]
        for at, key in enumerate(keys):
            layer[key] = Task(key, shuffle_group_get, TaskRef((f"group-{name}", at % sources)), at)
    for place, output in enumerate(shuffle._partitions):
        layer[name, place] = Alias((name, place), keys[output])
    return layer
