"""Only a wait of one of Dask's readers or writers, with no code of the user's, lends a slot."""

from types import SimpleNamespace

import pytest

from slackwater.task.readers import Role, role_of

READER, WAIT = "dask.array.core:getter", "fsspec.asyn:sync"


@pytest.mark.parametrize(
    ("calls", "waits_itself", "role"),
    [
        ([READER, WAIT], True, Role.READER),
        ([READER, "pyarrow.dataset:to_table"], False, Role.READER),
        ([READER, "numpy:asarray"], False, None),
        (["dask.array.core:load_store_chunk", WAIT], True, Role.ARRAY_WRITER),
        (["__main__:save", "dask.array.core:load_store_chunk", WAIT], True, None),
        (["__main__:load", READER, WAIT], True, None),
        ([READER, "__main__:__getitem__", WAIT], True, None),
    ],
)
def test_whose_wait_it_is(calls, waits_itself, role):
    frame = None
    for module, name in (each.split(":") for each in ["slackwater.task.execution:run", *calls]):
        code = SimpleNamespace(co_name=name)
        frame = SimpleNamespace(f_globals={"__name__": module}, f_code=code, f_back=frame)
        frame.f_locals = {}
    assert role_of(frame, waits_itself) is role
