"""Tasks don't wait while a plugin is withdrawn, so their processes may still have its error."""

from slackwater.core.worker.files import EVERYONE, Files
from slackwater.protocol.plugins import plugin_file
from slackwater.protocol.tasks import File


def test_no_task_needs_a_plugin_that_has_been_withdrawn():
    files = Files(lambda _: None)
    files.add(File(plugin_file("table"), b"a pickle", 1, 1, 7))
    [plugin] = files.plugins[EVERYONE]
    assert files.is_for(plugin, 7)
    files.add(File(plugin_file("table"), b"", 2, 1, 7))
    assert not files.is_for(plugin, 7)
