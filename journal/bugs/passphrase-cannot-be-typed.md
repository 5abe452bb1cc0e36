# An app can set a passphrase that the commands and the page refuse

Status: fixed

**Found by** the tester of the library, a model, by reading.

**How it showed.** A passphrase of spaces locked the conversation with the key of the empty one. That, or one with a line break, could then be opened only by an app.

**Cause.** Only the commands and the page checked a new passphrase.

**Fix.** The library refuses to lock with either. It still opens a file that is locked so.

**Test.** `TestAPassphraseThatNobodyCouldTypeIsRefused`.

**Cost.** None.
