"""A settings file may be a pipe, as in `--config <(envsubst < settings.toml)`."""

from tests.found.operating import SLACKWATER, run


def test_up_gives_its_workers_the_cap_in_a_piped_file(fleet):
    (fleet.folder / "settings").write_text('[worker]\nmemory_limit = "256MiB"\n')
    words = *SLACKWATER, "up", "--nodes=1", f"--port={fleet.port}", f"--spill-dir={fleet.folder}"
    run(fleet, "up", "bash", "-c", 'exec "$@" --config <(cat settings)', "bash", *words)
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    assert [worker["memory_limit"] for worker in client.ask("workers")] == [256 << 20]
