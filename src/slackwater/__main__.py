import signal
import sys

signal.signal(signal.SIGINT, signal.SIG_DFL)  # stopped while importing, it prints no traceback

from slackwater.cli import main  # noqa: E402

sys.exit(main())
