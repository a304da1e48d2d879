#!/bin/sh
# download.sh ARCHITECTURE PYTHON_VERSION FOLDER LIST: fetches the wheels that LIST names, for any Linux with glibc 2.28.
set -eu
case $1 in
amd64) machine=x86_64 ;;
arm64) machine=aarch64 ;;
*) echo "There is no bundle for $1. Choose amd64 or arm64." >&2; exit 1 ;;
esac
platforms="--platform manylinux2014_$machine"
for minor in $(seq 17 28); do
    platforms="--platform manylinux_2_${minor}_$machine $platforms"
done
# shellcheck disable=SC2086
"${PIP:-pip}" download --quiet --disable-pip-version-check --no-deps --only-binary :all: $platforms \
    --implementation cp --python-version "$2" --dest "$3" --requirement "$4"
