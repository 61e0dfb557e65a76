import subprocess
import sys


def test_a_second_up_on_one_state_folder_is_refused_before_it_starts_anything(etcd, tmp_path):
    line = "-m slackwater up --standbys 1 --nodes 0 --port 0 --memory-limit 256MiB --state-dir"
    command = [sys.executable, *line.split(), tmp_path / "state"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as first:
        try:
            assert first.stdout.readline().startswith("Scheduler at")
            second = subprocess.run(command, capture_output=True, text=True, timeout=120)
        finally:
            first.terminate()
    assert second.returncode and "another `slackwater up` is using" in second.stderr
