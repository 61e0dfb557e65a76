"""How two ends agree on a link and prove that they know the token, without sending it.

    client: preamble (magic, version, purpose, flags, nonce)
    server: greeting (magic, version, verdict, nonce)
    both:   a TLS 1.3 handshake, if either end sees the other on another machine
    client: its ticket, if it has a user's token; then its proof
    server: its proof, or zeros if the client's was wrong

A proof is an HMAC of the sender's role, the preamble, the greeting and the digest of the server's
certificate, so a relay with a certificate of its own can't pass one on. The client goes first, so
a stranger who connects gets nothing to test guesses against. Every piece has a fixed size, and the
magic and version must keep their places in all versions.
"""

from __future__ import annotations

import hmac
import ipaddress
import os
import struct
from enum import IntEnum, IntFlag

from slackwater.config.limits import PROTOCOL_VERSION
from slackwater.net import strangers
from slackwater.net.channel import Channel
from slackwater.net.tls import Certificate, TlsSession
from slackwater.protocol.compatibility import release_of
from slackwater.protocol.tokens import Keyring, ticket_of

MAGIC = b"SLKW"
NONCE_BYTES = 16
PROOF_BYTES = 32
PREAMBLE = struct.Struct(f"<4sHBB{NONCE_BYTES}s")
GREETING = struct.Struct(f"<4sHB{NONCE_BYTES}s")
TICKET = struct.Struct("<Q")


class Flags(IntFlag):
    WANTS_TLS = 1
    HAS_TICKET = 2
    IS_WORKER = 4  # on a control link, which the scheduler may then hand to a link process


class Purpose(IntEnum):
    CONTROL = 0
    DATA = 1
    STANDBY = 2
    LIVENESS = 3  # asks whether a process on that machine has ended
    SIDECAR = 4  # carries calls to a process beside the scheduler
    PROBE = 5  # a control link on which the leader first gives its own address
    SCHEDULERS = 6  # asks a worker which its last leader named
    VACANCY = 7  # asks a scheduler why it waits for an operator, or ends that wait
    PACKAGE = 8  # asks the scheduler who has one, or a worker for its bytes
    BACKUP = 9
    FOLDER = 10  # asks a scheduler for its state folder's number


class Verdict(IntEnum):
    PLAIN = 0
    TLS = 1
    NO_CERTIFICATE = 2
    OTHER_VERSION = 3


class WrongToken(PermissionError):
    """The two ends don't share a token."""


class WrongVersion(ConnectionError):
    """The two ends speak different protocols, so trying again won't help."""


def is_local(channel: Channel) -> bool:
    """Whether the link's bytes stay on this machine."""
    peer = channel.peer_host
    return bool(peer) and (peer == channel.local_host or ipaddress.ip_address(peer).is_loopback)


def _proof(token: str, role: bytes, transcript: bytes) -> bytes:
    return hmac.digest(token.encode(errors="surrogateescape"), role + transcript, "sha256")


