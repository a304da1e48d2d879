#!/bin/bash
# usage: measure.sh LOGITX DESIGN SCALE SECONDS [kill]
# One line of figures for one run of the headline workload. DESIGN is beside, once or twice. With "kill", the leader dies halfway.
workload=$(mktemp --suffix .toml)
trap 'rm -f "$workload"' EXIT
sed 's/^drain.*/drain = "5s"/' "$(dirname "$0")/../../workloads/headline.toml" >"$workload"
[ "$5" = kill ] && printf '[[events]]\nat = "%ds"\ndo = "kill"\ntarget = "leader"\nfor = "4s"\n' $(($4 / 2)) >>"$workload"
LOGITX_IN_LOG=$2 "$1" bench "$workload" --scale "$3" --duration "$4s" --json 2>/dev/null | python3 -c '
import json, sys
r = json.load(sys.stdin)
print(*sys.argv[1:], "%d/s p50=%d p99=%d gap=%.2f written=%.2f cpu=%.1f rss=%d lag=%.1f missed=%d violations=%d" % (
    r["counted_per_s"], r["p50_ms"], r["p99_ms"], r["longest_gap_s"], r["disk_written_bytes"] / r["counted"] / 21000,
    r["server_cpu_s"] / r["counted"] * 1e5, r["peak_rss_mb"], r["repair_lag_s"], r["missed"], len(r["violations"])))' "$2" "$3" "$5"
