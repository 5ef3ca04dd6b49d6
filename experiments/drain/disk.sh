#!/bin/bash
# What the temporary folder's disk gives a drain at best: direct writes, direct reads, and both at once, in MB/s.
set -eu
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT
put() { for n in 1 2 3 4 5 6 7 8; do dd if=/dev/shm/noise.$$ of="$dir/$1$n" bs=1M oflag=direct conv=fsync status=none & done; }
get() { for n in 1 2 3 4 5 6 7 8; do dd if="$dir/$1$n" of=/dev/null bs="$2" iflag=direct status=none & done; }
timed() {
    began=$(date +%s%N)
    eval "$3"
    wait
    echo "$1: $(($2 * 4295 * 1000000000 / ($(date +%s%N) - began)))"
}
head -c 512M /dev/urandom >/dev/shm/noise.$$
for name in a b c; do timed write 1 "put $name"; done
timed "read 256K" 1 "get a 256K"
timed "read 1M" 1 "get b 1M"
timed "one write and two reads" 3 "put d; get a 1M; get c 1M"
rm /dev/shm/noise.$$
