"""When a worker holds further outputs of an exchange back."""

from types import SimpleNamespace

import pytest

from slackwater.core.worker.assembling import Assembling
from slackwater.protocol import exchanges


@pytest.mark.parametrize(("other", "holds_back"), [("a:2", True), ("b:1", False)])
def test_outputs_are_held_back_only_on_one_machine(other, holds_back):
    assembling = Assembling(store := SimpleNamespace(effects=[]), None, None)
    assembling.handle(exchanges.Directory(1, [("a:1", []), (other, [])]))
    assembling.handle(exchanges.MeasureSections(exchange=1, round=1, blocks=[]))
    assert store.is_exchanging == holds_back