async def introduce(
    channel: Channel, address: str, token: str, purpose: Purpose, force_tls: bool, as_worker: bool
) -> None:
    """The connecting end's part."""
    wants_tls = force_tls or not is_local(channel)
    ticket = ticket_of(token)
    flags = Flags.WANTS_TLS * wants_tls | Flags.HAS_TICKET * bool(ticket)
    flags |= Flags.IS_WORKER * as_worker
    preamble = PREAMBLE.pack(MAGIC, PROTOCOL_VERSION, purpose, flags, os.urandom(NONCE_BYTES))
    channel.write(preamble)
    greeting = await channel.receive_exactly(GREETING.size)
    magic, version, verdict, _ = GREETING.unpack(greeting)
    if strangers.is_dask(greeting):
        raise WrongVersion(f"what listens at {address} is dask.distributed, not Slackwater")
    if magic != MAGIC:
        raise ConnectionError(f"what listens at {address} is not Slackwater")
    if version != PROTOCOL_VERSION:
        raise WrongVersion(
            f"{address} runs {release_of(version)} and this process runs "
            f"{release_of(PROTOCOL_VERSION)}: install the same version on both"
        )
    transcript = preamble + greeting
    if verdict == Verdict.TLS:
        session = TlsSession()
        await channel.start_tls(session)
        transcript += session.server_digest()
    elif verdict == Verdict.NO_CERTIFICATE:
        raise ConnectionRefusedError(f"{address} has no certificate yet to encrypt the link with")
    elif verdict != Verdict.PLAIN or wants_tls:
        raise ConnectionRefusedError(f"{address} would not encrypt the link")
    channel.write(TICKET.pack(ticket) * bool(ticket) + _proof(token, b"client", transcript))
    answer = await channel.receive_exactly(PROOF_BYTES)
    if not hmac.compare_digest(answer, _proof(token, b"server", transcript)):
        raise WrongToken(f"wrong token for {address}: set SLACKWATER_TOKEN to one of the cluster's")


class Applicant:
    """The listening end's part, in steps, so that a listener can ration each."""

    def __init__(self, channel: Channel, keys: Keyring, preamble: bytes) -> None:
        magic, version, purpose, flags, _ = PREAMBLE.unpack(preamble)
        self._channel = channel
        self._keys = keys
        self._transcript = preamble
        if magic == MAGIC and version != PROTOCOL_VERSION:
            self._greet(Verdict.OTHER_VERSION)
            raise WrongVersion(
                f"{channel.peer_host} runs {release_of(version)} and this process runs "
                f"{release_of(PROTOCOL_VERSION)}"
            )
        if preamble == strangers.QUESTION:
            channel.write(strangers.ANSWER)
        if strangers.is_dask(preamble):
            raise WrongVersion(
                f"{channel.peer_host} runs a client or worker of dask.distributed, and this is "
                "Slackwater. A program needs `import slackwater` before it connects, and a worker "
                "is started with `slackwater worker`"
            )
        if magic != MAGIC or purpose not in list(Purpose):
            raise ConnectionError(f"{channel.peer_host} is not Slackwater")
        self.purpose = Purpose(purpose)
        self.needs_tls = bool(flags & Flags.WANTS_TLS) or not is_local(channel)
        self._has_ticket = bool(flags & Flags.HAS_TICKET)
        self.is_worker = bool(flags & Flags.IS_WORKER) and not self._has_ticket  # or so it says

    async def check(self, certificate: Certificate | None) -> None:
        """Returns only if the peer proves that it knows a token."""
        if not self.needs_tls:
            self._greet(Verdict.PLAIN)
        elif certificate is None:
            self._greet(Verdict.NO_CERTIFICATE)
            raise ConnectionRefusedError("no certificate yet")
        else:
            self._greet(Verdict.TLS)
            session = TlsSession(certificate)
            await self._channel.start_tls(session)
            self._transcript += session.server_digest()
        channel, ticket = self._channel, 0
        if self._has_ticket:
            (ticket,) = TICKET.unpack(await channel.receive_exactly(TICKET.size))
        proof = await channel.receive_exactly(PROOF_BYTES)
        for token, stands_for in self._keys.accepted(ticket).items():
            if hmac.compare_digest(proof, _proof(token, b"client", self._transcript)):
                channel.token, channel.ticket = token, stands_for
                return
        channel.write(bytes(PROOF_BYTES))
        raise WrongToken(f"{channel.peer_host} has a wrong token")

    def welcome(self) -> None:
        self._channel.write(_proof(self._channel.token, b"server", self._transcript))

    def _greet(self, verdict: Verdict) -> None:
        greeting = GREETING.pack(MAGIC, PROTOCOL_VERSION, verdict, os.urandom(NONCE_BYTES))
        self._transcript += greeting
        self._channel.write(greeting)
