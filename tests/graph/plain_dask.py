"""Gets answers from Dask's synchronous scheduler, in a process that Slackwater has not patched."""

import pickle
import subprocess
import sys
from pathlib import Path

SCRIPT = """
import importlib, pickle, sys, dask
module, calls = pickle.load(sys.stdin.buffer)
with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
    answers = [importlib.import_module(module).run(*call) for call in calls]
assert "slackwater" not in sys.modules
pickle.dump(answers, sys.stdout.buffer)
"""


def answers_of(jobs, names, *arguments):
    """`jobs.run(name, *arguments)` for each name."""
    file = Path(jobs.__file__)
    question = pickle.dumps((file.stem, [(name, *arguments) for name in names]))
    output = subprocess.check_output(
        [sys.executable, "-c", SCRIPT], input=question, cwd=file.parent
    )
    return dict(zip(names, pickle.loads(output), strict=True))
