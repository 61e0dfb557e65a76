"""The ordinary jobs run, and their answers are checked."""

import json
from dataclasses import replace

import pytest

from benchmarks.compare.catalogue import ORDINARY, workload_class


def test_each_gives_on_a_cluster_what_it_gives_alone(fleet, tmp_path):
    pytest.importorskip("sklearn")
    client = fleet.start(1, cap="2GiB", slots=2)
    for name in ORDINARY:
        kind = workload_class(name)
        job = kind(replace(kind.default_size, scale=0.02, data=str(tmp_path)))
        job.files = min(job.files, 8)
        expected = job.reference()
        assert job.agrees(job.run(client), expected), name
        assert not job.agrees(json.dumps([1.01 * n + 1 for n in json.loads(expected)]), expected)
