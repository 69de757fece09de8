"""Encrypts the tokens that may reach outsiders, so that only clients with the same secret can read them."""

import contextlib
import functools
import hmac
import os
import sys
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ._bytes import Malformed

_NONCE_BYTES, _TAG_BYTES = 12, 16
SEAL_BYTES = _NONCE_BYTES + _TAG_BYTES


class OtherSecret(Malformed):
    """Damage that another secret might mend."""


class Sealer:
    def __init__(self, secret: str, extra_secret: str, bearer: str) -> None:
        """The bearer token is no key, since an outsider could then test guesses of it."""
        self._ciphers: dict[str, AESGCM] = {}
        self._own = self._add(secret or boot_id() or os.urandom(16).hex())
        if extra_secret:
            self._add(extra_secret)
        self._prefers_cluster = not secret and (bool(bearer) or sys.platform != "linux")
        self.awaits_secret = bool(bearer)
        """The client has a bearer token, and no node has answered yet."""

    @property
    def lacks_secret(self) -> bool:
        """It has yet to get the secret that other machines expect of it."""
        return self.awaits_secret and self._prefers_cluster

    def take_cluster_secret(self, secret: str) -> None:
        if secret:
            cipher = self._add(secret)
            if self._prefers_cluster:
                self._own = cipher
        self.awaits_secret = False

    def _add(self, secret: str) -> AESGCM:
        extracted = hmac.digest(bytes(32), secret.encode(), "sha256")  # HKDF with no salt, for one block
        cipher = self._ciphers[secret] = AESGCM(hmac.digest(extracted, b"rove sealed token 1\x01", "sha256"))
        return cipher

    def seal(self, data: bytes) -> bytes:
        nonce = os.urandom(_NONCE_BYTES)
        return nonce + self._own.encrypt(nonce, data, None)

    def open(self, sealed: bytes) -> bytes:
        if len(sealed) < SEAL_BYTES:
            raise Malformed
        for cipher in reversed(self._ciphers.values()):
            with contextlib.suppress(InvalidTag):
                return cipher.decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], None)
        raise OtherSecret(
            "it is sealed, and was changed on the way or made with a secret that this client lacks, "
            "as before it has reached a node; give all services the same ROVE_CONTEXT_SECRET"
        )


@functools.cache
def boot_id() -> str:
    """Linux draws it at boot. It serves as the secret until a client has the cluster's."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return ""
