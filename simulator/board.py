"""A worker's board, whose news the worker sees late unless it has reason to know better."""

from __future__ import annotations

from simulator.clock import Violation
from slackwater.core.worker.effects import Offer
from slackwater.protocol.slots import Execute, WentOn

UNSEEN_SECONDS = 0.001


class Board:
    def __init__(self) -> None:
        self._offers: dict[int, Execute] = {}  # in order
        self._unseen: list[WentOn] = []
        self._news: list[WentOn] = []

    @property
    def has_unseen_news(self) -> bool:
        return bool(self._unseen)

    def offer(self, offer: Offer) -> None:
        cards = self._offers | dict(offer.fresh)
        self._offers = {card: cards.pop(card) for card in offer.order if card in cards}
        if cards:
            raise Violation(f"the cards {list(cards)} are on offer, and have no place in the order")

    def first(self, suit: int) -> int:
        """The card that a process of this suit would take, or 0."""
        card = next(iter(self._offers), 0)
        return card if card and self._offers[card].suit == suit else 0

    def take(self, step: WentOn) -> Execute:
        self._unseen.append(step)
        return self._offers.pop(step.card)

    def check_still(self, slot: int, suit: int) -> None:
        """For a process that is killed or denied memory, on account of its task."""
        has_moved = any(each.slot == slot for each in self._unseen + self._news)
        if has_moved or any(each.suit == suit for each in self._offers.values()):
            raise Violation(f"process {slot} may have another task than its worker thinks")

    def reveal(self) -> None:
        self._news += self._unseen
        self._unseen = []

    def withdraw(self, card: int) -> bool:
        if self._offers.pop(card, None) is None:
            self.reveal()
            return False
        return True

    def collect(self) -> list[WentOn]:
        news, self._news = self._news, []
        return news
