"""Every machine moves to a new address, and a thief then listens at the old ones with the old files."""

import http.server
import json
import shutil
import signal
import ssl
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import logitx
import numpy as np
from cryptography import x509

from crowd import SHAPE, X
from outback import both_ways, dropping
from recoveries import await_health, begin, copy_out, name, new_machine, step


def public_key_pair(rig, node):
    return json.loads(rig.installed[node].read_text())["public"]


def is_revoked(rig, node, revoked, witness):
    """Follows `Ended` in docs/openapi.yaml."""
    own, other = (
        x509.load_pem_x509_certificate(public_key_pair(rig, n)["certificate"].encode()) for n in (node, witness)
    )

    def field(certificate, oid):
        return certificate.subject.get_attributes_for_oid(oid)[0].value

    retired = {f"logitx {member}": serial for member, serial in revoked.get("retired", {}).items()}
    ours = field(own, x509.NameOID.ORGANIZATION_NAME) == field(other, x509.NameOID.ORGANIZATION_NAME)
    return ours and int(field(own, x509.NameOID.SERIAL_NUMBER)) < retired.get(field(own, x509.NameOID.COMMON_NAME), 0)


def check_revoked(rig, token, gone, when):
    said, wrong = set(), []
    for node in rig.processes:
        for method, route, body in (("GET", "site", None), ("GET", "shards", None), ("POST", "models", "{}")):
            status, answer = rig.request(
                node, method, f"{X}/{route}", body, token, {"Content-Type": "application/json"}
            )
            revoked = answer.get("ended", {})
            said.add(json.dumps(answer.get("ended"), sort_keys=True))
            found = [n for n in [*gone, *rig.processes] if is_revoked(rig, n, revoked, node)]
            addresses = {f"https://127.0.0.1:{rig.ports[n]}" for n in rig.processes}
            if status != 200 or found != gone or set(answer["addresses"]) != addresses:
                wrong.append((node, route, status, found, answer.get("addresses")))
    whole = not wrong and len(said) == 1 and (gone or said == {"null"})
    rig.expect(whole, f"A17 {when}, `ended` covers just the old machines, and `addresses` the members", wrong or said)


@contextmanager
def thief(rig, file_of, at, lie=None, gang=()):
    """Listens at one machine's address with another's certificate, and notes each token that it is shown.

    With a lie, it passes requests on to a member, and puts the lie in place of `ended`.
    """
    tokens = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def answer(self):
            token = self.headers.get("Authorization", "").removeprefix("Bearer ")
            tokens.extend([token] * bool(token))
            status, body = 503, {"status": 503, "reason": "no_quorum", "final": False, "detail": ""}
            if lie and self.path.split("/")[-1] in ("site", "shards", "generation"):
                status, body = rig.get(next(iter(rig.processes)), self.path, token)
                body = body | {
                    "ended": lie,
                    "addresses": [f"https://127.0.0.1:{rig.ports[n]}" for n in [*gang, *rig.processes]],
                }
            data = json.dumps(body).encode()
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_POST = answer

        def log_message(self, *_):
            pass

    pem = rig.folder / f"stolen{file_of}.pem"
    pem.write_text("".join(public_key_pair(rig, file_of).values()))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    with http.server.ThreadingHTTPServer(("127.0.0.1", rig.ports[at]), Handler) as server:
        server.handle_error = lambda *_: None
        server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield tokens
        server.shutdown()


def uploads(file, timeout_s=20):
    with logitx.Site(file) as site, suppress(logitx.SetupError):
        site.submit(site.new_model(generation=1), 0, logits=np.random.default_rng().normal(size=SHAPE))
        return any(isinstance(answer, logitx.Receipt) for answer in site.flush(timeout_s=timeout_s))
    return False


def refreshes(file):
    with logitx.Reader(file) as reader, suppress(logitx.SetupError, logitx.UnreachableError):
        reader.refresh()
        return True
    return False


def token_of(file):
    return json.loads(file.read_text())["token"]


def moved(rig):
    crowd, torrent = begin(rig)
    visitor, absent, reader = (
        rig.enrol("visitor", "x"),
        [rig.enrol(f"absent{k}", "x") for k in (0, 1)],
        rig.folder / "reader.json",
    )
    rig.command("reader", "add", "reader", "--exchange", "x", "--out", reader)
    first_admin = shutil.copy(rig.folder / "admin.json", rig.folder / "first-admin.json")
    token, gone = token_of(visitor), []
    check_revoked(rig, token, gone, "at first")
    for old in rig.nodes:
        staying = [node for node in rig.processes if node != old]
        if old % 2:
            rig.stop([old])
        if old == 2:  # it is removed and added again, where the others are replaced
            step(rig, "node", "remove", name(old))
            await_health(rig)
            if rig.zones:
                step(rig, "node", "remove", name(old))
        rig.start([new_machine(rig, "add" if old == 2 else "replace", old, old)])
        for node in staying:
            copy_as_member(rig, node)
        await_health(rig)
        if old in rig.processes:
            rig.stop([old])
        gone.append(old)
        check_revoked(rig, token, gone, f"once {name(old)} has moved")
        rig.expect(uploads(visitor) and refreshes(reader), "Y8 a site and a reader that call between the moves go on")
        before = len(crowd.receipts())
        rig.expect_within(20, "Y8 sites that stay open go on", lambda before=before: len(crowd.receipts()) > before + 9)
    crowd.settle("Y8 with none of the addresses that they were given")
    torrent.finish()
    members = list(rig.processes)
    rig.stop(members)
    rig.start(members)
    await_health(rig)
    check_revoked(rig, token, gone, "after a restart")
    rob(rig, [visitor, *crowd.files], reader, gone)
    deceive(rig, absent[0], gone[:1])
    deceive(rig, absent[1], gone[:2])
    one_word(rig, gone[0])
    with thief(rig, gone[0], gone[0]) as tokens:
        subprocess.run([rig.binary, "status", "--timeout", "3s", "--credentials", first_admin], capture_output=True)
    print("note   a copy of admin.json from before the moves showed the thief its token", len(tokens), "times (SEC-5)")


