#!/bin/bash
# PostgreSQL doing the storing half of the job: a primary and two streaming standbys, one of which has synced each commit.
# There is no TLS, no check of an upload, no blend and no reader. Run it as root on Debian; arguments go to postgres_load.py.
source "$(dirname "$0")/common.sh"
need postgresql python3-psycopg
bin=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1)
port=${PORT:-6543}

pg() { runuser -u postgres -- "$bin/$1" "${@:2}"; }
before_exit() { for name in primary standby1 standby2; do pg pg_ctl -D $name -m immediate stop &>/dev/null || true; done; }
start() { pg pg_ctl -D "$1" -l "$1.log" -o "-p $2 -c cluster_name=$1" -w start >/dev/null || { cat "$1.log" >&2; exit 1; }; }

chown postgres "$work"
pg initdb -D primary --wal-segsize=64 --locale=C --auth=trust --no-sync >/dev/null
cat >>primary/postgresql.conf <<EOF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 200
shared_buffers = ${SHARED_BUFFERS:-4GB}
wal_buffers = 256MB
# A small log is soon recycled, and overwriting syncs faster than growing.
max_wal_size = ${MAX_WAL_SIZE:-1GB}
min_wal_size = ${MAX_WAL_SIZE:-1GB}
wal_init_zero = off
hot_standby = off
autovacuum_naptime = 1s
autovacuum_vacuum_cost_delay = 0
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (standby1, standby2)'
${SETTINGS:-}
EOF
start primary "$port"
for n in 1 2; do
	pg pg_basebackup -h 127.0.0.1 -p "$port" -D standby$n --create-slot --slot=standby$n --checkpoint=fast --write-recovery-conf --no-sync
	start standby$n $((port + n))
done
/usr/bin/python3 "$here/postgres_load.py" "host=127.0.0.1 port=$port user=postgres" "$@"
