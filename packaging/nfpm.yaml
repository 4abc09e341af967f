# scripts/dist.sh sets the variables, and runs nfpm in the archive's directory tree.
name: pgland
version: ${PACKAGE_VERSION}
version_schema: none
arch: ${PACKAGE_ARCHITECTURE}
maintainer: ${PACKAGE_MAINTAINER}
section: database
description: |-
  Rehearse PostgreSQL data changes on a branch, then land them
  Contains the command line client, the server, the branch host and the node agent.
depends:
  - libc6 (>= ${PACKAGE_LIBC_VERSION})
  - systemd | systemd-standalone-sysusers | systemd-sysusers
# Only a branch host needs PostgreSQL.
suggests:
  - postgresql-18 | postgresql-17
contents:
  - {src: bin/pgland, dst: /usr/bin/pgland}
  - {src: lib/systemd/system/*, dst: /usr/lib/systemd/system/}
  - {src: lib/sysusers.d/*, dst: /usr/lib/sysusers.d/}
  - {src: share/bash-completion/completions/*, dst: /usr/share/bash-completion/completions/}
  - {src: share/zsh/site-functions/*, dst: /usr/share/zsh/vendor-completions/}
  - {src: share/fish/vendor_completions.d/*, dst: /usr/share/fish/vendor_completions.d/}
  - {src: share/doc/pgland, dst: /usr/share/doc/pgland, type: tree}
  - {src: share/pgland/alerts.yml, dst: /usr/share/pgland/alerts.yml}
  - {src: share/pgland/config/*.toml, dst: /etc/pgland/, type: config|noreplace}
  - {src: share/pgland/config/*.env, dst: /etc/pgland/, type: config|noreplace, file_info: {mode: 0600}}
scripts:
  postinstall: ../debian/postinst
  preremove: ../debian/prerm
  postremove: ../debian/postrm
