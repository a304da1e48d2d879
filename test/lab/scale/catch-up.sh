#!/bin/bash
# Fills one node with 32,000 sites' tiny uploads, and adds an empty one under load. That catches up as a wiped node does.
# Usage: DIR=new-directory CORES="0-3 4-7" LOAD_CORES=0-7 SCALE=program catch-up.sh UPLOADS_A_SECOND SECONDS SHARDS_A_SITE
source "$(dirname "$0")/cluster.sh"
trap remove_cluster EXIT
both=("${cores[@]}") && cores=("${both[0]}") && create_cluster || exit
cores=("${both[@]}")
taskset -c "$LOAD_CORES" $SCALE -sites 32000 -each "$3" -window 20s fill
taskset -c "$LOAD_CORES" $SCALE -sites 32000 -each "$3" -rate 400000 -for 20s churn # so that there is an archive
$LOGITX node add node2 "127.0.0.1:$((PORT + 2)),127.0.0.1:$((PORT + 102))" --dir "$DIR" || exit
jq ".data_dir = \"$DIR/node2\" | .monitor_listen = \"127.0.0.1:$((PORT + 202))\" | .witness_dir = \"$MARKERS/node2\"" "$DIR/node2.json" >"$DIR/next"
cat "$DIR/next" >"$DIR/node2.json"
taskset -c "$LOAD_CORES" $SCALE -sites 32000 -each "$3" -rate "$1" -for "$2"s -nodes 1 churn &
load=$! began=$EPOCHREALTIME
start_node 2
while kill -0 $load 2>/dev/null && ! curl -sf -m 2 -o /dev/null "$(monitor 2)/readyz"; do sleep 0.5; done
echo "after $(seconds_since "$began") s the new node says: $(curl -s "$(monitor 2)/readyz")"
timed "healthy after a further" $LOGITX status --wait --timeout "$2"s
memory_of 2
wait $load
jq -r '"\(.time[11:23]) \(.node) \(.msg) \(.took // .error // .why // "")"' "$DIR"/node*.log | sort | tail -n 40
