"""A second run leaves the file that its first did, however it uses that while it is open."""

import os
from functools import partial

import pytest

from tests.task.test_fence import first_run, is_stopped, worker

__all__ = ["worker"]


@pytest.mark.parametrize("way", ["size", "handle", "native"])
def test_its_path_leads_to_the_file_that_it_is_writing(worker, tmp_path, way):
    def by_size(path):
        with path.open("w") as file:
            file.write("tail" if os.path.getsize(path) else "headtail")

    def by_earlier_handle(path):
        with path.open("a") as log:
            path.write_text("head")
            log.write("tail")

    def by_native_code(path):
        import pyarrow as pa

        with path.open("w") as file:
            print("head", end="", file=file, flush=True)
            with pa.OSFile(str(path)) as other:
                file.write("tail" * (other.read() == b"head"))

    write = {"size": by_size, "handle": by_earlier_handle, "native": by_native_code}[way]
    own = first_run(worker, deed := partial(write, path := tmp_path / "out"))
    assert not is_stopped(worker, deed, own)
    assert path.read_text() == "headtail" and os.listdir(tmp_path) == ["out"]
