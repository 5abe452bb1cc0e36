# An empty `sslmode` accepted any certificate

Status: fixed

**Found by** a tester of TLS to the database, a model. With `sslmode=` in the URL, as an unset variable leaves it, the inbox accepted a wrong certificate.

**Cause.** The inbox left the choice to the driver if the word was anywhere in the URL, even in a password. The driver's default checks nothing.

**Fix.** Only a parameter that names a mode counts. The manual now says that `PGSSLMODE` does too, as it always has.

**Test.** `TestTLSIsVerifiedUnlessTheURLSaysOtherwise`. **Cost.** Such a URL now needs a valid certificate.
