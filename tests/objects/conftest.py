from functools import cache

import pytest

from slackwater import Client
from tests.objects.store import Store

s3fs = pytest.importorskip("s3fs")


@pytest.fixture(scope="module", autouse=True)
def cheap_clients():
    """Each test has a client of its own, which would read S3's models and the certificates."""
    import botocore.session
    from aiobotocore.httpsession import AIOHTTPSession

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(botocore.session, "create_loader", cache(botocore.session.create_loader))
        patch.setattr(AIOHTTPSession, "_build_verify_context", lambda _: False, raising=False)
        yield


@pytest.fixture(scope="package")
def client():
    size = {"n_workers": 1, "threads_per_worker": 1, "memory_limit": "2GiB"}
    with Client(**size, dashboard_address=None, set_as_default=False) as client:
        yield client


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
