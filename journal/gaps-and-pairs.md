# Gaps and pairs

A machine can go back with its memory. `core/lease.go`, `pair.go` and `forks.go` have the rules against that.
