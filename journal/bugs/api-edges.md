# Six answers of the API differed from the manual

Status: fixed

**Found by** the service's tester (the script service/15).

| Case | Cause | Now |
| --- | --- | --- |
| A mistyped `through` deleted a whole stream | Any number over 2^53 meant the newest. `inbox delete --through` did not check its cursor at all. | `unknown_cursor` |
| An unknown stream's messages and replies were `[]` | Nothing checked that it exists. | 404 |
| A file without `Content-Length` was saved empty | net/http reports 0. | 400 |
| 1,001 replies gave 400 | The wrong error. | 413 |
| A repeated member, or a `]` after the batch, passed | encoding/json takes the last. | 400 |
| A stream's only key was forgotten | Replies without keys were counted. | Mended with the keys' own trail. |

**Tests.** `TestTheAPIRefusesWhatTheManualRefuses` fails on fde07fa in each of the first five. `FuzzBatch` covers the parser.

**Cost.** A batch is scanned twice.
