# Returning with seven words

## The problem

A source had to keep a file in order to read replies, and that file is evidence. On a second computer the page took the same passphrase, and silently began an empty conversation while a reply waited in the first.

## The rule

A codename is an old copy of its conversation, from before the first letter, that lives in memory and takes no reply.

- Seven words from 7,772 of the EFF's long list hold 90.4 bits. Argon2id, at the passphrase's costs, turns them into a secret. HKDF gives the stream's secret and the seed of the hybrid reply key.
- The existing rules for old copies do the rest. The first connection adopts the inbox's last message and lists all that it has had. A second computer is one more copy, whose clashing number is refused and sent again. A restore during a visit is told exactly, even for earlier visits' messages.
- The hello of a return has a tag that forbids a new stream, so wrong words leave no row at the inbox and cost no proof of work.

## The options that lost

None of these was built. They lost on the reasoning given.

| Question | Option | Why it lost |
| --- | --- | --- |
| Where the state lives | A temporary folder | A kill leaves it behind, and not every system has one in memory. |
| | A second, stateless client on `message.Stream` | It would repeat the outbox, stopping, losses and revocation. A storage interface with two forms took about 300 lines. |
| | A sealed state at the inbox | A restore takes it back along with the messages, so it would show no more losses. Two computers would race for it. |
| Replies | Take them when shown | `erase`, or a reporter's Delete, would then remove the only copy. The cost is that reporters never see "Received" from a codename. |
| A send that was cut short | Name each letter by its content | Sending it again would double nothing. But a second "yes" would be called saved and never reach the reporter, and whoever has the words could test guesses at deleted letters. The page counts what has arrived instead. |
| Wrong words | A checksum | Seven words have 0.4 bits to spare, and a checksum cannot tell that the newsroom is another. |
| | Connect, and look whether the stream is empty | Each mistake would begin a stream, and use up a free one. |
| | Show an unknown mark, which begins nothing | Each return would count as a claim of loss in the operator's metrics. |
| Words with no message yet | Register them when drawn | Whoever only looks at the page would show on a watched network. Nothing is lost by drawing new ones. |
| The salt | The inbox's key or address, or the newsroom key | It would keep newsrooms apart, and the last would expose a swapped invitation. But each can change, which would strand every codename. With one salt, a search against a million streams at once still takes 2^70 runs of Argon2id. |
| Typos | Correct them | Many of the list's words are one slip apart, so the page only suggests. |
| The list | The module `sethvargo/go-diceware` | It builds a map in code. The same words as a text take 62 kB. The four with hyphens are left out, so that a hyphen can separate words. |
| Entries | Derive them from the words | Each visit would not draw anew, but that entry would link the source's computers. |

## What cannot be told

A visit knows nothing of the last. The inbox [says when it has gone back](bugs/old-copy-untold.md), but only smaller counts show what that took, or unknown words if it went back before the first letter.
A reply from a key that has since been revoked is withheld, even if the source has read it before. An old invitation and an inbox that hides the masthead bring a revoked key back until that invitation's masthead is due.

## Numbers

`go test ./internal/page -run XXX -bench Return` times a return up to its last sealed reply of 500 bytes, on three cores of a busy machine, through relays on loopback.

| Replies | Time |
| --- | --- |
| 3 | 0.31 s |
| 100 | 0.78 s |
| 1,000 | 6.7 s |

Replies show as they come. Half of the longest time goes to parsing the conversation's text again for each reply, as a conversation on disk does.

The feature took the source's program from 15.88 MB to 16.07. The page had linked a second JSON library, and with `encoding/json` and only that library's validator the program has 15.70 MB. Aligning functions at 16 bytes would have given 15.86, and was not needed.
