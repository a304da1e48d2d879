"""The spools and caches of earlier releases."""

import json
import sqlite3
import zlib
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from steps import assert_holds, drain, outcomes, submit
from test_restore import without_authority

import logitx
from lab.cluster import Cluster, Link, rewrite
from logitx import _notes as notes
from logitx._exchange import Credentials

BEFORE_14AAC4F5 = """
UPDATE uploads SET answer = json_remove(answer, '$.checksum');
ALTER TABLE uploads DROP COLUMN checksum;
ALTER TABLE uploads DROP COLUMN aside;
ALTER TABLE models DROP COLUMN checksum;
ALTER TABLE models DROP COLUMN forgotten;
DELETE FROM notes WHERE name IN ('credentials_clock', 'histories');
"""


def as_release_0_2(file: Path) -> None:
    folder = Path(f"{file}.spool")
    with logitx.Reader(file) as reader, closing(reader._cache()) as cache, cache._database.write() as db:
        notes.put(db, "description", reader._credentials.description)
        db.execute("DELETE FROM notes WHERE name LIKE 'made for %'")
    (folder / "description.json").unlink(missing_ok=True)
    with closing(sqlite3.connect(folder / "spool.sqlite")) as db:
        db.execute("ALTER TABLE models DROP COLUMN made_for")
        db.execute("PRAGMA journal_mode = WAL")


def as_format_1(file: Path, *, is_of_33f31e5: bool = False) -> None:
    """Takes out of a site's spool and cache what format 2 has added."""
    credentials = Credentials.load(file)
    cluster = credentials.authority if is_of_33f31e5 else credentials.cluster
    as_release_0_2(file)
    for name in ("spool", "labels"):
        with closing(sqlite3.connect(f"{file}.spool/{name}.sqlite")) as db, db:
            db.execute("ALTER TABLE notes DROP COLUMN checksum")
            db.execute(
                "UPDATE notes SET value = json_set(value, '$[0]', ?) WHERE name = 'owner'",
                (1 if name == "spool" else cluster,),
            )
            if name == "spool":
                db.execute("UPDATE notes SET value = ? WHERE name = 'cluster'", (json.dumps(cluster),))
                db.execute("DELETE FROM notes WHERE name = 'proof'")
                db.execute("ALTER TABLE models DROP COLUMN identity")
                db.execute("ALTER TABLE models DROP COLUMN reference")
                db.executescript(BEFORE_14AAC4F5 if is_of_33f31e5 else "")


@pytest.mark.parametrize("is_of_33f31e5", [False, True])
def test_a_spool_of_an_earlier_release_opens_whole(file: Path, link: Link, is_of_33f31e5: bool) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        receipts = drain(site)
        labels = site.labels()
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [1], site.last_model())
        submit(site, 2, [2])
    as_format_1(file, is_of_33f31e5=is_of_33f31e5)
    with logitx.Site(file) as site:
        assert (site.receipts(), site.pending) == (receipts, 2)
        np.testing.assert_array_equal(site.labels(refresh=False), labels)
        link.do("up")
        assert outcomes(drain(site)) == [(1, 1), (2, 1)]
        assert_holds(site, 2, seed=2, number=1)
        assert submit(site, 3, [0]).revision // 1_000_000 == 3


def test_an_updated_site_with_no_authority_keeps_its_generation_until_it_can_ask(file: Path, link: Link) -> None:
    bundle = without_authority(file)
    rewrite(file, exchange={**json.loads(file.read_text())["exchange"], "identity": None})
    with logitx.Site(file, ca_bundle=bundle) as site:
        submit(site, 1, [0])
        receipts = drain(site)
        site._describe(30)  # the agent's source of the generation
    link.do("down")
    as_format_1(file, is_of_33f31e5=True)
    for name, change in (
        ("spool", "9 WHERE name = 'generation'"),
        ("labels", "json_set(value, '$.generation', 9) WHERE name = 'description'"),
    ):
        with closing(sqlite3.connect(f"{file}.spool/{name}.sqlite")) as db, db:
            db.execute(f"UPDATE notes SET value = {change}")  # which may be that of another cluster
    with logitx.Site(file, ca_bundle=bundle) as site:
        assert (site.generation(timeout_s=0.1), site._describe(0.1)[0]["generation"]) == (9, 9)
        assert site.receipts() == receipts
        link.do("up")
        assert site.generation(timeout_s=60) == 1


