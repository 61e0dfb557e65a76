"""Version 0.3 listed, in its spill folder, the stub of a result that had stayed in its process."""

import shutil
import tarfile
from pathlib import Path

import pytest

ARCHIVE = Path(__file__).parents[1] / "upgrade" / "stub-3.tar.xz"


@pytest.mark.parametrize("keeps_spill_folder", [False, True])
def test_an_unfinished_job_makes_its_unpicklable_input_again(fleet, keeps_spill_folder):
    with tarfile.open(ARCHIVE) as files:
        files.extractall(fleet.folder, filter="data")
    if not keeps_spill_folder:
        shutil.rmtree(fleet.folder / "spill-w0")
    assert fleet.start(workers=1).get_dataset("changes").result(60) == 0
