"""One machine has no route to the bucket."""

import os

import dask.dataframe as dd
import pandas as pd
import pytest
from botocore.exceptions import EndpointConnectionError

from tests.deploy.processes import free_port
from tests.objects.store import Store


def test_its_reads_and_writes_go_to_another_machine_unless_that_repeats_something(
    fleet, monkeypatch, tmp_path
):
    with Store() as store:
        options = dict(store.options)
        routes = options.pop("endpoint_url"), f"http://127.0.0.1:{free_port()}"
        monkeypatch.setenv("AWS_ENDPOINT_URL", routes[0])
        fleet.scheduler()
        for index, route in enumerate(routes):
            fleet.environment |= {"AWS_ENDPOINT_URL": route, "AWS_MAX_ATTEMPTS": "1"}
            fleet.worker(f"w{index}", cap="1GiB", machine=index)
        client = fleet.client()
        client.wait_for_workers(2, timeout=120)
        on_the_cut = {"workers": ["w1"], "allow_other_workers": True}

        def look(note=None):
            import s3fs

            if note:
                with open(note, "a") as file:
                    file.write(os.environ["AWS_ENDPOINT_URL"] + "\n")
            return len(s3fs.S3FileSystem(**options).find("bucket/out", refresh=True))

        frame = dd.from_pandas(pd.DataFrame({"n": range(8)}), npartitions=8)
        writing = frame.to_parquet("s3://bucket/out", storage_options=options, compute=False)
        client.compute(writing).result(120)
        assert client.submit(look, **on_the_cut).result(120) == 8
        with pytest.raises(EndpointConnectionError):
            client.submit(look, pure=False, workers=["w1"]).result(120)
        with pytest.raises(EndpointConnectionError):
            client.submit(look, tmp_path / "note", **on_the_cut).result(120)
        assert (tmp_path / "note").read_text().split() == [routes[1]]