def copy_as_member(rig, node):
    """Copies out the file of whichever member a machine is, with the host's own place for the marker."""
    own = json.loads(rig.installed[node].read_text())
    if node in rig.nodes:
        copy_out(rig, [node])
    else:
        new = json.loads((rig.folder / f"{own['name']}.json").read_text()) | {"witness_dir": own["witness_dir"]}
        rig.installed[node].with_suffix(".new").write_text(json.dumps(new))
        rig.installed[node].with_suffix(".new").replace(rig.installed[node])


def rob(rig, sites, reader, gone):
    """The members are down, so clients try every address that they know."""
    members = list(rig.processes)
    rig.stop(members, signal.SIGTERM)
    with thief(rig, members[0], members[0]) as tokens:
        uploads(sites[0], 3)
    rig.expect(tokens, "the drill's thief is shown a token if it has a member's file")
    for old in gone:
        with thief(rig, old, old) as there, thief(rig, old, members[0]) as here:
            jobs = [threading.Thread(target=uploads, args=(site, 4)) for site in sites]
            jobs.append(threading.Thread(target=lambda: refreshes(reader), daemon=True))
            for job in jobs:
                job.start()
            status = rig.command("status", "--timeout", "2s", check=False).returncode
            for job in jobs:
                job.join(6)
        shown = [file.name for file in [*sites, reader] if token_of(file) in there + here]
        rig.expect(
            not shown, f"SEC-5 no client that has heard shows a token to the old file of {name(old)}", shown or ""
        )
        rig.expect(
            status and rig.admin["token"] not in there + here,
            "SEC-5 nor does the administrator who made the change",
            f"{there.count(rig.admin['token'])} at its old address, {here.count(rig.admin['token'])} at a member's",
        )
    rig.start(members)
    await_health(rig)
    rig.expect(all(uploads(site) for site in sites), "the sites go on once the members are back")


def deceive(rig, absent, thieves):
    """A site that has missed it all reaches only removed machines, which name the members and call them revoked."""
    lie = {"retired": {name(node): 2**53 - 1 for node in rig.nodes}}
    with ExitStack() as stack:
        heard = [stack.enter_context(thief(rig, old, old, lie, thieves)) for old in thieves]
        for _ in range(6):
            with logitx.Site(absent) as site, suppress(logitx.SetupError, logitx.UnreachableError):
                site.generation()
                site.standing()
            time.sleep(0.3)
        rig.expect(any(heard), "a site that has had no word believes the drill's thieves", [len(h) for h in heard])
        rig.expect(uploads(absent), f"SEC-5 {len(thieves)} removed machines cannot make a site refuse the members")
        for tokens in heard:
            tokens.clear()
        uploads(absent)
    rig.expect(not any(heard), "SEC-5 once that site has reached the members, it refuses the thieves")


def one_word(rig, old):
    """A site and the command with a reader's file can reach only one member, and then a thief at its address."""
    member, reader = next(iter(rig.processes)), rig.folder / "lone-reader.json"
    rig.command("reader", "add", "lone-reader", "--exchange", "x", "--out", reader)
    site = rig.enrol("lone", "x")
    for file in (site, reader):
        address = f"https://127.0.0.1:{rig.ports[member]}"
        file.write_text(json.dumps(json.loads(file.read_text()) | {"addresses": [address]}))

    def call(timeout_s):
        export = ["export", "--exchange", "x", rig.folder / f"export{timeout_s}", "--timeout", f"{timeout_s}s"]
        status = subprocess.run([rig.binary, *export, "--credentials", reader], capture_output=True).returncode
        return uploads(site, timeout_s), status == 0

    with dropping(*both_ways([rig.ports[node] for node in rig.processes if node != member])):
        rig.expect(call(20) == (True, True), "Y8 one address that works is enough")
        rig.stop([member])
        with thief(rig, old, member) as tokens:
            call(3)
    rig.start([member])
    shown = [file.name for file in (site, reader) if token_of(file) in tokens]
    rig.expect(not shown, "SEC-5 a client that has reached any one node refuses the old machine", shown or "")
