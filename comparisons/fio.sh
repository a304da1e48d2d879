#!/bin/bash
# The disk's limit, in uploads a second: synced bytes a second over 21,000, which is three copies of 7,000.
# The files are written again once they are full, as a node's segments are. Run it as root on Debian.
source "$(dirname "$0")/common.sh"
need fio

fio --name=disk --directory="$work" --numjobs="${JOBS:-24}" --size="${FILE_SIZE:-512m}" --rw=write --bs=1m --fdatasync=1 \
	--ioengine=psync --time_based --ramp_time="${WARM_UP_S:-2}" --runtime="${RUN_S:-10}" --group_reporting --minimal |
	awk -F';' '{ bytes = $48 * 1024; printf "%.0f MB/s synced\nfio: %.0f uploads/s\n", bytes / 1e6, bytes / 21000 }'
