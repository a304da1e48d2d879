#!/bin/sh
# sh install.sh [FOLDER]: installs or updates the logitx site agent in FOLDER, by default "program". It needs no network.
# PYTHON names the Python to use, if that is not python3.
set -eu
bundle=$(cd -- "$(dirname -- "$0")" && pwd)
program=${1:-program}
fail() { echo "$*" >&2; exit 1; }
case $program in -*) fail "Usage: sh $0 [FOLDER]" ;; esac

python=${PYTHON:-python3}
if [ -e "$program/pyvenv.cfg" ]; then
    if [ -z "${PYTHON:-}" ] && [ -x "$program/bin/python" ]; then python=$program/bin/python; fi
elif [ -n "$(ls -A "$program" 2>/dev/null | grep -vx .numpy-trial)" ]; then
    fail "$program has other files in it. Name a new folder, as in: sh $0 program"
fi
offered=$(cd "$bundle" && echo python3.*.txt | sed 's/python//g; s/\.txt//g; s/ /, /g')
command -v "$python" >/dev/null || fail "There is no $python here. Install one of these versions of Python: $offered."
version=$("$python" -I -c 'import sys; print("%d.%d" % sys.version_info[:2])')
[ -e "$bundle/python$version.txt" ] ||
    fail "$python is Python $version, and this bundle is for $offered. Name another, as in: PYTHON=python3.12 sh $0"
machine=$("$python" -I -c 'import platform, sys; print(platform.machine() if sys.maxsize > 2**32 else "32 bits")' |
    sed 's/x86_64/amd64/; s/aarch64/arm64/')
[ "$machine" = "$(cat "$bundle/architecture")" ] ||
    fail "This bundle is for $(cat "$bundle/architecture"), and this computer has $machine. Ask the operator for that bundle."
"$python" -I -c 'import os; assert int(os.confstr("CS_GNU_LIBC_VERSION").split(".")[1]) >= 28' 2>/dev/null ||
    fail "This bundle needs a Linux with glibc 2.28 or later, such as Debian 10, Ubuntu 20.04 or Red Hat 8."

# Debian and Ubuntu have no pip until it is fetched, so the bundle's own is run from its wheel.
pip=$bundle/wheels/pip-$(sed -n 's/^pip==\([^ ]*\).*/\1/p' "$bundle/python$version.txt")-py3-none-any.whl
# pip tests every wheel's hash before it changes anything.
install_with() {
    interpreter=$1
    shift
    PIP_CONFIG_FILE=/dev/null "$interpreter" -I "$pip/pip" --isolated install --quiet --disable-pip-version-check \
        --root-user-action ignore --no-index --find-links "$bundle/wheels" --require-hashes --no-deps "$@" ||
        fail "The agent is not installed. Free some space, or copy the bundle again if it is damaged. Then repeat this."
}

# numpy is tried apart, so that an agent that works is not replaced by one that this processor cannot run.
mkdir -p "$program"
trial=$program/.numpy-trial
trap 'rm -rf "$trial"; rmdir "$program" 2>/dev/null || :' EXIT
rm -rf "$trial" && mkdir "$trial"
grep '^numpy==' "$bundle/python$version.txt" > "$trial/list.txt"
install_with "$python" --no-compile --target "$trial" --requirement "$trial/list.txt"
"$python" -I -S -c 'import sys; sys.path.insert(0, sys.argv[1]); import numpy' "$trial" ||
    fail "Nothing is installed, since numpy does not start here. With Python 3.11 or later it needs a processor of" \
        "x86-64-v2, which has SSE4.2. Give a virtual machine its host's type of processor, or use Python 3.10."
rm -rf "$trial"

if [ "$python" != "$program/bin/python" ]; then
    rm -f "$program"/bin/python "$program"/bin/python3 # venv would keep the links to another Python
    "$python" -I -m venv --without-pip "$program"
fi
install_with "$program/bin/python" --force-reinstall --requirement "$bundle/python$version.txt"
sync
release=$("$program/bin/logitx-site" --version) ||
    fail "The agent is in $program, but does not start. Send the message above to the operator."
echo "$release is installed in $program. If an agent runs from there, restart it."
