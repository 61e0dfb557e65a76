"""Keeps what scripts print, within limits for each and for all."""

from __future__ import annotations

from bisect import bisect_right
from collections import Counter
from math import inf

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.scheduler.durable import Durable
from slackwater.core.state.stored import Shelf, StoredOutput
from slackwater.protocol.scripts import HEAD_BYTES, TAIL_BYTES

MOST_BYTES, LEAST_BYTES = 128 * MIB, MIB  # for all scripts; a disk that has filled takes the second
DISK_SHARE = 8
SMALL_BYTES = 4 * KIB  # a piece is added to until it has this many
EXCERPT_BYTES = MIB


class Output:
    """Bytes go by their place in all that the script has printed, so a repeat adds nothing."""

    def __init__(self, durable: Durable, quota: Quota) -> None:
        self._durable = durable
        self._rows = durable.scripts
        self._quota = quota
        self._most_kept = 0  # while the disk had room for it, or when this scheduler began

    def size(self, key: int) -> int:
        rows = self._rows.rows_of.get(key)
        return self._end(rows[-1]) if rows else self._rows.all[key].output_bytes

    def add(self, key: int, start: int, data: bytes) -> None:
        if (known := self.size(key) - start) > 0:
            start, data = start + known, data[known:]
        if not data:
            return
        self._most_kept = self._most_kept or self._rows.total
        rows, row = self._rows.rows_of.get(key), self._rows.last_row + 1
        if rows and self._end(rows[-1]) == start:
            last = self._rows.pieces[rows[-1]]
            if len(last.data) < SMALL_BYTES:
                row, start, data = rows[-1], last.start, last.data + data
        self._durable.commit(Shelf.OUTPUT, row, StoredOutput(key, start, data))
        rows = self._rows.rows_of[key]
        first = bisect_right(rows, HEAD_BYTES - 1, key=self._end) + 1
        self._delete(rows[first : bisect_right(rows, self._end(row) - TAIL_BYTES, key=self._end)])
        self._fit()

    def read(self, key: int, start: int) -> tuple[int, bytes]:
        """Some of the first unbroken stretch that is kept from there on, and where it begins."""
        rows, data = self._rows.rows_of.get(key, []), bytearray()
        for row in rows[bisect_right(rows, start, key=self._end) :]:
            piece = self._rows.pieces[row]
            if not data:
                start = max(start, piece.start)
            elif piece.start > start + len(data) or len(data) >= EXCERPT_BYTES:
                break
            data += piece.data[max(start - piece.start, 0) :]
        return (start, bytes(data)) if data else (max(start, self.size(key)), b"")

    def forget(self, key: int) -> None:
        self._delete(list(self._rows.rows_of.get(key, ())))

    def _fit(self) -> None:
        """Takes from the user who has most: their ended scripts' output, and then the oldest part
        of their longest. A live script keeps its last piece, which says where it has got to."""
        rows = self._rows
        share = (self._quota.spare() + rows.total) // DISK_SHARE
        self._most_kept = max(self._most_kept, min(rows.total, share), 1)
        room = min(MOST_BYTES, max(share, self._most_kept + LEAST_BYTES))
        while rows.total > room:
            able = [key for key, its in rows.rows_of.items() if key not in rows.live or its[1:2]]
            by_user = Counter[str]()
            for key in able:
                by_user[rows.all[key].user] += rows.kept[key]
            if not by_user:
                return
            user = by_user.most_common(1)[0][0]
            own = [key for key in able if rows.all[key].user == user]
            target = room - room // 64  # so that the next piece needs no such search
            for key in sorted(own, key=lambda key: (rows.all[key].ended or inf, -rows.kept[key])):
                for row in rows.rows_of[key][: -1 if key in rows.live else None]:
                    if rows.total > target:
                        self._delete([row])

    def _end(self, row: int) -> int:
        piece = self._rows.pieces[row]
        return piece.start + len(piece.data)

    def _delete(self, rows: list[int]) -> None:
        for row in rows:
            self._durable.commit(Shelf.OUTPUT, row, None)
