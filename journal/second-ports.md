# A second port for relays

## The problem

An exit in a container was made anew with another inner address, while its host kept its connection-tracking entries.
Those led each middle's port to the old address, and the middles' Hellos renewed them. No source delivered, and `status` said that all was well.
`bench/networks/stale-nat-entry.sh` shows it.

## Options

Only the last was built.

- **Keep quiet until the entry expires.** Linux keeps one for 120 s, and other routers for longer. Every relay that was only restarted would be shunned for as long.
- **Have the exit call the middles.** It does not know which middles want it, and its NAT would give that flow another port, to which no middle sends.
- **A port for each link.** A relay that is cut off would open thousands.
- **A few shared ports, tried beside the usual one.** The Hello goes from the usual port first, so a peer that was only down still gets its link there, where reading is cheapest.
  A new port can get a wrong entry too, if it is first used while the host has no forwarding rule. So each is tried for only 10 s.

Without it, the script's source had not delivered after 45 s. With it, it took 2.3 s.
