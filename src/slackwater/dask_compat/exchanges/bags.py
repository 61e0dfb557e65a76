"""A bag's `groupby` as an exchange."""

from __future__ import annotations

import operator
from functools import partial
from typing import Any

from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize

from slackwater.dask_compat.diverting import by_name, divert
from slackwater.dask_compat.exchanges.layers import ExchangeLayer
from slackwater.dask_compat.exchanges.stages import MAX_BRANCH, count_stages
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.twins import stands_for
from slackwater.exchange import bags
from slackwater.exchange.declaring import Meeting, Section, declare


def install(module: Any) -> None:
    divert(module.Bag.groupby, _groupby)
    divert(module.lazify_task, _lazify)


def _groupby(original: Any, *args: Any, **kwargs: Any) -> Any:
    given = by_name(original, args, kwargs)
    if not is_on() or given.get("method") or given.get("shuffle") not in (None, "tasks", "p2p"):
        return original(*args, **kwargs)
    bag, grouper = given["self"], given["grouper"]
    stages, splits = count_stages(bag.npartitions, given.get("max_branch"))
    count = splits**stages
    from dask.bag.core import groupby_tasks

    # Dask's own name, which seeds the sampling of a later sort.
    hasher, branch = (groupby_tasks.__defaults__ or ())[0], given.get("max_branch") or MAX_BRANCH
    name = f"shuffle-{tokenize(bag, grouper, hasher, branch)}"
    dasks = partial(groupby_tasks, bag, grouper, max_branch=branch)
    if not callable(grouper):  # a field or a list of fields, as Dask's "disk" method takes
        grouper = operator.itemgetter(*grouper if isinstance(grouper, list) else [grouper])
    cuts = [Task(None, bags.cut, TaskRef(key), grouper, count) for key in bag.__dask_keys__()]
    joins = {output: ((name, output), bags.join, grouper) for output in range(count)}
    layer = ExchangeLayer(declare(name, cuts, joins, count))
    graph = HighLevelGraph.from_collections(name, layer, [bag])
    return stands_for(type(bag)(graph, name, count), dasks)


def _lazify(original: Any, task: Any, start: bool = True) -> Any:
    """A bag's optimiser would rebuild these as plain tasks."""
    return task if isinstance(task, Meeting | Section) else original(task, start)
