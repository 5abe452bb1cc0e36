# Tips that the operator cannot read

## The problem

Whoever ran an inbox could read every tip. One token read and deleted everything, over an API with no TLS. A source needed a network file and an address of 64 digits.
A trial app that added sealing took 230 lines of its own.

## Sending the same bytes twice

An inbox knows a repeat, and resumes a file, by hashes of the bytes. age draws a new key each time. Only the chosen option was built, here and below.

| Option | Against |
| --- | --- |
| Derive age's randomness from the secret and the content | It needs no disk. But the library has no way in for that, so we would write its format ourselves, and a file that changed would reuse a key and nonce. |
| Have a sealed `send` use the outbox | A failed tip would leave with some later command, and the rules for repeated commands would differ from the unsealed ones. |
| **Keep each envelope beside the conversation while its send can be repeated** | It takes the files' size on the disk, and nothing leaves until all is sealed. |

A kept envelope is encrypted once more, under the conversation's reply key. Otherwise its freed blocks would match the inbox's bytes, and name the source.
An envelope that is made again has another `id` at the inbox, so it carries a tag by which the reporter shows it once. That also lets `send` remove gigabytes before its last instant, and not within it.

The first version swept envelopes before a reply had closed their send's record, so they stayed until the next send. It now sweeps after each such change.

## Who wrote it

age authenticates no sender, so an operator could add a tip with its own reply key to a source's stream.
Trusting the first key in a stream fails, since the operator can delete or precede the first tip. But a stream's ID is already the digest of a signing key, so tips are signed with that, and the reporter needs no state.
The cost is that a source's conversation and an opened tip together prove who wrote it.

The head has its own signature, so that a reporter can list a file's name without fetching gigabytes. An age header and a signature do not fit in the 255 bytes of a name at the inbox,
so a source learns a file's name only by saving it. A second reply with the name would need state to pair the two, through withdrawals and restores.

An unsigned reply is withheld, since a warning would not stop everyone from going to the meeting that it proposes. A conversation is therefore sealed from its start or never, so that no honest reply is withheld.

## The invitation

A readable TOML file breaks when mail wraps it or curls its quotes, and a bridge's secret needs its letter case. Base 32 with a checksum outlasts all of that. A testnet's invitation has 1,972 bytes.
A fingerprint of only the keys would last from month to month. But the operator could then give a source its own bridge and learn its address, so the fingerprint covers everything.

## Where tokens live

| Option | Against |
| --- | --- |
| A file in the inbox's folder | A token that is revoked on one machine still works on the others. |
| A row of the store | A restore brings a revoked token back. |
| **A row, and a file of revocations on each machine** | Each call asks the first shard. `inbox restore` has to [leave all tokens out](bugs/revoked-token-returns.md). |

## What fault tests found

Another model tested this on the real programs. Most of its finds had one cause: a sealed repeat has other bytes, so it loses what the inbox does for a repeat.

- A repeated reply gets a conflict, which passed for "Saved" even if the first was damaged or deleted. The reporter now finds the first by its tag. Posting it under a new key would have made the source fetch each file twice.
- A send's identity and a reporter's digest both covered the recipients, so a repeat after a change of reporters was shown twice. Only the kept envelopes now depend on the keys.
- A queued letter still left for a key that its user had given up. Its copy holds only envelopes, and keeping the files too would double its room, so it is now held back with its text.

## What it costs

`go test -run '^$' -bench Sealing .` times `Send` through a test network on loopback. These are three alternating runs, on three cores of a busy machine.

| Letter | Unsealed | Sealed |
| --- | --- | --- |
| A text of 200 bytes | 34.3, 39.2, 42.2 ms | 34.4, 40.0, 42.3 ms |
| With 50 files of 20 kB | 341, 321, 344 ms | 472, 461, 485 ms |
| With a file of 100 MB | 15.0, 15.0, 15.0 s | 15.5, 15.5, 15.4 s |

Each small file costs 2.8 ms, which includes three syncs. Without a network, 2.2 GB took 5.0 s to seal and 5.1 s to open, in 41 MB of memory, and grew by 0.024%.
On loopback, `reporter save` opened 50 MB in 0.23 s, and `reporter reply` posted it in 0.31 s.

On the default testnet, the first two sealed downloads crawled at 250 kB/s, which looked like sealing's fault. It was not: of eight downloads of 1.5 MB in each form,
one of each took 7.1 s and the rest 1.9 to 2.9 s. That network's smallest exit has 2.7 Mbit/s.
