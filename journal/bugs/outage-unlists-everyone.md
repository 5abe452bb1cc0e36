# Authorities that were cut off signed a consensus with no relays

Status: fixed

**Found by** the tester of the directory, with the script directory/08. Three of four authorities were cut off past a vote. On their return they listed 0 of 8 running relays.

**Cause.** Every failed handshake counted against the relay, and the overdue vote was cast from that registry. After two hours the relays were even forgotten.

**Fix.** A relay becomes unreachable only after two handshakes in a row that failed while another relay, and a quorum of the authorities, answered. If no relay has answered meanwhile,
the one that answered last is tried as a control. Two are needed because the first may have begun in the outage. Only an unreachable relay is forgotten. A failing relay is also tried again
just before each vote, and whenever it repeats its descriptor, so the back-off no longer keeps it out after its own outage. That may have been why a relay stayed out in the rehearsal with seed 192 (scale.md), which was not run again.

**Tests.** `TestAnAuthorityBlamesNoRelayForItsOwnOutage`, `TestRelaysThatAreReallyGoneAreUnlistedUntilTheyReturn`, `TestARepeatedDescriptorEndsTheWaitForAHandshake`.

**Cost.** If every relay really dies, all stay listed until one answers. A dead relay can stay listed for a handshake or two longer.

**Rejected.** The control relay alone is not enough, since a relay in the authority's own rack still answers. Refusing empty documents in the ledger would split a network of mixed releases.

**A case that the fix missed.** The tester of these fixes cut off the machine of a network's only authority, which also ran a relay, and 1 of 7 relays stayed listed (the script break-authorities/03).
The control must now be on another machine, if most relays are. `TestTheOnlyAuthorityBlamesNoRelayWhenItsMachineIsCutOff` shows it.
A quorum that is cut off together with relays on other machines [can still unlist the rest](cut-off-quorum-unlists.md).
