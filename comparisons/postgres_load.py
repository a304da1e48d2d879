"""Closed-loop load for postgres.sh: each commit stores a batch of uploads and a receipt for each."""

import argparse
import multiprocessing
import os
import random
import time

import psycopg

PAYLOAD_BYTES = 7000
SHARDS = 4000

SCHEMA = """
CREATE TABLE uploads (site int, shard int, revision bigint, content bytea, PRIMARY KEY (site, shard));
ALTER TABLE uploads ALTER content SET STORAGE PLAIN;
CREATE TABLE receipts (site int, shard int, revision bigint, PRIMARY KEY (site, shard, revision));
"""


def statement(batch: int) -> bytes:
    """$1 is the site and $2 the revision; a shard and its content follow for each upload."""
    rows = ", ".join(f"($1::int, ${3 + 2 * i}::int, $2::bigint, ${4 + 2 * i}::bytea)" for i in range(batch))
    return f"""
        WITH stored AS (
            INSERT INTO uploads VALUES {rows}
            ON CONFLICT (site, shard) DO UPDATE SET revision = excluded.revision, content = excluded.content
            RETURNING site, shard, revision)
        INSERT INTO receipts SELECT * FROM stored""".encode()


def send(args: argparse.Namespace, number: int, begin: float) -> list[float]:
    """Returns the latency of each commit that ended in the measured time."""
    contents = [os.urandom(PAYLOAD_BYTES) for _ in range(256)]
    shards = range(number, SHARDS, args.connections)  # ours alone, so nobody waits for a lock
    latencies = []
    with psycopg.connect(args.dsn, autocommit=True) as connection:
        libpq = connection.pgconn
        libpq.prepare(b"store", statement(args.batch))
        revision = 0
        while True:
            revision += 1
            values = [random.randrange(args.sites).to_bytes(4, "big"), revision.to_bytes(8, "big")]
            for shard in random.sample(shards, args.batch):
                values += [shard.to_bytes(4, "big"), random.choice(contents)]
            sent = time.monotonic()
            result = libpq.exec_prepared(b"store", values, [1] * len(values))
            now = time.monotonic()
            if result.command_tuples != args.batch:
                raise RuntimeError(result.error_message.decode())
            if now >= begin + args.run_s:
                return latencies
            if now >= begin:
                latencies.append(now - sent)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsn")
    parser.add_argument("--connections", type=int, default=32)
    parser.add_argument("--batch", type=int, default=16)
    parser.add_argument("--sites", type=int, default=32, help="few, so that the table fits in the shared buffers")
    parser.add_argument("--warm-up-s", type=float, default=18)
    parser.add_argument("--run-s", type=float, default=15)
    args = parser.parse_args()

    with psycopg.connect(args.dsn, autocommit=True) as connection:
        connection.execute(SCHEMA)
    begin = time.monotonic() + args.warm_up_s
    with multiprocessing.Pool(args.connections) as pool:
        each = pool.starmap(send, [(args, n, begin) for n in range(args.connections)], chunksize=1)
    with psycopg.connect(args.dsn) as connection:
        standbys = connection.execute(
            "SELECT application_name, pg_size_pretty(pg_current_wal_lsn() - flush_lsn) FROM pg_stat_replication"
        ).fetchall()
    print("standbys, and how far behind:", standbys)
    if len(standbys) != 2:
        raise SystemExit("a standby fell off, so this run did not make three copies")
    latencies = sorted(t for one in each for t in one)
    print(
        f"p50 {latencies[len(latencies) // 2] * 1000:.0f} ms, p99 {latencies[len(latencies) * 99 // 100] * 1000:.0f} ms"
    )
    print(f"postgres: {len(latencies) * args.batch / args.run_s:.0f} uploads/s")


if __name__ == "__main__":
    main()
