# A relay without the new consensus accepts the old epoch

Status: no promise is broken

**Found by** the review of what the project's own journal admits (K47).

A relay that has not yet received a consensus cannot tell that from a lost quorum, in which it must go on serving the last one. Its leniency changes no client's draw:
a client draws by the newest document that it has, and one that lags would draw by the old weights whatever the relay said. The 30 s of grace count from when the relay has the new document.

Nothing was changed, and there is no test.
