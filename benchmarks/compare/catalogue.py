"""The workloads by name. Each is imported only when it is asked for."""

from __future__ import annotations

import importlib

from slackwater.bench.workload import Workload

SYNTHETIC = {
    "nightly": ".workloads.graphs:Nightly",
    "waves": ".workloads.replicas:Waves",
    "storm": ".workloads.graphs:Storm",
    "hot-keys": ".workloads.replicas:HotKeys",
    "latency": ".workloads.overhead:Latency",
    "tiny-tasks": ".workloads.overhead:TinyTasks",
    "scatter": ".workloads.calls:Scatter",
    "queueing": ".workloads.calls:Queueing",
    "nested": ".workloads.calls:Nested",
    "fairness": ".workloads.fairness:Fairness",
    "real-size": ".workloads.graphs:RealSize",
}
REALISTIC = {
    "skewed-join": ".realistic.frames:SkewedJoin",
    "group-by": ".realistic.frames:GroupBy",
    "sort": ".realistic.frames:Sort",
    "rechunk": ".realistic.arrays:Rechunk",
    "iterative-fit": ".realistic.arrays:IterativeFit",
    "text": ".realistic.objects:Text",
    "heavy-tail": ".realistic.objects:HeavyTail",
}
EXCHANGES = {
    "join": ".realistic.exchanges:Join",
    "transpose": ".realistic.exchanges:Transpose",
    "large-sort": ".realistic.tables:LargeSort",
    "string-join": ".realistic.tables:StringJoin",
    "zipf-join": ".realistic.tables:ZipfJoin",
    "many-groups": ".realistic.tables:ManyGroups",
}
STREAMS = {
    "many-inputs": ".realistic.streams:ManyInputs",
    "cumsum": ".realistic.streams:Cumsum",
    "overlap": ".realistic.streams:Overlap",
    "climatology": ".realistic.streams:Climatology",
    "square-product": ".realistic.streams:SquareProduct",
    "persist-loop": ".realistic.streams:PersistLoop",
    "nearly-full-loop": ".realistic.streams:NearlyFullLoop",
    "slow-storage": ".realistic.streams:SlowStorage",
}
NIGHTS = {
    "sessions": ".nights.sessions:Sessions",
    "anomalies": ".nights.anomalies:Anomalies",
    "blocks": ".nights.blocks:Blocks",
}
HOT = {
    "broadcast": ".workloads.hot:Broadcast",
    "lookup": ".workloads.hot:Lookup",
    "scoring": ".workloads.hot:Scoring",
    "records": ".workloads.records:Records",
    "forest": ".workloads.hot:Forest",
}
ORDINARY = {
    "json-events": ".ordinary.bags:JsonEvents",
    "web-logs": ".ordinary.bags:WebLogs",
    "bigrams": ".ordinary.bags:Bigrams",
    "inverted-index": ".ordinary.bags:InvertedIndex",
    "baskets": ".ordinary.bags:Baskets",
    "bootstrap": ".ordinary.bags:Bootstrap",
    "backtests": ".ordinary.bags:Backtests",
    "small-csvs": ".ordinary.frames:SmallCsvs",
    "clean-text": ".ordinary.frames:CleanText",
    "explore": ".ordinary.frames:Explore",
    "pivot": ".ordinary.frames:Pivot",
    "resample": ".ordinary.frames:Resample",
    "enrich": ".ordinary.frames:Enrich",
    "apply-by-group": ".ordinary.frames:ApplyByGroup",
    "invoices": ".ordinary.frames:Invoices",
    "wide-features": ".ordinary.frames:WideFeatures",
    "sparse-text": ".ordinary.models:SparseText",
    "grid-search": ".ordinary.models:GridSearch",
    "predict": ".ordinary.models:Predict",
    "components": ".ordinary.models:Components",
    "cohorts": ".ordinary.notebooks:Cohorts",
    "outliers": ".ordinary.notebooks:Outliers",
    "means": ".ordinary.notebooks:Means",
    "cells": ".ordinary.notebooks:Cells",
    "duplicates": ".ordinary.notebooks:Duplicates",
    "online": ".ordinary.notebooks:Online",
    "trends": ".ordinary.notebooks:Trends",
    "selection": ".ordinary.notebooks:Selection",
}
TPCH = {f"tpch-{number}": f".tpch.queries:Q{number}" for number in range(1, 23)}
WORKLOADS = SYNTHETIC | REALISTIC | EXCHANGES | STREAMS | NIGHTS | HOT | ORDINARY | TPCH
WORKLOADS["tpch-suite"] = ".tpch.suite:Suite"
GROUPS = {
    "realistic": [*REALISTIC],
    "exchanges": [*EXCHANGES],
    "streams": [*STREAMS],
    "nights": [*NIGHTS],
    "hot": [*HOT],
    "ordinary": [*ORDINARY],
    "tpch": [*TPCH],
    "all": [*WORKLOADS],
}


def workload_class(name: str) -> type[Workload]:
    module, _, kind = WORKLOADS[name].partition(":")
    found: type[Workload] = getattr(importlib.import_module(module, __package__), kind)
    return found
