"""A read that fails says nothing of the bytes, so it must not cost a result its last copy."""

import contextlib
import os
import zlib

import pytest

from slackwater import wait
from tests.cluster.fleet import TESTS


@pytest.mark.parametrize("fault", ["fail"])
def test_spilled_results_outlast_a_moment_of_read_errors(fleet, fault):
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1, cap="128MiB")
    parts = [client.submit(os.urandom, 8 << 20, pure=False) for _ in range(20)]
    sums = client.gather(client.map(zlib.crc32, parts, pure=False))
    disk.write_text(fault)
    with contextlib.suppress(TimeoutError):
        wait(client.map(zlib.crc32, parts, pure=False), timeout=2)
    disk.write_text("")
    assert client.gather(client.map(zlib.crc32, parts, pure=False)) == sums


def test_a_long_spell_of_read_errors_holds_up_only_what_cannot_be_made_again(fleet):
    (disk := fleet.folder / "disk").touch()
    fleet.environment["PYTHONPATH"] += os.pathsep + str(TESTS / "found" / "sick_disk")
    fleet.environment["SICK_DISK"] = str(disk)
    client = fleet.start(1, cap="128MiB")
    model = client.submit(os.urandom, 8 << 20, pure=False)
    checksum = zlib.crc32(model.result(60))
    plain = client.submit(bytes, 8 << 20)
    wait(plain)
    client.submit(lambda: len(b"x" * (76 << 20))).result(60)  # which spills both
    disk.write_text("fail")
    on_model, on_plain = client.submit(zlib.crc32, model), client.submit(len, plain)
    assert on_plain.result(120) == 8 << 20
    with pytest.raises(TimeoutError):
        on_model.result(2)
    disk.write_text("")
    assert on_model.result(120) == checksum
