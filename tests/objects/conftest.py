import pytest

from tests.objects.store import Store

s3fs = pytest.importorskip("s3fs")


@pytest.fixture
def store():
    with Store() as store:
        yield store


@pytest.fixture
def fs(store):
    return s3fs.S3FileSystem(**store.options)


@pytest.fixture
def small(monkeypatch):
    """So that small objects take many requests."""
    from slackwater.objects import clients, parquet, ranges, uploads

    sizes = {
        ranges: {"PIECE": 20_000, "LONGEST_SKIP": 3000},
        parquet: {"TAIL": 500, "SMALL": 5000},
        uploads: {"PART": 1000, "LARGEST_WHOLE": 1600, "MOST_BEHIND": 4000, "PARTS_A_SIZE": 6},
        clients: {"FIRST_WAIT_SECONDS": 0.0001},
    }
    for module, values in sizes.items():
        for name, value in values.items():
            monkeypatch.setattr(module, name, value)
