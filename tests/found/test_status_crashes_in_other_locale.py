"""A terminal's encoding may lack a letter of another user's text."""

import dask


def test_commands_print_what_the_terminal_cannot_spell(fleet):
    client = fleet.start(workers=1)
    result = client.compute(dask.delayed(abs)(-1), job_name="Łukasz's billing")
    assert result.result(60) == 1
    fleet.environment["PYTHONIOENCODING"] = "latin-1"
    for command in ("status", "history"):
        assert "billing" in fleet.command(command, "--timeout=60").stdout
