# Shared by the scripts here. Each works in $work, which is under $TMPDIR (default /var/tmp): put that on the disk to measure.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
work=$(mktemp -d -p "${TMPDIR:-/var/tmp}" logitx-comparison-XXXXXX)
before_exit() { :; }
trap 'before_exit; rm -rf "$work"' EXIT
cd "$work"

# need installs those of the named Debian packages that are missing.
need() {
	local package missing=()
	for package; do
		[[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) = installed ]] || missing+=("$package")
	done
	((${#missing[@]})) || return 0
	apt-get update -qq >&2
	DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}" >/dev/null
}