@pytest.mark.parametrize("was_converted", [False, True])
def test_a_spool_opens_whose_owner_was_noted_with_an_appended_class(
    cluster: Cluster, exchange: str, tmp_path: Path, was_converted: bool
) -> None:
    cluster.run("exchange", "set", exchange, "--add-class", "c3")
    file = cluster.enrol(exchange, tmp_path / "clinic.json")
    with logitx.Site(file) as site:
        site.labels()
        submit(site, 1, [0])
        site._spool.remember("owner", [2, "clinic", exchange, ["c0", "c1", "c2", "c3"], 20])
    if not was_converted:
        as_format_1(file)
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(0, 1)]


def test_another_sites_spool_is_not_converted(cluster: Cluster, exchange: str, file: Path, tmp_path: Path) -> None:
    with logitx.Site(file) as site:
        site.labels()
    as_format_1(file)
    with pytest.raises(logitx.SpoolError, match="belongs to"):
        logitx.Site(cluster.enrol(exchange, tmp_path / "other.json"), spool=f"{file}.spool")
    with closing(sqlite3.connect(f"{file}.spool/spool.sqlite")) as db:
        assert json.loads(db.execute("SELECT value FROM notes WHERE name = 'owner'").fetchone()[0])[0] == 1


def test_a_spool_of_release_0_2_opens_whole(file: Path, link: Link) -> None:
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 1, [0])
    as_release_0_2(file)
    link.do("up")
    with logitx.Site(file) as site:
        submit(site, 1, [1], site.last_model())
        assert sorted(outcomes(drain(site))) == [(0, 1), (1, 1)]


@pytest.mark.parametrize(("is_made_anew", "is_full_at_first"), [(False, False), (True, False), (False, True)])
def test_the_datasets_of_release_0_2_are_kept_for_their_own_exchange(
    cluster: Cluster, exchange: str, file: Path, is_made_anew: bool, is_full_at_first: bool
) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
        dataset = site.dataset()
        support = site.support(versions=dataset.versions).tolist()
    as_release_0_2(file)
    owner = f"{Credentials.load(file).cluster} {exchange} 0 1".encode()
    with closing(sqlite3.connect(Path(f"{file}.spool/datasets.sqlite").rename(f"{file}.spool/versions.sqlite"))) as db:
        db.create_function("crc", 1, lambda data: zlib.crc32(owner + data))
        db.executescript("""
            CREATE TABLE versions AS SELECT shard, number, dataset, crc(data) AS checksum, data FROM labels;
            CREATE TABLE support AS SELECT shard, number, crc(data) AS checksum, data FROM counts;
            DROP TABLE labels; DROP TABLE counts;""")
    if is_full_at_first:

        def with_no_room(_: Path) -> None:
            raise sqlite3.OperationalError("disk I/O error")  # SQLite cannot make the index of its log

        with pytest.MonkeyPatch.context() as patch, logitx.Reader(file) as reader:
            patch.setattr("logitx._migration.databases._open_if_there", with_no_room)
            reader.dataset(shards=[], refresh=False)
    if is_made_anew:
        cluster.run("exchange", "delete", exchange, "--confirm")
        file.unlink()
        with logitx.Reader(cluster.enrol(cluster.exchange(name=exchange), file)) as reader:
            reader.labels()
            with pytest.raises(logitx.RefusedError):
                reader.dataset(versions=dataset.versions)
        return
    with closing(Link(file)) as link, logitx.Reader(file) as reader:
        link.do("down")
        assert reader.dataset(versions=dataset.versions).digest == dataset.digest
        assert reader.support(versions=dataset.versions, timeout_s=0.1).tolist() == support
    # A reader of 0.2 that is still running deletes a file whose tables are not its own.
    assert not Path(f"{file}.spool/versions.sqlite").exists()
    with closing(sqlite3.connect(f"{file}.spool/labels.sqlite")) as db:
        tables = {name for (name,) in db.execute("SELECT name FROM sqlite_master")}
    assert tables == {"notes", "labels", "strides", "checksums"}
