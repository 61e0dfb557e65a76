"""Writes jobs-4.tar.xz: half-written output, plugins and last leases, for `test_old_jobs`.

Run it with the Python of release 0.4: `python tests/upgrade/write_jobs.py jobs-4.tar.xz`.
"""

import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import old_jobs
from old_jobs import OUT, PARTS, ROWS

from slackwater import Client, LocalCluster
from slackwater.net.tokens import user_token

TOKEN = os.environ["SLACKWATER_TOKEN"] = "the token of the old folders"
os.environ["IS_WRITING_THE_FOLDER"] = "1"
target = Path(sys.argv[1]).absolute()


def half_made(client, function):
    """The later half waits for a worker that only a later version has."""
    needs = [{"LATER": 1} if at >= PARTS // 2 else {} for at in range(PARTS)]
    return [client.submit(function, at, resources=each) for at, each in enumerate(needs)]


def submit_jobs(client):
    parts = half_made(client, old_jobs.part)
    frame = dd.from_delayed(parts, meta=old_jobs.part(0), verify_meta=False)
    blocks = [
        da.from_delayed(dask.delayed(each), (ROWS,), int)
        for each in half_made(client, old_jobs.block)
    ]
    cleared = dask.delayed(old_jobs.clear)()
    writes = [dask.delayed(old_jobs.write)(each, at, cleared) for at, each in enumerate(parts)]
    jobs = {
        "cleared": dask.delayed(sum)(writes),
        "parquet": frame.to_parquet(f"{OUT}/parquet", compute=False),
        "shuffled": frame.shuffle("k").to_parquet(f"{OUT}/shuffled", compute=False),
        "csv": frame.to_csv(f"{OUT}/csv/*.csv", compute=False),
        "single": frame.to_csv(f"{OUT}/single.csv", single_file=True, compute=False),
        "sql": frame.to_sql("rows", f"sqlite:///{OUT}/rows.db", compute=False),
        "zarr": da.concatenate(blocks).to_zarr(f"{OUT}/zarr", compute=False),
    }
    client.publish_dataset(**{name: client.compute(job) for name, job in jobs.items()})


with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    os.chdir(folder)
    os.mkdir("out")
    settings = {"state_dir": f"{folder}/state", "restart": False}
    with LocalCluster(n_workers=0, **settings) as cluster, Client(cluster) as client:
        words = sys.executable, "-m", "slackwater", "worker", cluster.scheduler_address
        flags = "--slots=1", "--memory-limit=768MiB", "--drain-timeout=2"
        workers = [
            subprocess.Popen([*words, *flags, f"--name={name}", f"--spill-dir=spill-{name}"])
            for name in ("w0", "w1")
        ]
        client.wait_for_workers(2)
        client.upload_file(old_jobs.__file__)
        client.register_plugin(old_jobs.Greeting("OF_THE_OPERATOR"), name="operator's")
        client.ask("set_user", name="bob", ticket=11)
        bob = Client(cluster.scheduler_address, token=user_token(TOKEN, 11), set_as_default=False)
        bob.register_plugin(old_jobs.Greeting("OF_BOB"), name="bob's")
        bob.publish_dataset(bobs=bob.submit(os.getenv, "OF_BOB", resources={"LATER": 1}))

        submit_jobs(client)
        time.sleep(15)
        client.publish_dataset(leased=client.submit(old_jobs.outlast_the_scheduler))
        while not os.path.exists("out/began"):
            time.sleep(0.1)
        time.sleep(3)
        for process in (cluster.scheduler_process, *workers):
            process.terminate()
            process.wait()
        with tarfile.open(target, "w:xz") as archive:
            for name in ("state", "spill-w0", "spill-w1", "out"):
                archive.add(name)
        bob.close()
