#!/bin/bash
# Fills one node with 32,000 sites' tiny uploads, and times its chores, its restart and two expiries.
# Usage: DIR=new-directory CORES="0-6" LOAD_CORES=7 SCALE=program grow.sh SHARDS_A_SITE
source "$(dirname "$0")/cluster.sh"
scale() { taskset -c "$LOAD_CORES" $SCALE -sites 32000 -each "$each" "$@"; }
each=$1
trap remove_cluster EXIT
create_cluster || exit
scale -window 20s fill
memory_of 1
timed status $LOGITX status
timed "status again" $LOGITX status
timed "exchange quality" $LOGITX exchange quality big
for part in coverage sites; do timed "dashboard $part" get exchanges/big/$part; done
timed "dashboard activity" get "activity?exchange=big"
echo -n "as many as it can take: " && scale -rate 400000 -for 10s churn
kill_node 1
du -sm "$DIR"/node1/{ledger,state,payloads} | awk '{ sub(".*/", "", $2); printf "%s %d MiB; ", $2, $1 } END { print "" }'
start_node 1
timed "restart after a kill" await_ready 1
memory_of 1
for share in 6 40; do
	scale -for $((share == 6 ? 8 : 40))s churn | sed "s/^/expiry of $share%: /" &
	sleep 2
	scale tick
	wait
done
memory_of 1
jq -r '"\(.time[11:23]) \(.msg)"' "$DIR/node1.log" | tail -n 20
