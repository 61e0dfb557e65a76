"""A cluster's lease and mark in etcd, through its JSON gateway. Every call blocks."""

from __future__ import annotations

import contextlib
import copy
import http.client
import json
import re
import secrets
from base64 import b64decode, b64encode
from collections import deque
from concurrent.futures import ThreadPoolExecutor, as_completed
from typing import Any
from urllib.parse import urlsplit

from msgspec import msgpack

from slackwater.config.settings import SettingError
from slackwater.core.scheduler.leadership.roll_call import Answer
from slackwater.core.scheduler.leadership.succession import GIVEN_UP, LEASE_SECONDS, Seen
from slackwater.core.state.stored import Head
from slackwater.runtime import StartError

REQUEST_SECONDS = 1.0  # then the next member is tried
CLIENT_PORT = 2379
_NO_MARK = "-"  # sorts before any mark
_NO_SPACE = (
    "it is out of space (NOSPACE); compact and defragment it, and then run `etcdctl alarm disarm`"
)
_STARTED = re.compile(r"^process_start_time_seconds (\S+)$", re.MULTILINE)
Member = tuple[str, int, bool]  # its host and port, and whether it speaks TLS
_Member = http.client.HTTPConnection


def _text(text: str) -> str:
    return b64encode(text.encode()).decode()


def _keys(cluster_name: str) -> tuple[str, str]:
    return _text(f"/slackwater/{cluster_name}/leader"), _text(f"/slackwater/{cluster_name}/mark")


def _enrolled(cluster_name: str) -> str:
    return f"/slackwater/{cluster_name}/enrolled:"


def _starting(prefix: str) -> dict[str, str]:
    """The range of the keys with this prefix, which ends in a colon."""
    return {"key": _text(prefix), "range_end": _text(f"{prefix[:-1]};")}


def _mark_text(head: Head) -> str:
    return _text(f"{head.epoch:016x} {head.position:016x} {head.cluster:016x}")


def _mark_in(found: dict[str, str]) -> Head | None:
    text = b64decode(found.get("value", "")).decode()
    return None if text in ("", _NO_MARK) else Head(*(int(n, 16) for n in text.split()))


def _while_vacant(leader: str, mark: str, revision: int) -> list[dict[str, Any]]:
    return [
        {"key": leader, "target": "CREATE", "create_revision": 0},
        {"key": mark, "target": "MOD", "mod_revision": revision},
    ]


def _connection(url: str) -> http.client.HTTPConnection:
    kinds: dict[str, type[http.client.HTTPConnection]] = {
        "http": http.client.HTTPConnection,
        "https": http.client.HTTPSConnection,
    }
    try:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme in kinds and parts.hostname:
            port = parts.port or CLIENT_PORT
            return kinds[parts.scheme](parts.hostname, port, timeout=REQUEST_SECONDS)
    except (ValueError, http.client.InvalidURL):
        pass
    raise SettingError(f"etcd must be URLs such as http://HOST:2379, not {url!r}")


