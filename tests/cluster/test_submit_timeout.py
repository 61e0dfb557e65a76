"""`submit --wait` takes `--timeout` as `wait` does."""


def test_it_ends_the_wait_and_the_job_goes_on(fleet):
    fleet.start(1)
    (script := fleet.folder / "night.py").write_text("import threading; threading.Event().wait()")
    flags = f"--address={fleet.address}", "--wait", "--timeout=0.1"
    assert fleet.spawn("submit", "submit", *flags, str(script)).wait(60) == 124
    assert "has not been cancelled" in fleet.log("submit")
