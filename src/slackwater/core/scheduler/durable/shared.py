"""The leases and items behind locks, semaphores, events, variables and queues."""

from __future__ import annotations

from bisect import insort
from collections import deque

from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.scheduler.durable.holds import Holds
from slackwater.core.state.stored import Shelf, StoredItem, StoredReceipt
from slackwater.protocol.base import session_of

ROW_BYTES = 64  # that an item costs its user, beside its name and data


class Shared:
    """An item that has been taken keeps its row until the receipt for it is settled."""

    def __init__(self, holds: Holds, quota: Quota) -> None:
        self.items: dict[int, StoredItem] = {}  # by row; a later one has a higher row
        self.last_row = 0
        self.lists: dict[str, deque[int]] = {}  # the rows of each name's items, but for those taken
        self.receipts: dict[int, dict[int, StoredReceipt]] = {}  # by session, then by number
        self.leases: dict[str, dict[int, StoredReceipt]] = {}  # by name, then by number
        self._holds = holds
        self._quota = quota
        self._taken: set[int] = set()

    def receipt(self, number: int) -> StoredReceipt | None:
        return self.receipts.get(session_of(number), {}).get(number)

    def is_listed(self, row: int) -> bool:
        return row in self.items and row not in self._taken

    def apply_item(self, row: int, item: StoredItem | None) -> None:
        if item is not None and row in self.items:
            self.items[row] = item  # it has been found to be outdated
        elif item is not None:
            self.items[row], self.last_row = item, max(self.last_row, row)
            self._list(row)
            self._holds.hold_for_row(Shelf.ITEM, row, item.keys)
            size = ROW_BYTES + len(item.name) + len(item.data)
            self._quota.charge(Shelf.ITEM, row, item.user, size)
        elif row in self.items:
            self._unlist(row)
            del self.items[row]
            self._holds.hold_for_row(Shelf.ITEM, row, ())
            self._quota.refund(Shelf.ITEM, row)

    def apply_receipt(self, number: int, receipt: StoredReceipt | None) -> None:
        session = session_of(number)
        if (former := self.receipt(number)) is not None:
            del self.receipts[session][number]
            if not self.receipts[session]:
                del self.receipts[session]
            for name in former.leased:
                del self.leases[name][number]
                if not self.leases[name]:
                    del self.leases[name]
            for row in former.taken:
                self._taken.discard(row)
                self._list(row)
        if receipt is not None:
            self.receipts.setdefault(session, {})[number] = receipt
            self.last_row = max(self.last_row, receipt.added)  # which an undo would still delete
            for name in receipt.leased:
                self.leases.setdefault(name, {})[number] = receipt
            for row in receipt.taken:
                self._unlist(row)
                self._taken.add(row)
        read = receipt and receipt.read
        self._holds.hold_for_row(Shelf.RECEIPT, number, read.keys if read else ())

    def _list(self, row: int) -> None:
        if self.is_listed(row):  # a row that was written again is read after its receipt
            rows = self.lists.setdefault(self.items[row].name, deque())
            if rows and row < rows[-1]:
                insort(rows, row)
            else:
                rows.append(row)

    def _unlist(self, row: int) -> None:
        if self.is_listed(row):
            self.lists[name := self.items[row].name].remove(row)
            if not self.lists[name]:
                del self.lists[name]
