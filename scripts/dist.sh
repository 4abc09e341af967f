#!/usr/bin/env bash
# Usage: dist.sh [NFPM]
#
# Writes the release archive to dist/. Given the path of nfpm, it also writes the
# Debian package, from the same files. The version is the one that Go records: the
# commit's tag, or a pseudo-version.
set -euo pipefail
nfpm=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
umask 022

repository=$PWD
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
tree=$work_directory/tree
pgland=$tree/bin/pgland

write_file() { install -D -m 644 /dev/stdin "$tree/$1"; }

# Prints the licence files of every module that is linked into pgland.
print_third_party_notices() {
	{
		echo "Go $(go env GOROOT)"
		go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/pgland | sort -u
	} | while read -r module directory; do
		printf '\n==== %s ====\n\n' "$module"
		find "$directory/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -print0 |
			sort -z | xargs -0 -r cat
	done
}

go build -trimpath -buildvcs=auto -o "$pgland" ./cmd/pgland
install -D -m 644 -t "$tree/lib/systemd/system" packaging/systemd/*.service
install -D -m 644 -t "$tree/share/pgland" packaging/prometheus/alerts.yml
install -D -m 644 -t "$tree/share/pgland/config" packaging/config/*.toml
install -D -m 600 -t "$tree/share/pgland/config" packaging/config/*.env
write_file lib/sysusers.d/pgland.conf <packaging/systemd/sysusers.conf
"$pgland" completion bash | write_file share/bash-completion/completions/pgland
"$pgland" completion zsh | write_file share/zsh/site-functions/_pgland
"$pgland" completion fish | write_file share/fish/vendor_completions.d/pgland.fish
print_third_party_notices | write_file share/doc/pgland/THIRD_PARTY_NOTICES
cp -r --no-preserve=mode docs/. examples "$tree/share/doc/pgland"
rm "$tree/share/doc/pgland/embed.go"
# The archive has the examples inside the manual, and neither the journal nor the tests.
find "$tree/share/doc/pgland" -name '*.md' -exec sed -E -i -e 's,\]\(\.\./((\.\./)*examples/),](\1,g' \
	-e 's,\[([^]]*)\]\((\.\./)+((journal|test)/[^)#]*)[^)]*\),\1 (`\3` in the source),g' {} +

# A source tree without Git metadata has the version "(devel)".
version=$(go version -m "$pgland" | awk '$1 == "mod" { print $3 }')
[[ $version == v* ]] || version=v0.0.0-devel
version=${version#v}
architecture=$(go env GOARCH)
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}

rm -rf dist
mkdir dist
# The archive lists no directory, so extracting it keeps the modes of those in /usr/local.
name=pgland_${version}_linux_$architecture
(cd "$tree" && find . -type f -printf '%P\0' | sort -z |
	tar --create --null --files-from=- --transform="s,^,$name/," --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH") |
	gzip --no-name >"dist/$name.tar.gz"

if [[ -n $nfpm ]]; then
	# In a Debian version, "~" sorts before the release and "-" starts the revision.
	package_version=${version/-/\~}
	export PACKAGE_VERSION=${package_version//-/.} PACKAGE_ARCHITECTURE=$architecture
	PACKAGE_LIBC_VERSION=$(objdump -T "$pgland" | grep -o 'GLIBC_[0-9.]*' | cut -d_ -f2 | sort -V | tail -1)
	: "${PACKAGE_MAINTAINER:=$(git log -1 --format='%cn <%ce>')}"
	export PACKAGE_LIBC_VERSION PACKAGE_MAINTAINER
	cp -r packaging/debian "$work_directory"
	(cd "$tree" && "$nfpm" package --config "$repository/packaging/nfpm.yaml" --packager deb --target "$repository/dist" >/dev/null)
fi

(cd dist && sha256sum pgland_* >SHA256SUMS)
printf '%s\n' dist/*
