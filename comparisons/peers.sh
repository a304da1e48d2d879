#!/bin/bash
# usage: peers.sh flower|flare VARIANT [OPTIONS], as for peers/run.py --help
# Installs the released peer from PyPI, into a virtual environment outside the repository, and runs the job on it.
set -euo pipefail
case ${1:-} in
flower) package=flwr==1.42.0 ;;
flare) package=nvflare==2.9.0 ;;
*) sed -n 2p "$0" >&2 && exit 2 ;;
esac
venv=${XDG_CACHE_HOME:-$HOME/.cache}/logitx/${package/==/-}
if [ ! -f "$venv/installed" ]; then
	python3 -m venv "$venv"
	"$venv/bin/pip" install --quiet --disable-pip-version-check "$package" numpy psutil
	touch "$venv/installed"
fi
exec "$venv/bin/python" "$(dirname "$0")/peers/run.py" "$@"
