# An inbox took an authority's key, and `rotate-key` erased it

Status: fixed

**Found by** the second tester of the fixes to the operator's tools (the script second-operator/03), as the reverse of [a case of `authority init`](authority-init-refuses-its-key.md).
`inbox init` in an authority's folder made the authority's key the inbox's too, as it did in fde07fa. A later `inbox rotate-key` erased that key.

**Cause.** Both commands write to the current folder by default, and both name the key `identity.key`. An inbox keeps a key that it finds, since that is how one is restored.

**Fix.** Both commands refuse if the folder's `authority.toml` uses that file, or cannot be read. Where the two already share it, `rotate-key` says to give the authority a copy first. The library's `Init` and `RotateKey` do not check.

**Test.** `TestAnInboxNeitherTakesNorErasesAnAuthoritysKey`.

**Cost.** None.
