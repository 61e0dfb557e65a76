"""A client restarts, while set-up has modules that were imported by a name that was worked out."""

import importlib

from slackwater import Event

from .test_editions import STATEFUL
from .test_old_answers import desk, idle, is_told  # noqa: F401


def caller():
    def call(backwards, function):
        return getattr(importlib.import_module(backwards[::-1]), function)(0)

    return call


def test_a_module_follows_an_edit_of_what_it_imports_though_another_client_has_run(desk):  # noqa: F811
    client, call, name = desk.client, caller(), "old_rates"[::-1]
    own = desk.module("RATE = 1\ndef load(): pass", "old_rates_b")
    text = "from old_rates_b import RATE\ndef rate(_): return RATE"
    (desk.modules / "old_rates.py").write_text(text)
    client.run(own.load)
    client.run(call, name, "rate")
    with desk.fleet.client() as other:
        other.run(lambda: 1)
        desk.module("RATE = 22\ndef load(): pass", "old_rates_b")
        client.restart()
        client.run(own.load)
        client.run(call, name, "rate")
        assert client.submit(call, name, "rate").result() == 22


def test_anothers_restart_spares_a_module_that_only_it_has_named(desk):  # noqa: F811
    call, module = caller(), desk.module(STATEFUL.format(1))
    name, own = module.__name__[::-1], desk.module(STATEFUL.format(1), "old_rates_b")
    desk.client.run(own.load)
    desk.client.run(module.rate, 0)
    with desk.fleet.client() as other:
        other.run(call, name, "load")
        desk.module(STATEFUL.format(22), "old_rates_b")
        desk.client.restart()
        desk.client.run(own.load)
        rate = other.submit(call, name, "rate", pure=False)
        assert rate.result() == 101


def test_a_restart_renews_a_module_though_the_client_names_none(desk):  # noqa: F811
    call, name = caller(), desk.module(STATEFUL.format(1)).__name__[::-1]
    desk.client.run(call, name, "load")
    desk.module(STATEFUL.format(22))
    desk.client.restart()
    desk.client.run(call, name, "load")
    assert desk.client.submit(call, name, "rate").result() == 122


def test_a_module_that_one_restart_has_passed_over_is_fresh_after_the_next(desk):  # noqa: F811
    own = desk.module("RATE = 1\ndef load(): pass", "old_rates_b")
    user = desk.module("from old_rates_b import RATE\ndef rate(_): return RATE")
    desk.client.run(user.rate, 0)
    desk.module("RATE = 22\ndef load(): pass", "old_rates_b")
    desk.client.restart()
    desk.client.run(own.load)
    with desk.fleet.client() as later:
        later.restart()
        assert later.submit(user.rate, 1).result() == 22


def test_a_job_that_waits_is_told_that_anothers_restart_has_renewed_its_module(desk):  # noqa: F811
    desk.client.run((module := desk.module(STATEFUL.format(1))).load)
    with desk.fleet.client() as other:
        desk.module(STATEFUL.format(22))
        job = other.submit(lambda _: module.rate(0), other.submit(Event("go", other).wait))
        other.who_has([job])
        desk.client.restart()
        desk.client.run(module.load)
        Event("go", other).set()
        assert is_told(job)
        assert other.submit(module.rate, 1).result() == 122


def test_a_restart_before_any_set_up_has_no_bearing_on_a_later_edit(desk):  # noqa: F811
    call, name = caller(), desk.module(STATEFUL.format(1)).__name__[::-1]
    desk.client.restart()
    desk.client.run(call, name, "load")
    desk.module(STATEFUL.format(22))
    assert desk.client.submit(call, name, "rate").result() == 101
