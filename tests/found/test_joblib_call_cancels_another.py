"""Two `Parallel` calls in one `parallel_config` block share its backend."""

import contextlib

import pytest

from tests.deploy.processes import eventually

joblib = pytest.importorskip("joblib")


@pytest.mark.parametrize("text", ["1", "no number"])
def test_an_error_in_one_call_spares_the_other(fleet, text):
    client = fleet.start(workers=2)
    go_on = fleet.folder / "go on"

    def late():
        return eventually(go_on.exists)

    with joblib.parallel_config(backend="slackwater", client=client):
        results = joblib.Parallel(return_as="generator")([joblib.delayed(late)()])
        with contextlib.suppress(ValueError):
            joblib.Parallel()([joblib.delayed(int)(text)])
        go_on.touch()
        assert list(results) == [True]
