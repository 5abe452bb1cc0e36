# Hybrid keys, and a lost laptop

A trial as a new user showed two gaps. Seals used X25519 alone. And after a reporter had lost a laptop, a source went on sealing for its key, saw "Saved", and could not be warned.

## Hybrid keys

A hybrid recipient has about 1,960 characters, and its stanza 1,557 bytes.

| Problem | Options | Choice |
| --- | --- | --- |
| 32 recipients nearly fill the head's 16-bit length. | A wider length, which earlier programs cannot read, or digests. | Digests for hybrid keys alone, so an earlier program still finds its own. |
| 32 stanzas take 50 kB, and a text left 16 KiB. | A limit that depends on the readers, or one that is 48 KiB lower. | One limit. A header of 34 stanzas still fits the first chunk, which the inbox reads for proofs. |
| age will not mix the two kinds. | Refuse mixed newsrooms, or hide the label as age documents. | Mixing, or no newsroom could change keys one at a time. `inbox invite` names the weak keys. |
| The sixth release rejects a tip with a hybrid `reply_to`. | Fix the kind when the conversation begins, or choose for each tip. | For each tip, since reporters change. The X25519 key is a hash of the hybrid one. The other way round, a quantum computer would get both. |

age takes a private key only in Bech32 and hides its encoder, so a key from a seed needs 20 lines of that.

## The masthead

None of these was built but the last, so the costs are counted and not measured.

| Option | Cost |
| --- | --- |
| Send the change as a reply. | It needs a tip that a remaining reporter can open, which is just what the stranded source lacks. |
| Fetch it before every letter. | A round trip for every letter. |
| Have the inbox refuse a letter under an old list. | No round trip, but the envelope has then left, and a refusal needs fences. |
| Name the known serial in the hello, and have the inbox push a later one. | Nothing for a letter within a minute of an answer. Otherwise one round trip, on the connection that the letter then takes. |

An operator can hide a change whatever the protocol, so each masthead says when the next is due. Only the newsroom key renews it, since a thief could sign with a reporter's.
An overdue masthead warns and does not stop the letter, or an editor's holiday would close the tip line.
A queued letter holds only envelopes for its files, so one for a revoked key is stopped, and its writer must queue it again.
On the page that met every new source whose invitation was older than a revocation. So a first letter there now waits up to 15 s for the masthead. If the reporters have changed, the draft stays in the form, since sealing it at once could add a reader whom the source was not shown.

The first design missed that the operator writes the invitation, and could add a newsroom key of their own which an earlier `reporter check` would pass over.
So such an invitation has version 2, and the check compares the key with a masthead that came from the editor.

Every serial was at first the time of signing. A tester renewed from a backup of the editor's folder, and sources sealed for the revoked key again.
Asking the inbox first helps only a folder with a token. So a renewal adds one to the serial, and only named cards take the clock's milliseconds. The cost is that a copy without a token must name the cards once another copy has signed.

## After a restore

A tester restored a backup from before a revocation, and a new source sealed for the lost key, untold. A conversation never takes an earlier masthead, so only sources who had not yet heard were at risk.

| Who puts the later one back | What it covers | Cost | Built |
| --- | --- | --- | --- |
| The inbox's folder, in `last-masthead.json` | Every restore that keeps the folder, before the first source is answered | One small file, and a look at the store every 2 s | Yes |
| A reporter's program, as it lists or replies | A lost folder, from a reporter's first call | One call a minute on the page | Yes |
| The store that was moved aside | Less than the folder, since it may be unreadable | | No |
| A source | A lost folder, perhaps a little sooner | Strangers would upload 96 KiB for the inbox to check, and an inbox without a masthead could not tell whose key to trust | No |

An inbox whose folder was lost now [resumes only once it is given a masthead](bugs/lost-folder-revives-a-revoked-key.md).
Nothing is put back over another newsroom key, since a machine that was away could then bring a stolen key back.
The tests are `TestARestoreForgetsNoMasthead` and `TestAReporterGivesTheInboxAMastheadThatItLacks`.
