"""Dates and times as people type them. Each names a period: a month, a day, or one moment."""

from __future__ import annotations

import calendar
import contextlib
import re
from datetime import date, datetime, time, timedelta, tzinfo

EXAMPLES = "2027-01-05, '5 Jan 22:00', yesterday, 'last night', monday, 6am or 12h"
NIGHT = time(18), time(9)
_UNITS = {"s": 1, "sec": 1, "second": 1, "m": 60, "min": 60, "minute": 60}
_UNITS |= {"h": 3_600, "hr": 3_600, "hour": 3_600, "d": 86_400, "day": 86_400}
_UNITS |= {"w": 604_800, "week": 604_800, "month": 30 * 86_400}
_AGO = re.compile(rf"(?:last |past |-)?(\d+\.?\d*|an? )? ?({'|'.join(_UNITS)})s?(?: ago)?")
_CLOCK = re.compile(
    r"(?:^|(?<=\d)t| at | )(?=\d+(?::| ?[ap]m))(\d\d?)(?::(\d\d)(?::(\d\d)(?:\.\d+)?)?)? ?([ap]m)?"
    r" ?(z|utc|gmt|[+-]\d\d(?::?\d\d)?)?$"
)
_WEEKDAY = "(mon|tue|wed|thu|fri|sat|sun)(?:day|s|sday|nesday|rs|rsday|urday)?"
_WEEKDAYS = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
_NEAR_DAYS = {"yesterday": -1, "today": 0, "tomorrow": 1}
_WRITTEN = ("%d %b", "%d %B", "%b %d", "%B %d")

Period = tuple[datetime, datetime]  # its start, and the moment after its end


def period_asked(
    since: str, until: str, on: str, now: float, zone: tzinfo | None = None
) -> tuple[float | None, float | None]:
    """As Unix times. `until` includes the day that it names. The zone is this machine's by default.

    Raises ValueError, naming the mistake.
    """
    since, until, on = since.strip(), until.strip(), on.strip()
    if on and (since or until):
        raise ValueError("give either one date, or a period's start and end")
    present = datetime.fromtimestamp(now, zone)
    start = _period(since or on, present)[0] if since or on else None
    end = _period(until or on, present)[1] if until or on else None
    if on and start is not None and start == end and _AGO.fullmatch(on.lower()):
        if not on.lower().endswith("ago"):  # as in "last 7 days"
            return start, None
        return _period(datetime.fromtimestamp(start, zone).date().isoformat(), present)
    if start is not None and (clock := _CLOCK.search(" ".join(on.lower().split()))):
        return start, start + (1 if clock[3] else 60 if clock[2] else 3_600)  # all of "10:14"
    if start is not None and end is not None and start > end and _CLOCK.match(until.lower()):
        end = _period(f"today {until}", present)[1]  # which is still to come
    if start is not None and end is not None and start > end:
        raise ValueError(f"{since!r} is later than {until!r}")
    return start, end


def _period(text: str, now: datetime) -> tuple[float, float]:
    words = " ".join(text.lower().replace(",", " ").split())
    try:
        start, end = _read(words, now)
        return start.timestamp(), end.timestamp()
    except _Ambiguous:
        raise ValueError(f"{text!r} may be either of two days; write it as YYYY-MM-DD") from None
    except (ValueError, OverflowError, OSError):
        raise ValueError(f"{text!r} is not a date or time; try {EXAMPLES}") from None


class _Ambiguous(Exception):
    pass


def _read(words: str, now: datetime) -> Period:
    today, zone = now.date(), now.tzinfo
    if words == "now":
        return now, now
    if words in ("last night", "overnight"):
        evening, morning = NIGHT
        eve = today - timedelta(1)
        return datetime.combine(eve, evening, zone), datetime.combine(today, morning, zone)
    if (ago := _AGO.fullmatch(words)) and words not in ("last week", "last month"):
        count = float(ago[1]) if ago[1] and ago[1][0].isdigit() else 1
        then = datetime.fromtimestamp(now.timestamp() - count * _UNITS[ago[2]], zone)
        return then, then
    if re.fullmatch(r"@?\d{10}(\.\d*)?", words):
        then = datetime.fromtimestamp(float(words.lstrip("@")), zone)
        return then, then
    if clock := _CLOCK.search(words):
        rest = words[: clock.start()]
        hour = _time(clock, zone)
        today = now.astimezone(hour.tzinfo).date()
        then = datetime.combine(_days(rest, today)[0] if rest else today, hour)
        if not rest and then.timestamp() > now.timestamp():
            then -= timedelta(1)
        return then, then
    first, count = _days(words, today)
    start = datetime.combine(first, time(), zone)
    return start, start + timedelta(count)


def _time(clock: re.Match[str], zone: tzinfo | None) -> time:
    hour, minute, second = (int(each or 0) for each in clock.groups()[:3])
    half, offset = clock[4], clock[5]
    if half and not 1 <= hour <= 12:
        raise ValueError(hour)
    if offset:
        zone = time.fromisoformat(f"00{'Z' if offset.isalpha() else offset}").tzinfo
    return time(hour % 12 + 12 * (half == "pm") if half else hour, minute, second, tzinfo=zone)


def _days(words: str, today: date) -> tuple[date, int]:
    """The first, and how many. Without a year, the latest that has begun."""
    if words in _NEAR_DAYS:
        return today + timedelta(_NEAR_DAYS[words]), 1
    if words in ("this week", "last week"):
        return today - timedelta(today.weekday() + 7 * (words == "last week")), 7
    if words in ("this month", "last month"):
        words = f"{today - timedelta(today.day * (words == 'last month')):%Y-%m}"
    if weekday := re.fullmatch(f"(last )?{_WEEKDAY}", words):
        back = (today.weekday() - _WEEKDAYS.index(weekday[2])) % 7
        return today - timedelta(back or (7 if weekday[1] else 0)), 1
    if numbers := re.fullmatch(r"(\d\d?)([/-])(\d\d?)\2(\d{4})", words):
        one, other, year = int(numbers[1]), int(numbers[3]), int(numbers[4])
        if one != other and 1 <= min(one, other) <= max(one, other) <= 12:
            raise _Ambiguous
        return date(year, min(one, other), max(one, other)), 1
    words = re.sub(rf"^{_WEEKDAY} |(?<=\d)(st|nd|rd|th)\b| of\b", "", words)
    numeric = ("%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d.%m.%Y", "%d-%b-%Y")
    forms = [*numeric, *["%Y%m%d"] * (len(words) == 8), *(f"{each} %Y" for each in _WRITTEN)]
    for text in (words, f"{words} {today.year}", f"{words} {today.year - 1}"):
        for form in (*forms, "%Y-%m", "%b %Y", "%B %Y"):
            with contextlib.suppress(ValueError):
                day = datetime.strptime(text, form).date()
                if text == words or day <= today:
                    return day, 1 if "%d" in form else calendar.monthrange(day.year, day.month)[1]
    raise ValueError(words)
