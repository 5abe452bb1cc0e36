# Small programs for sources and volunteers

## The problem

One program held every role. Stripped, it had 50.3 MB, and a source who sent one tip ran the initialisers of a consensus engine, two databases and the lab.
The goal was a program of under 16,000,000 bytes for each of the two roles that many people have, with no command renamed.

## The design

Each role's commands are one package under `internal/cli`, and a program is a list of roles. `lanternpost-relay relay run` repeats a word, but every command
line then works in both programs. An inbox and an authority got no program of their own, since the stores and the engine are much of the weight.

Advice takes the program's name from `internal/base/program`, and a test searches those roles' code for advice with a fixed name.
The tests that run whole programs stayed in `cmd/lanternpost`, whose test binary stands in for the program and so needs no second build.

## What makes the size

The split alone gave the relay 15.5 MB, but the source 17.2 MB, where a trial on an earlier release had promised 12. We guessed that one large dependency
was to blame. None is: apart from the runtime, the largest are `net/http` and uTLS, with 0.5 MB of symbols each.

These are stripped builds of `lanternpost-source` with Go 1.26.8 for windows/amd64, the largest target. Each row above the last two is one change by itself.

| Build | MB | Verdict |
| --- | --- | --- |
| Plain | 17.19 | |
| `-funcalign=16` | 17.03 | It gains too little. |
| No HTTP/2 (`-tags nethttpomithttp2`) | 16.61 | Taken for both programs, since neither speaks it. |
| No inlining in 13 libraries that are seldom busy | 16.59 | It gains too little for such a list. |
| The page's JSON by the standard library | 16.48 | It would lose the strict reading of requests. |
| No inlining at all | 15.48 | It costs CPU, as below. |
| The argument parser patched to look up methods by constant names | 15.04 | It needs a fork or another parser. |
| No HTTP/2, and no inlining | 14.95 | |
| No HTTP/2, and inlining only on the packets' path | 15.27 | Taken, in `packaging/build.sh`. |

The largest single cause is the parser, kong. It finds methods by names that are not constant, so the linker keeps the exported methods that nothing calls.
The patched build was only weighed, and cannot work. A new parser would put the behaviour of every command at risk, but it is the next 2 MB if the program outgrows its limit.

| Released, in MB | linux/amd64 | linux/arm64 | darwin/arm64 | windows/amd64 |
| --- | --- | --- | --- | --- |
| `lanternpost-source` | 14.9 | 13.6 | 13.8 | 15.3 |
| `lanternpost-relay` | 14.7 | 13.6 | 13.7 | 14.9 |

Each download has about 6 MB. `packaging/check.sh` prints the sizes and holds the limit.

## What it gains and costs

The builds ran in turn on four cores of a busy machine, beside six relays of 60 Mbit/s on loopback. Times are medians in ms, with the worst run in brackets.

| | `lanternpost` | Source, plain | Source, as released | Source, no inlining |
| --- | --- | --- | --- | --- |
| `version`, 60 runs | 39 (55) | 12 (20) | 12 (16) | 13 (24) |
| `send` of a text, 31 runs | 115 (155) | 82 (111) | 83 (129) | 88 (118) |
| Its CPU | 93 (120) | 48 (62) | 47 (70) | 55 (76) |
| Its peak memory, in MB | 48 | 19 | 18 | 18 |
| `send` of 8 MB, 11 runs | 1,474 (1,510) | 1,458 (1,472) | 1,458 (4,264) | 1,472 (4,413) |
| Its CPU | 311 (414) | 289 (385) | 284 (396) | 342 (424) |

The slow uploads seemed to come with the flags, but do not. In 45 more runs each, the plain and the released build had one apiece, of 4.8 and 4.4 s, and used
255 and 264 ms of CPU. We did not find their cause. A first try on `testnet up`, whose relays differ widely, could not tell the builds apart: its medians were 2.7 to 4.5 s, and one upload took 42 s.

## Packages

The units of a relay and a bridge run `lanternpost-relay`. The package `lanternpost` could have depended on a package of that name, but there is no repository
to fetch that from, so an upgrade from one file would have failed. It includes the small program instead, for 6 MB more, and the two packages exclude each other.
Unpacked by `dpkg` into a scratch folder, it upgraded the earlier package and replaced the relay's. No package was run under systemd, and the container file was not built.

## The library's tests stay in the root

Moving them to a folder of their own was considered. The examples must stay, and so must three tests that use `export_test.go`. Those share the test network
and the conversation's fixture with the rest, so the move would have written both twice.
