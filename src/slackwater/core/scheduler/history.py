"""Moved to core.state."""

from slackwater.core.state.history import Fact as Fact
from slackwater.core.state.history import History as History
from slackwater.core.state.history import Row as Row
from slackwater.core.state.history import Shelf as Shelf
