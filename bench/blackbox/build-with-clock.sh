#!/bin/bash
# build-with-clock.sh OUT builds lanternpost with a wall clock that the black-box check can step. Its time.Now adds the
# seconds in the file that BLACKBOX_CLOCK names. So do its packets' arrival stamps, as a kernel's would.
set -euo pipefail
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
clock=$(go env GOROOT)/src/time/time.go
stamps=$(go list -f '{{.Dir}}' lanternpost/internal/transport/udp)/control_linux.go

sed 's/^\tsec, nsec, mono := runtimeNow()$/&\n\tsec += *ClockError/' "$clock" >"$work/time.go"
sed 's/now.UnixNano() -/& *time.ClockError*1e9 -/' "$stamps" >"$work/control.go"
grep -q ClockError "$work/time.go"
grep -q ClockError "$work/control.go"
cat >"$work/error.go" <<'GO'
package time

import (
	"syscall"
	"unsafe"
)

var ClockError = func() *int64 {
	path, _ := syscall.Getenv("BLACKBOX_CLOCK")
	file, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	seconds, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return new(int64)
	}
	return (*int64)(unsafe.Pointer(&seconds[0]))
}()
GO
printf '{"Replace": {"%s": "%s", "%s": "%s", "%s": "%s"}}' "$clock" "$work/time.go" "${clock%/*}/error.go" "$work/error.go" \
	"$stamps" "$work/control.go" >"$work/overlay.json"
go build -overlay "$work/overlay.json" -o "$1" lanternpost/cmd/lanternpost
