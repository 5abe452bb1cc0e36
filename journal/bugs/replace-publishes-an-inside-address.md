# `authority replace` put an inside address into the network file

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** One operator's charter reached another authority by a private address. After `replace`, the file for sources named that address.

**Cause.** The command copied the charter's addresses into the file, since the charter knows of moves.

**Fix.** It uses them only to ask. The file gets the signed address, or keeps its own if only that is public.

**Test.** `TestAnOperatorsOwnWayToAnAuthorityStaysOutOfTheNetworkFile`.

**Cost.** A move that is not yet agreed reaches the file only with the next `network-file`.
