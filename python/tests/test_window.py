"""The node's window, a failover, and waiting when told to. test/lab/uploader has the same scenes for the generator."""

import json
from collections.abc import Callable
from pathlib import Path

import httpx
import pytest
from steps import drain, outcomes, submit
from test_scores_on_the_way import create_exchange, true_logits

import logitx
from lab.clock import Clock
from lab.cluster import Cluster
from lab.proxy import Forward, Proxy
from logitx import _choice, _link, _pace, _standby
from logitx._budget import FREE_MOVES, MOVE_EVERY_S
from logitx._choice import Choice
from logitx._lanes import Lanes
from logitx._link import _after_pulses, _check
from logitx._pace import Pace
from logitx._routes import Routes
from logitx._window import DEFAULT, MOST_CARRIED, Window

SHARDS = 120
BOTH_CLIENTS = json.loads((Path(__file__).parents[2] / "test/lab/uploader/testdata/both-clients.json").read_text())


@pytest.fixture
def file(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Of a site on a short path, which heeds no advice: a real node may call itself slow at any time."""
    monkeypatch.setattr(Pace, "_round_trip_s", lambda _: 0.0)
    hear = Choice.hear
    monkeypatch.setattr(Choice, "hear", lambda choice, node, slow: hear(choice, node, slow=False))
    return cluster.enrol(cluster.exchange(shards=SHARDS), tmp_path / "clinic.json")


def is_upload(request: httpx.Request) -> bool:
    return request.url.path.endswith("/uploads")


def lines_of(response: httpx.Response) -> list[dict[str, object]]:
    return [line for line in map(json.loads, response.read().splitlines()) if "index" in line]


def respond(lines: list[dict[str, object]]) -> httpx.Response:
    return httpx.Response(200, content="".join(json.dumps(line) + "\n" for line in lines))


def spool_first(site: logitx.Site, shards: range) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Lanes, "room", lambda _: 0)
        submit(site, 1, shards)


@pytest.mark.parametrize(("told", "most"), [(b["told"], b["most_in_flight"]) for b in BOTH_CLIENTS["backlogs"]])
def test_a_site_keeps_to_the_nodes_window(file: Path, proxy: Proxy, told: int, most: int, clock: Clock) -> None:
    flying: list[int] = []

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        if not is_upload(request):
            return forward()
        assert request.headers["Logitx-Window"]
        lines = [{k: v for k, v in line.items() if k not in ("window", "gather_ms")} for line in lines_of(forward())]
        lines[0] |= {"window": told, "gather_ms": 0} if told else {}
        clock.sleep(0.1)
        flying.append(sum(len(lane.unanswered) for lane in list(site._sender._lanes._waiting)))
        return respond(lines)

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        spool_first(site, range(min(8 * most, SHARDS)))
        drain(site)
    assert 2 * most / 3 <= max(flying) <= most


def test_both_clients_have_the_same_constants() -> None:
    assert BOTH_CLIENTS["constants"] == {
        "default_window": DEFAULT,
        "most_carried": MOST_CARRIED,
        "silence_s": _pace.SLACK_S,
        "longest_pulsing_s": _link._LONGEST_PULSING_S,
        "free_moves": FREE_MOVES,
        "move_every_s": MOVE_EVERY_S,
        "first_away_s": _choice._FIRST_AWAY_S,
        "longest_away_s": _choice._LONGEST_AWAY_S,
        "standby_after_bytes": _standby._AFTER_BYTES,
        "idle_lasts_s": _standby.KEEP_S,
    }


def test_both_clients_add_the_same_to_a_window(clock: Clock) -> None:
    clock.has_real_nodes = False
    for case in BOTH_CLIENTS["limits"]:
        window, round_trip_s = Window(), case.get("round_trip_s", 0.0)
        for line in case["answers"] * case["times"]:
            clock.sleep(case.get("every_s", 0.0))
            window.hear(line, 7000, round_trip_s)
        assert abs(window.limit(round_trip_s) - case["about"]) <= case["about"] // 20, case["what"]


def test_a_nodes_word_is_held_to_its_range_and_carried_over_in_part() -> None:
    window = Window()
    window.hear({"index": 0, "window": 300, "gather_ms": 10**6}, 7000, 0.0)
    window.hear({"index": 1, "window": "9"}, 7000, 0.0)
    assert (window.limit(0.0), window.gather_s) == (300, 0.2)
    window.carry_over()
    assert window.limit(0.0) == MOST_CARRIED


@pytest.mark.parametrize("is_slow_link", [False, True])
def test_a_dead_nodes_uploads_carry_on_at_once_unless_the_link_is_slow(
    file: Path, proxy: Proxy, is_slow_link: bool, monkeypatch: pytest.MonkeyPatch, clock: Clock
) -> None:
    if is_slow_link:
        monkeypatch.setattr(Pace, "takes_long_over", lambda *_: True)
    dead: list[int | None] = []
    since: list[httpx.Request] = []
    answered: list[object] = []

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response | None:
        if dead and request.url.port not in dead:
            since.append(request)
        response = None if request.url.port in dead else forward()
        if response and is_upload(request):
            clock.sleep(0.01)
            answered.extend(line["shard"] for line in lines_of(response))
            if len(answered) > 10 and not dead:
                dead.append(request.url.port)  # these uploads have counted
        return None if request.url.port in dead else response

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        spool_first(site, range(SHARDS))
        assert {version for _, version in outcomes(drain(site))} == {1}
    if is_slow_link:
        assert sorted(map(str, answered)) == sorted(map(str, range(SHARDS))), "none that had arrived is sent again"
    else:
        assert all(map(is_upload, since))
        assert any(int(request.headers.get("Logitx-Again", 0)) for request in since)
        assert "Logitx-Again" not in since[-1].headers


def whole_request(refusal: dict[str, object]) -> httpx.Response:
    return httpx.Response(429, json=refusal, headers={"Content-Type": "application/problem+json"})


def first_upload(refusal: dict[str, object]) -> httpx.Response:
    return respond([{"index": 0, "shard": 0, "revision": refusal.pop("revision"), "refusal": refusal}])


@pytest.mark.parametrize("refuse", [whole_request, first_upload])
def test_a_site_that_is_told_to_wait_asks_no_other_node(
    file: Path, proxy: Proxy, refuse: Callable[[dict[str, object]], httpx.Response], clock: Clock
) -> None:
    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response:
        if not is_upload(request) or len(proxy.bodies("/uploads")) > 3:
            return forward()
        return refuse({"reason": "overloaded", "final": False, "retry_after_ms": 50, "revision": model.revision})

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        model = site.new_model(1)
        proxy.requests.clear()
        submit(site, 1, [0], model)
        assert outcomes(drain(site)) == [(0, 1)]
    assert len({request.url.port for request in proxy.requests}) == 1


def test_silence_moves_a_site_only_within_its_budget(file: Path, proxy: Proxy, clock: Clock) -> None:
    """Every node answers questions, and is too busy even for a pulse."""
    busy_s, sent_at = 56, list[float]()

    def meddle(request: httpx.Request, forward: Forward) -> httpx.Response | None:
        if is_upload(request) and clock.elapsed_s() < busy_s:
            sent_at.append(clock.now())
            clock.sleep(busy_s - clock.elapsed_s())
            return None
        return forward()

    proxy.meddle = meddle
    with logitx.Site(file) as site:
        clock.has_real_nodes = False
        site._link._pulsing = dict.fromkeys(site._link.choice.in_order(site._link.choice.node), True)
        submit(site, 1, [0])
        assert outcomes(drain(site)) == [(0, 1)]
    assert sent_at[FREE_MOVES] - sent_at[0] < 2 * FREE_MOVES
    assert len(sent_at) <= 2 * (FREE_MOVES + busy_s / MOVE_EVERY_S)  # with no budget there are over 40


def test_a_score_stays_while_its_node_pulses(
    cluster: Cluster, tmp_path: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch, clock: Clock
) -> None:
    truth = true_logits(200, 3)
    file = cluster.enrol(create_exchange(cluster, tmp_path, truth), tmp_path / "clinic.json")

    def pulse_first(routes: Routes, request: httpx.Request) -> httpx.Response:
        response = send(routes, request)
        if request.method != "PUT":
            return response
        assert request.headers["Logitx-Pulse"]
        return httpx.Response(200, extensions=response.extensions, content=map(late, [b"{}\n"] * 4 + [response.read()]))

    def late(piece: bytes) -> bytes:
        clock.sleep(0.6)
        return piece

    send = Routes.handle_request
    monkeypatch.setattr(Routes, "handle_request", pulse_first)
    with logitx.Site(file) as site:
        model = submit(site, 1, [0], site.new_model(1, validation_logits=truth))
        drain(site)
        assert not proxy.bodies("/generation")
        assert site.standing().scored_revision == model.revision


def test_a_refusal_after_pulses_is_a_refusal() -> None:
    content = b'{}\n{"refusal":{"status":409,"reason":"stale","final":true,"detail":"","next":""}}\n'
    with pytest.raises(logitx.RefusedError, match="stale"):
        _check(_after_pulses(httpx.Response(200, content=content, request=httpx.Request("PUT", "https://node"))))
