"""Which kinds of job each of the three clients draws from, for each kind of work."""

from __future__ import annotations

from faults import actors, behaviour, jobs, lake, outgrown, outside, saved, tables, together, webs
from faults.jobs import Kind

HEAVY: list[Kind] = [jobs.nightly, jobs.nightly, jobs.nightly, jobs.storm]
LIGHT: list[Kind] = [
    *(jobs.chain, jobs.objects, jobs.held_objects, jobs.futures, jobs.scattered),
    *(jobs.fit, jobs.fit, jobs.seen_fit),
]
HABITS: list[Kind] = [
    *(saved.publish, saved.read_published) * 3,
    *(saved.persisted, saved.use_original, saved.use_original),
    *(behaviour.stateful, behaviour.hot_object, behaviour.growing, behaviour.uploaded),
    *(behaviour.written, behaviour.abandoned, behaviour.fired, behaviour.cancelled),
]
TOGETHER: list[Kind] = [
    *(together.locked, together.queued, together.variable, together.nested) * 2,
    *(together.iterated, together.set_up, together.guest, together.ranks, together.serialised),
]
_WEBS: list[Kind] = [webs.web, webs.failing_web, webs.dropped_web, webs.many_fits]
_MOVES: list[Kind] = [tables.join, tables.shuffle, tables.group_by, tables.rechunk]
_OUTSIDE: list[Kind] = [outside.exported, outside.appended, outside.snapshot]
# These need a folder that clients and workers share.
NEED_FOLDER = (
    *(behaviour.written, behaviour.fired, together.locked, together.serialised),
    *(lake.round_trip, outgrown.one_large_partition, *_OUTSIDE),
    *(actors.dropped_calls, outside.lingering),
)

MIXES: dict[str, list[list[Kind]]] = {
    "graphs": [HEAVY, LIGHT * 3 + HABITS, HABITS],
    "oversized": [LIGHT, LIGHT, HABITS],
    "tables": [
        [*_MOVES, tables.join, tables.sort, tables.sort, jobs.nightly],
        [*_MOVES, tables.bag_groups, tables.bag_groups, jobs.storm],
        LIGHT + HABITS,
    ],
    "lake": [
        [lake.round_trip, lake.round_trip, lake.lookups],
        [lake.lookups, lake.unordered_lookups],
        [lake.unordered_lookups, jobs.nightly],
    ],
    "outgrown": [[outgrown.one_large_partition], [outgrown.paged], LIGHT],
    "shuffles": [[tables.chained_rechunks], [*_MOVES, tables.sort], LIGHT],
    "together": [[*TOGETHER, jobs.nightly, jobs.nightly], TOGETHER, TOGETHER + HABITS],
    "kept": [[saved.use_original], [jobs.scattered, jobs.seen_fit, jobs.nightly], HABITS],
    "webs": [
        [*_WEBS, jobs.nightly, jobs.storm],
        [*_WEBS, *[webs.half_seeded] * 3],
        [*_WEBS, jobs.chain, jobs.objects, jobs.collection, saved.persisted],
    ],
    "outside": [[outside.steady, jobs.chain], _OUTSIDE, [*_OUTSIDE, behaviour.written, jobs.fit]],
    "actors": [
        [jobs.nightly, behaviour.growing, outside.lingering],
        [actors.ordered_calls, actors.dropped_calls],
        [actors.ordered_calls, actors.shared_actor, actors.dropped_calls],
    ],
    "crowded": [
        [tables.spilling_exchange],
        [behaviour.large_hot_object, behaviour.hot_object, tables.join],
        [*HABITS, together.nested],
    ],
    "large": [
        [jobs.large_results],
        [jobs.large_copies],
        [jobs.crowd, jobs.crowd, jobs.collection, jobs.fit],
    ],
    "wide": [
        [jobs.wide_nightly],
        [behaviour.large_hot_object, tables.join, tables.rechunk],
        LIGHT + HABITS,
    ],
}
KINDS = {kind.__name__: kind for mix in MIXES.values() for kinds in mix for kind in kinds}
