"""Only a wait of one of Dask's readers, with none of the user's code around it, lends a slot."""

from types import SimpleNamespace

import pytest

from slackwater.task.readers import is_reading

READER, WAIT = "dask.array.core:getter", "fsspec.asyn:sync"


@pytest.mark.parametrize(
    ("calls", "waits_itself", "lends"),
    [
        ([READER, WAIT], True, True),
        ([READER, "pyarrow.dataset:to_table"], False, True),
        ([READER, "numpy:asarray"], False, False),
        (["dask.array.core:load_store_chunk", WAIT], True, False),
        (["__main__:load", READER, WAIT], True, False),
        ([READER, "__main__:__getitem__", WAIT], True, False),
    ],
)
def test_whose_wait_it_is(calls, waits_itself, lends):
    frame = None
    for module, name in (each.split(":") for each in ["slackwater.task.execution:run", *calls]):
        code = SimpleNamespace(co_name=name)
        frame = SimpleNamespace(f_globals={"__name__": module}, f_code=code, f_back=frame)
    assert is_reading(frame, waits_itself) == lends