class Etcd:
    """For one thread at a time. A call that raises OSError may or may not have taken effect."""

    def __init__(self, urls: str, cluster_name: str) -> None:
        listed = map(_connection, urls.replace(",", " ").split() or [urls])
        self._listed = list({_name(member): member for member in listed}.values())
        self._members = deque(self._listed)  # that are used; the first answered last
        self._is_stalled = False  # the last mark had no answer
        self._cluster_id = ""  # etcd's own, once it has been surveyed
        self._probe = f"/slackwater/{cluster_name}/probe/"
        self._leader, self._mark = _keys(cluster_name)
        self._answer = f"/slackwater/{cluster_name}/answer:"
        self._answers = _starting(self._answer)
        self._enrolled = _enrolled(cluster_name)

    def copy(self) -> Etcd:
        """For another thread. It begins with the member that last answered."""
        other = copy.copy(self)
        twins = {
            each: type(each)(each.host, each.port, timeout=REQUEST_SECONDS) for each in self._listed
        }
        other._listed = list(twins.values())
        other._members = deque(twins[each] for each in self._members)
        return other

    def survey(self) -> None:
        """Keeps to the servers that prove to be one cluster, since two would elect two leaders.

        Equal ids don't prove it: those follow from the settings, so lone servers often share one.
        """
        self._cluster_id, apart, failure = "", "", ""
        for member in self._listed:
            try:
                roster = self._request(member, "cluster/member/list", {})
                joined, strangers = self._joined_to(member)
            except OSError as error:
                failure = str(error)
                continue
            all_may_be = not strangers and len(roster["members"]) >= len(self._listed)
            if all_may_be or 2 * len(joined) > len(self._listed):
                self._members, self._cluster_id = deque(joined), roster["header"]["cluster_id"]
                if all_may_be:  # a silent one is then told from a stranger by that id
                    self._members += [each for each in self._listed if each not in joined]
                return
            failure = f"etcd at {_name(member)} has fewer members than the setting lists"
            if strangers:
                apart = f"{_name(member)} and {_name(strangers[0])}"
        if apart:
            raise StartError(
                f"etcd at {apart} are not members of one cluster, and would each elect a leader. "
                "etcd ignores --initial-cluster once it has data, so empty their data folders"
            )
        raise ConnectionError(failure)

    def _joined_to(self, member: _Member) -> tuple[list[_Member], list[_Member]]:
        """Those that see a key that is written there, and those that don't. Not the silent ones."""
        joined, strangers = [member], list[_Member]()
        if others := [each for each in self._listed if each is not member]:
            probe = {"key": _text(self._probe + secrets.token_hex(16))}
            self._request(member, "kv/put", probe)
            for other in others:
                with contextlib.suppress(OSError):
                    found = self._request(other, "kv/range", probe).get("kvs")
                    (joined if found else strangers).append(other)
            self._request(member, "kv/deleterange", probe)
        return joined, strangers

    @property
    def members(self) -> list[Member]:
        return list(map(_address, self._members))

    def have_passed(self, members: list[Member], mark: Head) -> bool:
        """Whether any of these has a later mark in its own copy, whatever the others say."""
        own = {"key": self._mark, "serializable": True}
        asked = (each for each in self._members if _address(each) in members)
        found = (kv for e in asked for kv in self._request(e, "kv/range", own).get("kvs", []))
        return any((_mark_in(each) or Head()) > mark for each in found)

    def starts(self) -> dict[str, str]:
        """When the process of each member that answers was started, by its own account."""
        found = {}
        for member in self._listed:
            with (
                contextlib.closing(member),
                contextlib.suppress(OSError, http.client.HTTPException),
            ):
                member.request("GET", "/metrics")
                if started := _STARTED.search(member.getresponse().read().decode(errors="replace")):
                    found[_name(member)] = started[1]
        return found

    def has_run_since(self, starts: dict[str, str]) -> bool:
        """Whether most members are still those processes. A restore would have ended them."""
        return 2 * len(self.starts().items() & starts.items()) > len(self._listed)

    def look(self) -> Seen:
        return self._look(self._leader, self._mark)

    def record_of(self, cluster_name: str) -> tuple[Head | None, list[str]]:
        """Its mark, and the addresses of all the schedulers that have led or followed."""
        found = self._call("kv/range", **_starting(_enrolled(cluster_name))).get("kvs", [])
        addresses = [b64decode(each["value"]).decode() for each in found]
        return self._look(*_keys(cluster_name)).mark, addresses

    def enrol(self, address: str) -> None:
        self._call("kv/put", **self._enrolment(address))

    def _enrolment(self, address: str) -> dict[str, str]:
        return {"key": _text(self._enrolled + address), "value": _text(address)}

    def _look(self, *keys: str) -> Seen:
        ranges = [{"request_range": {"key": key}} for key in keys]
        leader, mark = map(_found, self._call("kv/txn", success=ranges)["responses"])
        address = b64decode(leader.get("value", "")).decode()
        return Seen(address, _mark_in(mark), int(mark.get("mod_revision", 0)))

    def campaign(self, address: str, seen: Seen) -> tuple[int, int] | None:
        """If this scheduler now leads, its lease and the revision at which it began."""
        lease = int(self._call("lease/grant", TTL=LEASE_SECONDS)["ID"])
        puts = [{"key": self._leader, "value": _text(address), "lease": lease}]
        puts.append({**self._enrolment(address)})
        if seen.mark is None:
            puts.append({"key": self._mark, "value": _text(_NO_MARK)})
        answer = self._call(
            "kv/txn",
            compare=_while_vacant(self._leader, self._mark, seen.revision),
            success=[*({"request_put": p} for p in puts), {"request_delete_range": self._answers}],
        )
        return (lease, int(answer["header"]["revision"])) if answer.get("succeeded") else None

    def answers(self) -> list[Answer]:
        found = self._call("kv/range", **self._answers).get("kvs", [])
        return [msgpack.decode(b64decode(each["value"]), type=Answer) for each in found]

    def answer(self, answer: Answer) -> None:
        value = b64encode(msgpack.encode(answer)).decode()
        self._call("kv/put", key=_text(self._answer + answer.peer.address), value=value)

    def give_up(self, cluster_name: str, cluster: int) -> bool:
        """Lets no one lead that cluster under that name. False while someone does."""
        leader, mark = _keys(cluster_name)
        seen = self._look(leader, mark)
        if seen.mark is None or seen.mark.cluster != cluster:
            return True
        put = {"request_put": {"key": mark, "value": _mark_text(Head(GIVEN_UP, 0, cluster))}}
        vacant = _while_vacant(leader, mark, seen.revision)
        return bool(self._call("kv/txn", compare=vacant, success=[put]).get("succeeded"))

    def renew(self, lease: int) -> bool:
        return int(self._call("lease/keepalive", ID=lease)["result"].get("TTL", 0)) > 0

    def resign(self, lease: int) -> None:
        self._call("lease/revoke", ID=lease)

    def mark(self, began: int, head: Head) -> int:
        """Returns etcd's revision, or 0 if the leader that `began` then leads no more."""
        value = _mark_text(head)
        answer = self._call_any(
            "kv/txn",
            compare=[
                {"key": self._leader, "target": "CREATE", "create_revision": began},
                # A request that was given up on may still arrive, and must not move it back.
                {"key": self._mark, "target": "VALUE", "result": "LESS", "value": value},
            ],
            success=[{"request_put": {"key": self._mark, "value": value}}],
            failure=[{"request_range": {"key": key}} for key in (self._leader, self._mark)],
        )
        if not answer.get("succeeded"):
            leader, mark = map(_found, answer["responses"])
            if int(leader.get("create_revision", 0)) != began or mark.get("value") != value:
                return 0
        return int(answer["header"]["revision"])

    def compact(self, revision: int) -> None:
        self._call("kv/compaction", revision=revision)

    def unhealthy(self) -> list[str]:
        found = []
        for member in self._listed:
            try:
                self._request(member, "kv/range", {"key": self._leader})
            except OSError:
                found.append(_name(member))
        return sorted(found)

    def close(self) -> None:
        for member in self._listed:
            member.close()

    def _call(self, method: str, **body: Any) -> Any:
        for _ in range(len(self._members) - 1):
            try:
                return self._request(self._members[0], method, body)
            except OSError:
                self._members.rotate(-1)
        return self._request(self._members[0], method, body)

    def _call_any(self, method: str, **body: Any) -> Any:
        """For a request that may be repeated. While etcd's leader is frozen all its members are
        silent, so calling them in turn could waste a turn on that one after it is replaced."""
        if not self._is_stalled:
            with contextlib.suppress(OSError):
                return self._request(self._members[0], method, body)

        def ask(twin: _Member) -> Any:
            with contextlib.closing(twin):
                return self._request(twin, method, body)

        self._is_stalled, pool = True, ThreadPoolExecutor(len(self._members))
        places = {pool.submit(ask, twin): at for at, twin in enumerate(self.copy()._members)}
        pool.shutdown(wait=False)
        for asked in as_completed(places):
            if asked.exception() is None:
                self._is_stalled = False
                self._members.rotate(-places[asked])
                break
        return asked.result()

    def _request(self, member: _Member, method: str, body: dict[str, Any]) -> Any:
        try:
            member.request("POST", f"/v3/{method}", json.dumps(body).encode())
            response = member.getresponse()
            text = response.read()
            if b"database space exceeded" in text:
                raise ValueError(_NO_SPACE)
            if response.status != 200 or "error" in (answer := json.loads(text)):
                raise ValueError(text[:200].decode(errors="replace").strip())
            header = answer.get("result", answer).get("header", {})
            if self._cluster_id not in ("", header.get("cluster_id", self._cluster_id)):
                raise ValueError("it now belongs to another cluster")
        except (OSError, ValueError, http.client.HTTPException) as error:
            member.close()
            raise ConnectionError(f"etcd at {_name(member)}: {error}") from None
        return answer


def _address(member: _Member) -> Member:
    return member.host, member.port, isinstance(member, http.client.HTTPSConnection)


def _name(member: _Member) -> str:
    return f"{member.host}:{member.port}"


def _found(response: dict[str, Any]) -> dict[str, str]:
    found: list[dict[str, str]] = response["response_range"].get("kvs", [{}])
    return found[0]
