from datetime import datetime, timedelta, timezone

import pytest

from slackwater.observe.dates import period_asked

ZONE = timezone(timedelta(hours=-5))
NOW = datetime(2027, 1, 6, 8, 30, tzinfo=ZONE).timestamp()  # a Wednesday


def asked(since="", until="", on=""):
    return [
        when and datetime.fromtimestamp(when, ZONE).strftime("%y-%m-%d %H:%M")
        for when in period_asked(since, until, on, NOW, ZONE)
    ]


def test_one_day_has_many_spellings():
    for text in (
        *("2027-01-05", " 2027-1-5 ", "2027/01/05", "20270105", "5.1.2027", "05-Jan-2027"),
        *("5 Jan", "jan 5", "January 5th, 2027", "5th of January", "Tue, 5 Jan 2027"),
        *("Yesterday", "tuesday", "last Tue", "1 day ago", "a day ago"),
    ):
        assert asked(on=text) == ["27-01-05 00:00", "27-01-06 00:00"], text


def test_so_has_one_moment():
    for text in (
        *("2027-01-05 22:00", "2027-01-05T22:00:00", "2027-01-05T22:00:00.123-05:00"),
        *("2027-01-06T03:00Z", "2027-01-06 03:00 UTC", "2027-01-06T04:00+0100", "1799204400"),
        *("22:00", "10pm", "10:00 PM", "yesterday 22:00", "yesterday at 10 pm", "5 Jan 22:00"),
        *("10.5h", "630 minutes ago", "last 10.5 hours", "-630m"),
    ):
        assert asked(since=text) == ["27-01-05 22:00", None], text


@pytest.mark.parametrize(
    ("given", "period"),
    [
        ({"on": "last night"}, ["27-01-05 18:00", "27-01-06 09:00"]),
        ({"on": "31 Dec"}, ["26-12-31 00:00", "27-01-01 00:00"]),
        ({"on": "12/31/2026"}, ["26-12-31 00:00", "27-01-01 00:00"]),
        ({"on": "31/12/2026"}, ["26-12-31 00:00", "27-01-01 00:00"]),
        ({"on": "december"}, ["26-12-01 00:00", "27-01-01 00:00"]),
        ({"on": "2026-12"}, ["26-12-01 00:00", "27-01-01 00:00"]),
        ({"on": "last month"}, ["26-12-01 00:00", "27-01-01 00:00"]),
        ({"on": "last week"}, ["26-12-28 00:00", "27-01-04 00:00"]),
        ({"on": "last 7 days"}, ["26-12-30 08:30", None]),
        ({"since": "monday", "until": "yesterday"}, ["27-01-04 00:00", "27-01-06 00:00"]),
        ({"since": "22:00", "until": "12am"}, ["27-01-05 22:00", "27-01-06 00:00"]),
        ({"since": "8am", "until": "9am"}, ["27-01-06 08:00", "27-01-06 09:00"]),
        ({}, [None, None]),
    ],
)
def test_periods(given, period):
    assert asked(**given) == period


@pytest.mark.parametrize(
    ("given", "words"),
    [
        ({"on": "1/5/2027"}, "either of two days"),
        ({"on": "2027-02-30"}, "not a date"),
        ({"on": "5"}, "not a date"),
        ({"since": "25:00"}, "not a date"),
        ({"since": "13pm"}, "not a date"),
        ({"since": "9" * 400 + "d"}, "not a date"),
        ({"until": "9999-12-31"}, "not a date"),
        ({"since": "today", "until": "monday"}, "later than"),
        ({"since": "today", "on": "today"}, "either one date"),
    ],
)
def test_mistakes_are_named(given, words):
    with pytest.raises(ValueError, match=words):
        asked(**given)
