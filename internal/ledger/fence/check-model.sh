#!/usr/bin/env bash
# Checks fence.pml with Spin: whole, it must have no error, and without any one part it must have one.
set -euo pipefail
model=$(cd "$(dirname "$0")" && pwd)/fence.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# check ERRORS N TERMS REBOOTS MAY_REBOOT MAY_FORGET MAY_STAND WAYS [PART]
check() {
	spin -a -DN="$2" -DTERMS="$3" -DREBOOTS="$4" -DMAY_REBOOT="$5" -DMAY_FORGET="$6" -DMAY_STAND="$7" -DWAYS="$8" ${9:+-D"$9"} "$model" >/dev/null
	cc -O2 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=6000 -o pan pan.c
	./pan -n -w26 >out || true
	local errors states
	errors=$(grep -o 'errors: [0-9]*' out | cut -d' ' -f2)
	states=$(awk '/states, stored/ { print $1 }' out)
	echo "$2 nodes, $3 terms, $4 reboots of $5, $6 may forget, $7 may stand, ways $8, ${9:-whole}: $errors errors in $states states"
	if [[ $errors != "$1" ]] || grep -q 'too small\|MEMLIM bound\|out of memory' out || { [[ $1 = 1 ]] && ! grep -q 'assertion violated' out; }; then
		cat out
		exit 1
	fi
}

check 1 3 2 1 0 2 7 3 NO_FENCE
check 1 3 2 1 0 2 7 3 NO_BEST
check 1 3 2 1 0 2 7 3 NO_FLOOR
check 1 3 2 1 0 2 7 3 EARLY_TICKET
check 1 5 2 2 0 3 16 1 ONE_ROUND
check 0 5 2 2 0 3 16 1 # the leader and a follower forget
check 0 5 2 2 0 6 16 1 # two followers do
check 0 5 2 2 0 3 31 2
check 0 5 2 2 0 6 31 2
check 0 3 3 3 7 1 7 3 # any node reboots, and the first leader forgets
check 0 3 3 3 7 2 7 3 # or a follower does
