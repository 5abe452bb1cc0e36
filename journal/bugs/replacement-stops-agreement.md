# Replacing, adding or moving authorities stopped the network

Status: fixed

**Found by** the tester of the directory, with the scripts directory/01, 03, 07, 13 and 15, all by the manual's steps.

**Cause.** The charter was taken for the membership, though it only proposes one.

- CometBFT changes validators two blocks after it is told to, and no block followed until the next vote. For that epoch the new member had no vote, and the retired one was not let in.
- An authority talked only to its charter's members, so the outgoing one stopped counting at the first restart, and could not start with the new charter.
- The ledger handed over to members that could never catch up.
- `replace` wrote a network file of members that had signed nothing yet.
- Relays could learn a new address only from an old one, and only two votes later.

**Fix.** While the validators differ from the state's members, the engine stays up and commits an empty block. Authorities talk to the charter's members and those in force together, and count liars in each set apart.
An outgoing member may run with the new charter. A vote names new members only once a quorum of them holds this history. `replace` writes the members in force. An authority's greeting carries its address,
which a relay tries when all known ones fail. `status` and the metrics go by the validators, and show plain "voting" only once most relays hold the handover.

**Tests.** Those of `internal/authority/members_test.go`, `TestRelaysFollowTheOnlyAuthorityToANewAddress` and `TestReplacingAnAuthorityWritesANetworkFileThatWorksAtOnce`.
The last replaces a test which required the file to name the new member, which was the bug.

**Cost.** One more block for each change, and a new local file. The greeting has a new field, which earlier relays skip, so those still need one old address until `status` says that they have followed.
An authority can make a relay that reaches no other request `/v1/update` from an address of its choice.

**Wrong guesses.** With the greeting in place, waiting for relays seemed needless. A new test then grew one authority to four and stopped the founder, the only one that its follower knew.
Returning the validator updates a block earlier would have forked authorities of the earlier release.

**Found by the tester of these fixes.**

- After a move, `status` showed just "voting" until the next vote. Moving all four authorities on its word stranded the relays of the earlier release (the script break-authorities/02).
  Each authority now reports the addresses that it votes for, and the command holds a move as pending once a quorum names it. `TestStatusDoesNotCallAMoveFinishedBeforeItIsAgreed` shows it.
  Counting only the members for whom the address was still new failed, since they commit a vote at different moments.
- The fix itself let an outgoing authority restart only once after its handover, since that start dropped its own entry from `members.toml` (the script break-authorities/04).
  The entry now stays. `TestARetiredAuthorityStartsForAsLongAsRelaysMayNeedIt` shows it.
