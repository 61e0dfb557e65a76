"""What a worker that has stopped with status 0 leaves in its spill folder is there for the next."""

import os
import shutil
import signal

from slackwater import wait


def test_a_worker_whose_spill_folder_was_removed_does_not_exit_with_0(fleet):
    fleet.scheduler()
    worker = fleet.worker("w0")
    (client := fleet.client()).wait_for_workers(1, timeout=120)
    wait(results := client.map(os.urandom, [1 << 20] * 4, pure=False), timeout=120)
    (spill_file,) = fleet.folder.rglob("spill-0")
    shutil.rmtree(spill_file.parent)
    worker.send_signal(signal.SIGUSR1)
    assert (worker.wait(120), len(results)) == (3, 4)
