# Twelve defaults from which only a note or an option protected

A model that reviewed 67f89e29 listed them, and a second review added the bridge's. The rule that we took: a command that sets something up refuses the unsafe choice until it is named, and a person at a terminal is asked.
A command that runs again and again unattended is not refused where that would lose more than it protects.

## Changed

| Default | Now | Cost | Test |
| --- | --- | --- | --- |
| An overdue masthead only warned. | [Nothing leaves](bugs/letter-leaves-for-a-revoked-key.md) until its source or [reporter](bugs/reporter-trusts-an-overdue-masthead.md) agrees. | An editor's holiday makes each sender answer a question. | `TestNothingLeavesUnderAnOverdueMastheadUntilItsSenderAgrees` |
| `inbox invite` took bare cards. | It asks for a masthead, or `--irrevocable`. | An option in scripts. | `TestBareCardsAndOlderKeysAreTakenOnlyOnRequest` |
| A masthead could name an X25519 key, which weakens every envelope that is also for it. | `masthead sign` refuses that card without `--older-keys`. A renewal is not refused, since the masthead would run out. | An urgent revocation in such a newsroom takes the option. | The same |
| A reporter's or a newsroom's key was left unlocked if the input or the errors were redirected. | It needs a passphrase, or `--no-passphrase`. | An option or a variable in scripts. | `TestAKeyIsLeftUnlockedOnlyOnRequest` |
| `send` began a conversation unlocked. | Without `--key`, and so for a person, it asks for a passphrase. The page already asks. | A passphrase at each later command. | `TestAConversationThatIsBegunAtATerminalIsLocked` |
| Delete spared the replies that a codename never confirms. | The page and both commands count them, and offer to withdraw them. | One listing of the replies in a command, and a call for each that is withdrawn. | `TestThePageOffersToWithdrawTheRepliesThatWait`, `TestADeletionOffersToWithdrawTheRepliesThatWait` |
| `retention` was unlimited. | `init` asks at a terminal, and has no default answer. | One question. | `TestInitAsksForTheRetentionAtATerminal` |
| Only the command checked that a machine which is to be removed is not the one at the inbox's `address`. | The server checks, for every caller. | The status call that the command made is now the server's. | `TestTheAPIRefusesChangesThatCutSourcesOrPeersOff` |
| A container kept the count of syncs on the data's volume. | The image declares a second volume. | Unless it is named, that volume goes with its container, and the count with it. | None, since no test builds the image |
| A bridge showed entries the address to which its users connect. | It does not start without `--send-from`. | A bridge that is upgraded without it stays down until its operator acts. | `TestABridgeTellsSystemdOnceItForwards` |

The offer to withdraw is not ticked in advance. The reporter cannot tell a codename that has read a reply from a source who has yet to come back for it, and that reply was confirmed as saved.

## Kept, since no safer default works

**A script's conversation is unlocked.** A program that sends unattended must be able to open its conversation, so its passphrase would lie on the same disk. The same holds for the library, whose app has to ask its user.
A reporter's key differs, since a script makes it for a person, who can type the passphrase later.

**A script's `init` keeps messages until they are deleted.** Any age that we chose would delete confirmed tips that nobody has read, in a newsroom that had not asked for that.

**A backup is in the clear,** in a file that only its owner can read, as the store beside it is. A key that the program chose itself would be either in the folder whose loss the backup must outlive, or beside the backup.
To demand a recipient would stop every nightly backup at the upgrade, unseen until one is needed. The manual pipes the backup to a program that encrypts.

**A masthead does not name its inbox.** The swap needs one newsroom key for two tip lines, which no command makes: `masthead init` draws a key for each folder, and a folder has one list.
Signing the inbox's key would change the signed text, so that every present source would refuse all later mastheads, and with them all revocations. A second signature could be stripped for those same sources.
The editor also signs before there is a token from which to learn that key, and `rotate-key` changes it.

**A removed machine keeps `peers.key`.** A new key cannot be handed out unasked, since services on their own machines and stopped peers hold copies of the old one, and would be shut out.
It would not suffice either, since that folder has `identity.key` and `api.token` too. Having the machine erase its copy protects only against a machine that obeys, and would stop a service that runs from that folder, which a removal is promised to leave running.
`peer remove` now says what the folder holds, and the manual has the steps that change all three.

**A plain connection outlives its exit by five minutes.** No relay can tell a dead exit from one that is cut off, whose connections are promised to last. A reset [was built and undone](bugs/dead-exit-hangs-minutes.md), since it ended connections that would have lived.
