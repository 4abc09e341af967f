#!/usr/bin/env bash
# Unpacks Debian's Exim and Glewlwyd for the tests of email and OIDC, when run as root on a
# system with apt-get. Installing those packages would also enable their services.
set -euo pipefail

# servertest.FindRoot has the same path.
prefix=/var/cache/pgland/test-servers
[[ ! -d $prefix ]] || exit 0
if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
	echo "Run $0 as root on Debian or Ubuntu. Without it, the tests with Exim and Glewlwyd are skipped." >&2
	exit 0
fi

echo "Unpacking Exim and Glewlwyd in $prefix"
umask 022
mkdir -p "$prefix.$$"
trap 'rm -rf "$prefix.$$"' EXIT
cd "$prefix.$$"
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq || true
apt-get download -qq exim4-daemon-light glewlwyd
libraries=$(for archive in *.deb; do dpkg-deb --field "$archive" Depends; done | tr , '\n' | grep '^ *lib' | paste -sd ,)
# exim4-config creates the account without which Exim does not start.
apt-get satisfy -qq --yes --no-remove --no-install-recommends -o DPkg::Lock::Timeout=120 "$libraries, exim4-config" >/dev/null
for archive in *.deb; do
	dpkg-deb --extract "$archive" root
done
chmod u-s root/usr/sbin/exim4
mv --no-target-directory root "$prefix"
