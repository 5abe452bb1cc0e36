# The inbox never showed PostgreSQL its certificate

Status: fixed

The tester of the libraries' contracts, a model, found it. A server that demands a client certificate refused `inbox init`, although the URL named a valid one.

**Cause.** pgx finds a certificate by the pointer of each `TLSConfig`. Three places put another pointer into a configuration: the choice of the primary, the questions to each standby, and the default of `verify-full`.

**Fix.** All three go through `keepWays`, which only removes ways from a configuration. The default changes each `TLSConfig` in place.

**Test.** `TestEveryConnectionShowsTheClientsCertificate`.

**Cost.** None.
