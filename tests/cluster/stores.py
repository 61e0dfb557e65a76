"""A folder and a bucket on a loopback S3 server, as a test sees them from outside."""

import contextlib
import os
import subprocess
import sys

import fsspec

SECRET = "dummy-secret-of-the-tests"
_SERVER = """
import logging, sys
from moto.server import ThreadedMotoServer
logging.disable()
(server := ThreadedMotoServer("127.0.0.1", 0, verbose=False)).start()
print(server.get_host_and_port()[1], flush=True)
sys.stdin.read()
"""


class Place:
    def __init__(self, url, env=None, **options):
        self.settings = {"store": url, "env": env}
        self.files, self.root = fsspec.core.url_to_fs(url, use_listings_cache=False, **options)

    def parts(self):
        found = self.files.find(f"{self.root}/slackwater-store-1")
        return sorted(path for path in found if path.rpartition(".")[2].isdigit())


@contextlib.contextmanager
def bucket():
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    env = {
        "AWS_ACCESS_KEY_ID": "dummy",
        "AWS_SECRET_ACCESS_KEY": SECRET,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_DEFAULT_REGION": "us-east-1",
    }
    with subprocess.Popen([sys.executable, "-c", _SERVER], env=os.environ | env, **pipes) as server:
        endpoint = f"http://127.0.0.1:{int(server.stdout.readline())}"
        env["AWS_ENDPOINT_URL"] = endpoint
        place = Place("s3://night/results", env, endpoint_url=endpoint, key="dummy", secret=SECRET)
        place.files.mkdir("night")
        yield place
