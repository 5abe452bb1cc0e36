#!/bin/sh
# Builds one static, stripped program for $GOOS and $GOARCH into a folder.
# Usage: packaging/build.sh PROGRAM VERSION FOLDER
set -eu
cd "$(dirname "$0")/.."

program=$1
set -- -trimpath -ldflags "-s -w -X lanternpost/internal/cli.release=$2" -o "$3/"
# Nothing that the small programs call or serve speaks HTTP/2.
[ "$program" = lanternpost ] || set -- "$@" -tags nethttpomithttp2
# A source's program inlines calls only in the code that each packet passes through. See journal/small-programs.md.
if [ "$program" = lanternpost-source ]; then
	set -- "$@" -gcflags=all=-l
	for busy in runtime internal/... sync/... time math/bits encoding/binary crypto/internal/... golang.org/x/crypto/... \
		lanternpost/internal/base/... lanternpost/internal/transport/... lanternpost/internal/circuit/...; do
		set -- "$@" "-gcflags=$busy="
	done
fi
# A profile saves a relay about 3% of its CPU. It has every package compiled again, so only this target uses it. See journal/relay-cpu.md.
[ "$program/$(go env GOOS)/$(go env GOARCH)" != lanternpost-relay/linux/amd64 ] || set -- "$@" -pgo packaging/relay.pgo
CGO_ENABLED=0 go build "$@" "./cmd/$program"
