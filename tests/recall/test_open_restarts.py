"""Restarted scripts that still lose or repeat something."""

import pytest

from .test_mixed_runs import shared_fleet, succeeds  # noqa: F401


def bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@bug("ended-script-runs-again")
def test_a_script_that_has_ended_does_not_run_again(succeeds, tmp_path):  # noqa: F811
    succeeds("__import__('atexit').register(lose)", "append(FOLDER / 'nights', 'done')")
    assert (tmp_path / "nights").read_text() == "done "


@bug("resumed-script-counts-what-is-left")
def test_a_task_for_each_file_that_is_still_missing(succeeds, tmp_path):  # noqa: F811
    (out := tmp_path / "out").mkdir()
    is_done = succeeds(
        "out = FOLDER / 'out'",
        "for at in range(4 - len(os.listdir(out))):",
        "    client.submit(lambda: (out / str(len(os.listdir(out)))).touch(), pure=False).result()",
        "    if at == 1:",
        "        lose()",
    )
    assert not is_done or len(list(out.iterdir())) == 4


HARMLESS = {
    "written afresh": "client.submit((FOLDER / 'out').write_text, str(RUN)).result()",
    "two new headers": """for name in 'ab':
    (FOLDER / name).write_text('head ')
client.submit(lambda: [append(FOLDER / name, 'row') for name in 'ab']).result()""",
    "only printed": """print((FOLDER / 'rows').read_text())
client.submit(append, FOLDER / 'rows', 'row').result()""",
}


@bug("harmless-restarts-are-refused")
@pytest.mark.parametrize("how", HARMLESS)
def test_a_script_whose_repeat_would_do_no_harm(succeeds, tmp_path, how):  # noqa: F811
    (tmp_path / "rows").touch()
    assert succeeds(HARMLESS[how], "lose()")


@bug("resumed-script-removes-a-tasks-empty-folder")
def test_an_empty_folder_that_a_task_has_made(succeeds, tmp_path):  # noqa: F811
    is_done = succeeds(
        "shutil.rmtree(FOLDER / 'out', ignore_errors=True)",
        "client.submit(os.mkdir, FOLDER / 'out').result()",
        "lose()",
    )
    assert not is_done or (tmp_path / "out").exists()
