import signal
import sys

from benchmarks.compare.command import main
from slackwater.cli import BAD_SETUP, INTERRUPTED
from slackwater.config.settings import SettingError

if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)  # ignored in a background job
    try:
        sys.exit(main(sys.argv[1:]))
    except KeyboardInterrupt:
        sys.exit(INTERRUPTED)
    except (SettingError, OSError) as error:
        print(error, file=sys.stderr)
        sys.exit(BAD_SETUP)
