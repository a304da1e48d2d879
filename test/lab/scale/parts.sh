#!/bin/bash
# Plays a workload from several generators, for when one would run out of file descriptors, and checks their joined records.
# Usage: DIR=new-directory CORES="0-5 6-11 12-17" LOAD_CORES=18-31 [PARTS=5] parts.sh WORKLOAD [options of logitx bench]
#
# Such generators play no node events. FAULT="pause 30 10" pauses the leader 30 s into the run for 10 s, and "kill" kills it.
# PROFILES names a directory for 8 s of each node's processor time, and for all of the first generator's.
source "$(dirname "$0")/cluster.sh"
: "${LOAD_CORES:?}" "${PARTS:=5}"
trap remove_cluster EXIT
create_cluster || exit

generators=()
for part in $(seq "$PARTS"); do
	profile=()
	[ -n "$PROFILES" ] && [ "$part" = 1 ] && profile=(--profile "$PROFILES")
	taskset -c "$LOAD_CORES" "$LOGITX" bench "$@" "${profile[@]}" --cluster "$DIR/admin.json" --json --exchange parts \
		--part "$part/$PARTS" --clock-error 1ms --history "$DIR/part$part.zst" >"$DIR/part$part.json" 2>"$DIR/part$part.log" &
	generators+=($!)
done
while ! grep -qs 'INFO running' "$DIR/part1.log" && kill -0 "${generators[0]}"; do sleep 0.1; done

if [ -n "$PROFILES" ]; then
	for n in $(nodes); do (sleep 3 && curl -s -o "$PROFILES/node$n.pprof" "$(monitor "$n")/debug/pprof/profile?seconds=8") & done
fi
if [ -n "$FAULT" ]; then
	read -r fault at length <<<"$FAULT"
	target=$(leader)
	sleep "$at"
	case $fault in
	pause) kill -STOP "$(pid_of "$target")" && sleep "$length" && kill -CONT "$(pid_of "$target")" ;;
	kill) kill_node "$target" && sleep "$length" && start_node "$target" ;;
	esac
fi
wait

grep -hv -e INFO -e 'unchecked: give every' "$DIR"/part*.log
jq -c '{sustained, counted_per_s, missed, p50_ms, p99_ms, reads_per_s, read_p99_ms, longest_gap_s, groups: (.groups | map_values(.p99_ms)),
	generator_cpu_s, generator_rss_mb, generator_lag_p99_ms, violations: (.violations | length)}' "$DIR"/part*.json
for n in $(nodes); do
	echo "node$n: $(ps -o times= -p "$(pid_of "$n")" | xargs) s of CPU in all, $(memory_of "$n")"
	kill_node "$n"
done
[ "$PARTS" = 1 ] || "$LOGITX" check "$DIR"/part*.zst # a single generator has checked its own
