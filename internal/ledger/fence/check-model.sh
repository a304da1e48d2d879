#!/usr/bin/env bash
# Checks fence.pml with Spin: whole, it must have no error, and without any one part it must have one.
set -euo pipefail
model=$(cd "$(dirname "$0")" && pwd)/fence.pml
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# check ERRORS N TERMS REBOOTS MAY_REBOOT MAY_FORGET MAY_STAND WAYS [PART]
# If WAYS includes deposits, may_deposit and may_hold are the masks of the nodes that take part in them.
may_deposit=0
may_hold=0
# If joint is set, it is the first of the two voters of a zone whose vote is moving.
joint=
check() {
	spin -a -DN="$2" -DTERMS="$3" -DREBOOTS="$4" -DMAY_REBOOT="$5" -DMAY_FORGET="$6" -DMAY_STAND="$7" -DWAYS="$8" \
		-DMAY_DEPOSIT="$may_deposit" -DMAY_HOLD="$may_hold" ${joint:+-DJOINT="$joint"} ${9:+-D"$9"} "$model" >/dev/null
	cc -O2 -w -DSAFETY -DNOREDUCE -DCOLLAPSE -DMEMLIM=6000 -o pan pan.c
	./pan -n -w26 >out || true
	local errors states
	errors=$(grep -o 'errors: [0-9]*' out | cut -d' ' -f2)
	states=$(awk '/states, stored/ { print $1 }' out)
	echo "$2 nodes, $3 terms, $4 reboots of $5, $6 may forget, $7 may stand, ways $8, $may_deposit may deposit, ${joint:+joint at $joint, }${9:-whole}: $errors errors in $states states"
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

# Three zones, of which one has two voters. Any one zone may forget, and that one with both of its disks.
# No ticket is committed meanwhile, so the larger checks leave those out.
joint=2
check 1 4 2 1 0 0 15 3 EITHER_MAJORITY
check 1 4 2 2 0 12 15 3 NO_FENCE
check 0 4 2 2 0 12 15 3 # the zone whose vote moves forgets
check 0 4 2 2 15 1 15 1 # any node reboots, and the first leader forgets
check 0 4 2 2 15 2 15 1 # or the third zone does
joint=0
check 0 4 2 2 0 3 15 3 # the first leader is in the zone whose vote moves, which forgets
check 0 4 2 2 15 4 15 1 # or another zone does
joint=

# Three nodes, of which a follower deposits its marker, and may be put back to the image from its shutdown.
may_deposit=2
may_hold=7
for part in NO_ERASE TWO_HOLDERS RETURN_AGAIN NO_CLAIM NO_MATCH IGNORE_TICKETS; do
	check 1 3 2 2 0 2 7 7 "$part"
done
check 0 3 3 2 0 2 7 7 # three terms
check 0 3 2 3 7 2 7 7 # any node, the holder too, may also lose power
may_deposit=1
check 0 3 2 3 7 1 7 7 # the first leader deposits
may_deposit=7
check 0 3 2 2 0 2 7 7 # any two deposit, with each other too

# Five nodes, where the holder need not know that the node has been back.
may_deposit=2
may_hold=16
check 1 5 2 2 0 2 8 6 HOLDER_ALONE
check 0 5 2 2 0 2 8 6
check 0 5 2 2 0 2 8 5 # with roll calls in place of tickets
check 1 5 2 3 0 10 4 6 DOUBTFUL_CONFIRMS
check 0 5 2 3 0 10 4 6 # a node that is asked to confirm forgets too
may_deposit=6
check 0 5 2 3 0 6 8 4 # two deposit with one holder, and either may be put back

# An operator vouches for the disks that have lost nothing.
may_deposit=0
may_hold=0
check 1 3 2 1 0 2 7 11 FALSE_VOUCH
check 0 3 2 3 7 1 7 11 # any node reboots, and the first leader forgets
check 0 3 2 3 7 2 7 11 # or a follower does
check 0 3 3 2 7 2 7 11 # three terms
check 0 5 2 2 6 3 16 9 # five nodes
may_deposit=2
may_hold=7
check 1 3 2 2 0 2 7 15 EXCUSE_HOLDER
check 0 3 2 2 7 2 7 15 # a follower deposits its marker, is vouched for, and may be put back to the image from its shutdown
check 0 3 2 3 2 2 7 15 # that follower may lose power once more
