# Fewer ways to start a network

## The problem

Seven pieces of code started a network: the replay, the testnet, the simulator, the referee, `lanterntest`, `circuittest` and the black-box check.
The last two repeated the first two. `circuittest` also dialled real TCP inside virtual time and drew unseeded choices, so its failures could not be played again.

The aim was five ways, and 22,500 lines of lab. Lines are those of the Go files that are not tests in `lab`, `bench` and `lanterntest`:
25,998 at `faa8cd6`, and 27,418 at `c765393`.

## What was merged

**`circuittest` runs on a stage of the replay** (`5915e22`). A stage is the replay's world with nothing started: a test writes the consensus, and adds
its own hosts. We expected many of the tests to depend on the old wiring, in which a destination had no buffers and did not use its exit's line. Two did.
One needed more bytes to fill the buffers, and one had cut the exit's line to stop only its datagrams.

A few tests need the kernel or a second process. They use the same stage in real time, on loopback sockets, and the suite starts them in the ordinary build.

**The black-box check uses the testnet's launcher** (`c8f576a`). The launcher founds the network, derives the keys, writes the settings and starts the hosts.
The check gives it a rig, which runs the released commands in their namespaces. Running the checker on the testnet's own nodes would have saved more,
and would have given up the real commands, the HTTP API and SOCKS5. The price of the rig is that `authority init`, `authority found`, `relay init` and
`inbox init` are no longer part of this check. `commands.sh` and `bench/additions/run.sh` still found their networks with them.

## The lines: missed

| Approach | Lines | Outcome |
| --- | --- | --- |
| Merge what is repeated (`5915e22`, `c8f576a`) | 27,532 | Kept. It added about 110 lines. |
| Also retire `bench/bare`, `bench/herding`, `bench/forward` and `bench/return` (`2cc2176`) | 26,205, from 27,618 | Undone. Four documented commands stopped working, and the aim was still 3,700 lines away. |

Merging saves nothing here, as it did not [the last time](testnet.md#one-of-each). The copies were small, and each shared part needs the hooks that its users differ by.
`deadcode` finds nothing in the lab that no test or program reaches, and a search for repeated runs of six lines finds only imports, tables and fields of like shape.

The rest is separate function: about 5,500 lines for the testnet, 3,100 for the replay, 3,000 for the black-box check, 2,600 for the simulator,
2,400 for the emulated lines and TCP, and 1,900 for the referee. To lose 5,000 lines, two of those tools would have to go.

## Four benchmarks went after all

`bench/carry` now measures all that `bench/forward` did, and an entry too. `bench/bare`, `bench/herding` and `bench/return` had each answered one question,
and nothing ran them. The commit "Retire four benchmarks that nothing uses" removed their 1,400 lines. Entries that name them need a checkout from before it.

## Three functions stay in product packages

No command calls them, and `go tool nm` finds none of them in the three programs.

| Function | Why it stays |
| --- | --- |
| `authority.Found` | `lanterntest`, which users import, founds its network with it. The tests of `authority` and `relayd` call it too, and `authority`'s own cannot import a package that imports `authority`. |
| `directory.Fixed` | It sets a tracker's private fields, for the tests of four other packages and a benchmark. Go shows a test file to no other package, so a move would need those fields exported. |
| `udp.ListenForTrains` | It sets a socket's private reader of trains, for the load of `bench/carry`. `ListenDedicated` takes trains too, but it naps, which would change the load that is measured. |
