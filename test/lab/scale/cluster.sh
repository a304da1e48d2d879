# Functions that run a local cluster whose nodes have processors of their own. Source this file from bash.
#
# LOGITX is the program, DIR is a new directory for the cluster, and CORES has a list of processors for each node,
# such as "0-1 2-3 4-5". ZONES, if it is set, deals the nodes into that many zones.
: "${LOGITX:=logitx}" "${DIR:?}" "${CORES:?}" "${PORT:=24100}" "${MARKERS:=/dev/shm/logitx-scale-markers-$PORT}"
read -ra cores <<<"$CORES"
export LOGITX_CREDENTIALS=$DIR/admin.json

nodes() { seq ${#cores[@]}; }
monitor() { echo "http://127.0.0.1:$((PORT + 200 + $1))"; }
pid_of() { cat "$DIR/node$1.pid"; }
seconds_since() { awk "BEGIN { printf \"%.2f\", $EPOCHREALTIME - $1 }"; }

create_cluster() {
	local hosts=()
	for n in $(nodes); do hosts+=("127.0.0.1:$((PORT + n)),127.0.0.1:$((PORT + 100 + n))"); done
	$LOGITX init --dir "$DIR" --data-dir "$DIR/{name}" ${ZONES:+--zones $ZONES} "${hosts[@]}" >/dev/null 2>&1 || return
	for n in $(nodes); do
		jq ".monitor_listen = \"127.0.0.1:$((PORT + 200 + n))\" | .witness_dir = \"$MARKERS/node$n\"" "$DIR/node$n.json" >"$DIR/next"
		cat "$DIR/next" >"$DIR/node$n.json"
		$LOGITX create --config "$DIR/node$n.json" >/dev/null 2>&1 || return
	done
	for n in $(nodes); do start_node "$n"; done
	$LOGITX status --wait >/dev/null
}

start_node() {
	taskset -c "${cores[$1 - 1]}" nohup "$LOGITX" serve --pprof --config "$DIR/node$1.json" >>"$DIR/node$1.log" 2>&1 &
	echo $! >"$DIR/node$1.pid"
	disown
}

kill_node() {
	[ -e "$DIR/node$1.pid" ] || return 0
	local pid
	pid=$(pid_of "$1")
	kill -"${2:-KILL}" "$pid" 2>/dev/null
	while [ -e "/proc/$pid/fd/1" ] || [ "$(ls "/proc/$pid/task" 2>/dev/null | wc -l)" -gt 1 ]; do sleep 0.05; done
	rm "$DIR/node$1.pid"
}

await_ready() { until curl -sf -m 2 -o /dev/null "$(monitor "$1")/readyz"; do sleep 0.1; done; }
leader() { $LOGITX status --json | jq -r '.nodes[] | select(.leads) | .name | ltrimstr("node")'; }
memory_of() { awk '/VmRSS/ { now = $2 } /VmHWM/ { peak = $2 } END { printf "%d MiB now, %d MiB at its peak\n", now / 1024, peak / 1024 }' "/proc/$(pid_of "$1")/status"; }

remove_cluster() {
	for n in $(nodes); do kill_node "$n"; done
	rm -rf "$DIR" "$MARKERS"
}

# timed LABEL COMMAND... shows a command's output only if it fails.
timed() {
	local began=$EPOCHREALTIME
	"${@:2}" >"$DIR/output" 2>&1 || tail -n 3 "$DIR/output"
	echo "$1: $(seconds_since "$began") s, $(wc -c <"$DIR/output") bytes of output"
}

# get asks the first node's API, as the administrator.
get() { curl -sf --cacert <(jq -r .ca "$DIR/admin.json") -H "Authorization: Bearer $(jq -r .token "$DIR/admin.json")" "https://127.0.0.1:$((PORT + 1))/v1/$1"; }
