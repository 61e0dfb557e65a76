"""Libraries that look at a file's format before they replace it, under the fence on second runs."""

from tests.task.test_fence import first_run, is_stopped, worker
from tests.task.test_fenced_databases import open_bug

__all__ = ["worker"]


@open_bug("fence-stops-netcdf-over-an-older-file")
def test_it_may_write_a_netcdf_file_again_that_had_replaced_an_older_one(worker, tmp_path):
    def write():
        import netCDF4

        with netCDF4.Dataset(tmp_path / "out.nc", "w") as file:
            file.createDimension("x", 1)

    first_run(worker, write)
    assert not is_stopped(worker, write, first_run(worker, write))
