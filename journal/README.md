# Design decisions

Each entry gives a problem, the options that were tried, and why one was chosen. It tells of its own time, and [the manual](../docs) of the present.
The folder [bugs](bugs) gives the causes of bugs, which are not listed here.

## Links and cells

- [Three cell sizes instead of one](cell-sizes.md)
- [Packets that fill the path, and trains](packet-sizes.md)
- [Fewer packets in a circuit](gathering.md)
- [Cells that reach a client before their leg's key](cells-before-their-key.md)
- [Can links do with fewer rules?](link-rules.md)
- [Repairing a lost tail](lost-tails.md)
- [A second port for relays](second-ports.md)
- [Reaching the entry where UDP is blocked](tunnel.md)
- [Bridges: reaching the entries from a watched network](bridges.md)
- [Sealing a cell's precedence](sealed-precedence.md)
- [An idle phone's radio](idle-phones.md)

## Circuits and failover

- [Whether the first data rides with the build](early-data.md)
- [What a dial does once its early data has left](early-dials.md)
- [Which legs a small message takes, and how many middles](chat-legs.md)
- [Failing over without being steered](failover.md): the second release's rules, since replaced
- [Silence starts a successor, and no relay can force a draw](successors.md)
- [Leaving a dead exit when the middles are standbys](dead-exits.md)
- [One monitor for a stream's connection](monitor.md)
- [A path that dies between a receipt and its reply](lost-replies.md)
- [A circuit outlives its connection](spares.md)
- [Stand-ins: what a network sees when it fails the first entry](stand-ins.md)
- [Leases, and what a late cell may cause](leases-and-lateness.md)
- [Junk that comes through an honest relay](vouching.md)
- [When an exit cannot connect through its own fault](exits-own-faults.md)

## Congestion and overload

- [Congestion control](congestion-control.md): why grants and a window
- [Bottlenecks that nobody announces](bottlenecks.md)
- [Sharing a line with TCP, again](beside-tcp.md)
- [Filling a line with one transfer](long-transfers.md)
- [How long an attachment must wait](short-transfers.md)
- [Attachments at a full exit](precedence.md)
- [Lines that chat nearly fills](full-of-chat.md)
- [Overload of the CPU, and by chat](overload.md)
- [When a node's CPU is short](short-cpu.md)
- [Thrift behind a node that sheds](thrift.md)
- [A full machine](full-machine.md)
- [Turns at a short CPU](turns.md)
- [Overload that fed itself](whole-trains.md)
- [A sudden surge](surge.md): six times the calm load
- [Which mechanisms earn their place](mechanisms.md)
- [Each rule of congestion control, switched off](rules-switched-off.md)

## Relays and their operators

- [A relay's CPU](relay-cpu.md)
- [What the cost run spends](cost-run.md)
- [A relay on several cores](crews.md): a crew, and why not shards
- [Monthly quotas](quota.md)
- [Reloads that can fail, and probes that spare other servers](services.md)

## Authorities and the directory

- [The agreement engine](engine.md): an ordered log that survives liars
- [Following the consensus with a wrong clock and a hostile entry](following.md)
- [Following changes of authorities](changing-authorities.md)
- [Authorities on lost disks](lost-disks.md)
- [Formats that take additions](open-formats.md)

## Measuring and weights

- [Probing on real processes](probing.md): measuring under load without disturbing users
- [Measuring capacity](measurement.md): relays that share one link
- [Named witnesses, and one drill an epoch](witnesses.md)
- [Shared limits, missed calls, and networks without witnesses](weights-on-real-lines.md)
- [A relay that lowers its own claim](true-claims.md)
- [The growth limit](growth-limit.md): limiting a share, and not only a weight
- [Tier shares, and room on slow relays](tier-shares.md)
- [Entries that keep clients they cannot serve](crowded-entries.md)
- [Ends that are full while others idle](balance.md)
- [A ration for the clients that entries shed](shedding.md)
- [An account for each relay, and a ration for cuts](accounts.md)
- [Heirs for the users of entries that leave](heirs.md)
- [Dips in a line](dips.md): floods, evenings and outages
- [Authorities whose clocks were fast](fast-authorities.md)
- [Files that wait at a full exit](second-exit.md)

## Messages and sources

- [Message streams](message-streams.md): the rules that sequences of events settled
- [Many small files](many-files.md)
- [A text waits for no file](texts-beside-files.md)
- [The first message in one round trip](cold-message.md)
- [A waking phone](waking-phone.md): leaps, ready connections and short prekeys
- [A hello without the secret](signed-hello.md)
- [A stream's state is exported only by an explicit call](exporting-a-state.md)
- [The source's commands and the library's defaults](source-commands.md)
- [A conversation that owns its storage](conversation.md)
- [A stream is a conversation in memory](stream-in-memory.md)
- [Tips that the operator cannot read](sealed-tips.md)
- [Hybrid keys, and a lost laptop](newsroom-keys.md)
- [Twelve defaults from which only a note or an option protected](safe-defaults.md)
- [A page in place of the terminal](source-page.md)
- [Returning with seven words](codename.md)
- [A letter's name and outcome depend on nothing that changes](lasting-names.md)
- [The reporters' page, its index, and notes between colleagues](reporters-page.md)

## Restores

- [Marks and consumers outlast a restore](restores.md)
- [A store is held on evidence](holds.md)
- [A store is never taken for another](whose-store.md)
- [Going on after a restore](restores-by-series.md): the rules up to dadca897, since replaced
- [Storing marks, and answering a recent list](storing-marks.md)
- [A copy of a state trusts only its own marks](copies-of-a-state.md)
- [A mark names the last message and file that it covers](last-saves.md)
- [Named consumers in place of cursors](consumers.md)
- [Calls must say what they may touch](required-preconditions.md)
- [Naming replies, and knowing which were taken](naming-replies.md)
- [Replies go by ID, and the app settles a doubt](replies-by-id.md)

## The inbox and its store

- [The inbox's store](inbox-store.md): formats 1 and 2
- [An inbox that works on a beat](inbox-beat.md)
- [What a small message costs an inbox](small-messages.md)
- [A reader that falls behind in a surge](lagging-readers.md)
- [Reading far from the inbox](reading-far-away.md)
- [Leaving room after a stall](stalls.md)
- [One address, many processes](one-address.md)
- [One database for many processes](one-database.md)
- [Several databases](several-databases.md)
- [PostgreSQL goes, and `inbox import` reads what it held](postgres-goes.md)
- [Writing large bodies once, and one sync a commit](bodies.md)
- [A store goes on beside a damaged table](damaged-tables.md)
- [Replicating the store](replication.md)
- [What replicas cost](cheap-replicas.md)
- [Rewriting hashes](rewriting-hashes.md): why a message cost more as the store grew
- [Short records](short-records.md): fewer bytes for each message
- [Where a forwarded message's time goes](time-of-a-message.md)
- [When replicas batch, and whom their news wakes](the-beat.md)
- [Gaps and pairs: replicas that go back with their memory](gaps-and-pairs.md)
- [Moving a seat to another machine](moving-seats.md)
- [A leaver hands its seat over](successions.md)
- [A death beside a slow replica](slow-third.md)
- [Who gives way on a late link](slow-uplinks.md)
- [Replicas remember what was decided](remembering-decisions.md)
- [One value of each limit for the whole inbox](one-value-for-limits.md)
- [Leads about which copy of a store serves](leads-stores.md)
- [Leads about backups, restores and PostgreSQL](leads-recipes.md)
- [A replicated inbox on many machines](replicas-on-machines.md)
- [One service on many machines](one-service.md), while it grows and loses a zone
- [Lines: what an overloaded inbox does with the work that it cannot do yet](lines.md)
- [A replica catches up with only what changed](catching-up.md)
- [Backing up and moving a store](live-backups.md)
- [Routing calls to a shard's leader](routing.md)
- [Machines that come and go](changing-machines.md)
- [Planning moves, and finding the machines](planning-moves.md)
- [Healing by a copy's state and size](healing-by-seat.md)
- [Leaving a silent machine](silent-machines.md)
- [Relays watch for idle streams](watching.md)
- [Telling a silent shard from sources that move](silent-shards.md)
- [One slow machine among many](slow-machines.md)
- [A primary is used only once every standby has been compared with it](standbys-compared.md)
- [Who may seal an earlier release's database](unsealed-stores.md)
- [Stored times, and whose word the retention takes](stored-times.md)
- [What deleting leaves](what-deleting-leaves.md)
- [The inbox saves each name once, and a loss is the difference of two lists](names-and-lists.md)

## Testing

- [How the testnet emulates links and keeps its history](testnet.md)
- [Patching Go's runtime for the exact replay](exact-replay.md)
- [Fewer ways to start a network](fewer-labs.md)
- [Leads about calls and the reporters' commands](leads-calls.md)
- [Leads from reading the code against its libraries](leads-libraries.md)
- [Leads about how a source receives replies](leads-replies.md)
- [Every letter has a key, and a send costs the same in an old conversation](keys-for-letters.md)
- [What an earlier release cannot match is unchecked, and is never sent again unasked](unchecked-after-an-upgrade.md)
- [Upgrades on the real programs](upgrades-on-real-programs.md)
- [Leads about how a source sends and hears of losses](leads-sending.md)
- [Leads about circuits, exits and charters](leads-circuits.md)
- [Tests that failed by chance](chance-failures.md)
- [CI's time](ci-time.md)
- [The race detector's crash in virtual time](race-detector.md)
- [The black-box check under restores](black-box-restores.md)
- [The black box plays apps on conversations](black-box-apps.md)
- [The black box follows a repeat to the number on its receipt](black-box-repeats.md)
- [The tests that went with the old rules for restores](tests-replaced-with-restores.md)
- [The tests that changed with the fixes after cc7f4c5d](tests-replaced-with-fixes.md)
- [The tests that changed with the fixes after 34ab2e24](tests-replaced-with-later-fixes.md)
- [The tests that changed with the fixes after 7e486282](tests-replaced-after-7e486282.md)
- [The tests that changed with the fixes after eb41486d](tests-replaced-with-the-last-fixes.md)
- [The tests that changed after 81d37841](tests-replaced-after-81d37841.md)
- [The tests that changed after 67f89e29](tests-replaced-after-67f89e29.md)
- [The tests that changed after a05b3702](tests-replaced-after-a05b3702.md)
- [The tests that changed after 34008f7b](tests-replaced-after-34008f7b.md)
- [Tests that excused something, and what became of each](loose-tests-settled.md)
- [Promises that contradicted each other or had been weakened](promises-settled.md)
- [The seventh release's promises, settled row by row](promises-restored.md)
- [Every promise under faults](promises-under-faults.md)

## Runs and scale

- [The baseline](baseline.md): the commit that later figures are compared with
- [Past runs](past-runs.md): those that led up to the first release
- [The second release's figures](second-release.md)
- [Running at full size](scale.md)
- [What limits a slice](busy-machines.md): its slowest machines
- [Bundles between a testnet's machines](bundles.md)
- [Does one machine carry its part of the full size?](bundles-on-machines.md)
- [The whole size](full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [The whole size on its worst day](worst-day.md)
- [The whole size, with every record checked](full-size-checked.md)
- [Stuck streams, and the return from an outage](return-from-an-outage.md)
- [What the fixes since cc7f4c5d cost](cost-of-the-fixes.md)
- [Unexplained runs, tried again](unexplained-runs.md)
- [The work that was not released](unreleased-work.md)
