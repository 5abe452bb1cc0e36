# Other resolvers and hosts files stopped replicas and relays

Status: fixed

**Found by** a model that tried the kinds of [three](silent-resolver-delays-every-dial.md) [earlier](hosts-file-hides-a-relay.md) [bugs](every-machine-is-the-first-peer.md). It ran an authority, eight relays, three replicas and a source as processes in namespaces, with a name for every address, once on each kind of host. Each run founded the network, sent four texts and a file, asked for the status, and restarted a replica.

| Every host | Before | Now |
| --- | --- | --- |
| The resolver ignores questions for IPv6. | No replica reached another, and no relay was listed. | It works, and a text takes 0.2 s. |
| The first of two resolvers is down. | It worked, but each look-up took 5 s, and so did a first text. The replicas took 31 s to start. | The same |
| The hosts file gives the machine's name both 127.0.1.1 and its public address. | Relays published the first, and were refused. | It works. |
| The hosts file gives a replica's name its private address, while its peers call the public one. | It listened only at the first, and no shard served. | It works. |
| `/dev/shm` is read-only. | A replica ended with `mkdir`'s error. | It also says to set `RUNTIME_DIRECTORY`. |

These worked unchanged: a resolver that fails questions for IPv6, three search domains with `ndots:5`, IPv6 switched off, an own name at 127.0.1.1 or ::1 on all but the relays, an empty hosts file, a second address as the default source, an MTU of 1,280, a hidden `boot_id`, and 1,024 open files with a umask of 077.
So did one host with `bindv6only`, strict `rp_filter`, `ip_nonlocal_bind`, `tcp_shrink_window`, ECN, few retries, and no timestamps, SACK or window scaling. IPv6 addresses that lead nowhere were tried only after the fix, and cost 0.25 s a dial.

**Causes.** Only the exits' and the directory's dials had learnt not to wait for an ignored question. A replica's two seconds for connecting included the look-up. A relay chose its name's lowest address, and a replica widened its listener only for a name at loopback.

**Fix.** The daemons' other dials and look-ups now go through `tcp.Race` and `tcp.LookUp` too, and a dial's limit begins after the look-up. An authority allows a peer's dial 7 s, where it allowed 5. A relay passes over loopback if its name has another address. A replica whose name leads to one of its own private addresses listens on every interface, if all its peers' names are public.

**Cost.** Such a replica's port for peers is open on its public interface, as its peers need. While no resolver answers, a replica tries again only as each look-up ends. Remembering answers would hide a dead first resolver, but an exit would then keep a list of its destinations, so that was not built.

**Tests.** `TestMachinesLinkBesideAResolverThatIgnoresIPv6`, `TestARelayFindsItsAddressBesideLoopbackAndAResolverThatIgnoresIPv6`, `TestAPeerWhoseOwnNameIsPrivateListensWhereItsPublicPeersCall` and `TestALookUpDoesNotWaitForAFamilyThatIsIgnored`. No test holds the authority's 7 s, and the runs had one authority.
