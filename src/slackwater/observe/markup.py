"""A job's report and a profile as HTML: the same for the dashboard, a notebook and a file.

It has no scripts and no inline styles, so the dashboard's content security policy admits it.
"""

from __future__ import annotations

import shlex
import time
import zlib
from collections.abc import Sequence
from functools import cache
from importlib.resources import files
from itertools import accumulate, zip_longest

import jinja2

from slackwater.observe import job_notes, job_report, text
from slackwater.observe.causes import main_cause
from slackwater.observe.profiles import Profile
from slackwater.protocol.scripts import ScriptView
from slackwater.protocol.views import Obstacle, Report

NARROWEST_FLAME = 0.003  # of the whole


def part(report: Report | None = None, profile: Profile | None = None) -> str:
    """For a page that has the styles."""
    return _render("parts.html", reports=[report] if report else [], profile=profile)


def job_part(report: Report, address: str) -> str:
    """With the command that stops the job, at the scheduler that has this address."""
    return _render("job.html", report=report, address=address)


def script_part(
    script: ScriptView, output: str | None, obstacle: Obstacle | None, address: str
) -> str:
    return _render("script.html", script=script, output=output, obstacle=obstacle, address=address)


def fragment(report: Report | None = None, profile: Profile | None = None) -> str:
    return f'<style>{_styles()}</style><div class="slackwater">{part(report, profile)}</div>'


def page(title: str, reports: list[Report], profile: Profile, left_out: int) -> str:
    values = {"title": title, "reports": reports, "profile": profile, "left_out": left_out}
    return _render("page.html", styles=_styles(), written=time.strftime("%c"), **values)


def _render(template: str, **values: object) -> str:
    return _environment().get_template(template).render(values)


@cache
def _styles() -> str:
    return (files("slackwater.observe") / "static" / "report.css").read_text("utf-8")


@cache
def _environment() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("slackwater.observe"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        seconds=text.seconds_text, size=text.size_text, count=text.count_text, hue=_hue
    )
    environment.globals.update(
        job_notes=job_notes,
        job_report=job_report,
        main_cause=main_cause,
        command=_command,
        stacked=_stacked,
        narrowest_flame=NARROWEST_FLAME,
    )
    return environment


def _command(verb: str, job: str, address: str) -> str:
    """It names the job by its number, so nothing that a user chose is in it."""
    return shlex.join(["slackwater", verb, job, *(["--address", address] if address else [])])


def _stacked(*layers: Sequence[float]) -> list[str]:
    """SVG paths that lie on one another, with x in steps and y downwards from 0."""
    levels = [[0.0, *accumulate(step)] for step in zip_longest(*layers, fillvalue=0.0)]
    paths = []
    for index in range(len(layers)):
        top = "".join(f"V{-each[index + 1]:.4g}h1" for each in levels)
        bottom = "".join(f"V{-each[index]:.4g}h-1" for each in reversed(levels))
        paths.append(f"M0 0{top}{bottom}z" if any(layers[index]) else "")
    return paths


def _hue(filename: str) -> str:
    """Frames of one file share a colour."""
    return f"hsl({zlib.crc32(filename.encode()) % 360} 55% 78%)"
