"""Turns an invitation into a credentials file. The token is made here, and only its hash leaves the machine."""

from __future__ import annotations

import base64
import hashlib
import json
import os
import secrets
import zlib
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import httpx

from .. import _disk as disk
from .._errors import CredentialsError, UnreachableError
from .._exchange import FORMAT, INITIAL_VALIDATION_SET, Credentials, Exchange
from .._link import Link
from .problems import CLOSED, ProblemError, is_closed

_PREFIX = "lxi1_"
_TIMEOUT_S = 60.0


@dataclass(frozen=True)
class _Invitation:
    exchange: str
    name: str
    addresses: list[str]
    ca: str
    secret: str = field(repr=False)

    @classmethod
    def read(cls, given: str) -> _Invitation:
        """Takes a code, or the name of a file that has one. A mail program may have broken it into lines."""
        if not given.lstrip().startswith(_PREFIX) and os.path.isfile(given):  # noqa: PTH113 (Path's fails on a long text)
            given = Path(given).read_text(encoding="utf-8-sig", errors="replace")
        code = "".join(given.split())
        if not code.startswith(_PREFIX):
            raise ProblemError(f"Give the operator's code, which begins with {_PREFIX}, or a file that has only that.")
        try:
            return cls(**json.loads(zlib.decompress(base64.urlsafe_b64decode(code.removeprefix(_PREFIX) + "=="))))
        except (ValueError, TypeError, zlib.error) as error:
            raise ProblemError("A part of that code is missing or has changed. Copy the whole of it again.") from error

    def is_for(self, path: Path, *, of_any_authority: bool = False) -> bool:
        try:
            held = Credentials.load(path)
        except CredentialsError:
            return False
        same_site = (held.role, held.name, held.exchange.name) == ("site", self.name, self.exchange)
        return same_site and (of_any_authority or held.ca == self.ca)

    def call(self, file: Path, token: str, method: str, path: str, **request: Any) -> httpx.Response:
        """The spool of a site that joins again knows which machines have been removed, and must not get the secret."""
        only_named = Exchange(self.exchange, (), 0, 0, False, 0, INITIAL_VALIDATION_SET)
        credentials = Credentials("site", self.name, tuple(self.addresses), self.ca, token, only_named, {}, 0, None, {})
        with closing(Link(credentials, Path(f"{file}.spool"), None)) as link:
            return link.call(method, path, timeout_s=_TIMEOUT_S, **request)


def join(code: str, file: Path | None, say: Callable[[str], None]) -> None:
    invitation = _Invitation.read(code)
    is_named = file is not None
    file = file or _choose_file(invitation)
    is_new = not file.exists()
    if not is_new and not invitation.is_for(file, of_any_authority=True):
        raise ProblemError(f"{file} is not for {invitation.name} in {invitation.exchange}. Name another file.")
    if not is_new and not invitation.is_for(file):
        raise ProblemError(
            f"This code trusts another authority than {file} does, so it may be a stranger's, who would then get your "
            "predictions. Ask the operator, and not by the way that the code came. If it is theirs, rename that file "
            "and run this again."
        )

    # The token is on the disk before the cluster hears of it, so a lost answer or a power cut cannot spend the code.
    ending = f".joining-{_hash(invitation.secret)[:8]}"
    pending = file.with_name(file.name + ending)
    if not is_named:  # an earlier try may have chosen another name
        pending = next(Path().glob(f"*{ending}"), pending)
    if not pending.exists():
        disk.replace(pending, b"lx_" + base64.b32encode(secrets.token_bytes(20)))
    token = pending.read_text()
    try:
        exchange = _redeem(invitation, file, token)
    except UnreachableError as error:
        why = CLOSED if is_closed(str(error)) else f"The coordinator cannot be reached ({error})."
        raise ProblemError(f"{why} Run this again here, later.") from error
    except CredentialsError as error:
        pending.unlink()
        raise ProblemError(
            f"The coordinator does not accept this code ({error}). A code works only once: "
            "if this one is new and you have not used it, tell the operator, since somebody else may have."
        ) from error
    holder = {"format": FORMAT, "role": "site", "name": invitation.name, "token": token}
    cluster = {"addresses": invitation.addresses, "ca": invitation.ca, "exchange": exchange}
    disk.replace(file, json.dumps(holder | cluster, indent=2).encode())
    pending.unlink()
    say(f"{invitation.name} has joined {invitation.exchange}. Its token is in {file}, and nowhere else.")
    say("Next, run: logitx-site init" if is_new else "An agent that is running takes up the new token by itself.")


def _redeem(invitation: _Invitation, file: Path, token: str) -> Any:
    """Returns the exchange's description. If the code is refused, an earlier try with this token may have spent it."""
    refusal, body = None, {"token_hash": _hash(token)}
    try:
        invitation.call(file, invitation.secret, "PUT", f"/sites/{invitation.name}/token", json=body)
    except CredentialsError as error:
        refusal = error
    try:
        return invitation.call(file, token, "GET", "").json()
    except CredentialsError as error:
        raise refusal or error from None


def _choose_file(invitation: _Invitation) -> Path:
    """The site's own file in this folder, or else a new one."""
    own = [path for path in sorted(Path().glob("*.json")) if invitation.is_for(path)]
    names = Path(f"{invitation.name}.json"), Path(f"{invitation.exchange}-{invitation.name}.json")
    free = [path for path in names if not path.exists()]
    if len(own) > 1 or not (own or free):
        raise ProblemError("Name the file that is to have the token, with --credentials.")
    return (own or free)[0]


def _hash(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()
