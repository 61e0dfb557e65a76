"""Runs one flow in each way that reaches Slackwater, with a Prefect server of its own."""

import json
import sys

import dask.array as da
from prefect import flow, task
from prefect.testing.utilities import prefect_test_harness
from prefect_dask import DaskTaskRunner, get_dask_client

import slackwater


@task
def increment(number):
    return number + 1


@task
def add_up(numbers):
    with get_dask_client() as client:
        return int(client.compute(da.from_array(numbers, chunks=1).sum()).result())


@task
def fail():
    raise KeyError(slackwater.get_worker().name)


def night():
    total, failure = add_up.submit(increment.map(range(3))), fail.submit()
    return total.result(), repr(failure.result(raise_on_failure=False))


if __name__ == "__main__":
    address, report = sys.argv[1:]
    options = {"n_workers": 1, "memory_limit": "1GiB"}
    runners = (
        DaskTaskRunner(address=address, performance_report_path=report),
        DaskTaskRunner(cluster_class="slackwater.LocalCluster", cluster_kwargs=options),
    )
    with prefect_test_harness(server_startup_timeout=240):
        answers = [flow(night, task_runner=runner)() for runner in runners]
    print(json.dumps(answers))
