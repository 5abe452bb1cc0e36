# Unexplained runs, tried again

The tester of clients' records, a model, repeated these on 5024eadc, with all nodes on four busy cores of one machine.

| Earlier run | What happened this time |
| --- | --- |
| [Users' programs ended under an overload](slow-machines.md), and their errors were not kept. | No user had an error. Two overloads were drained, and all 400,697 and 299,545 messages arrived once and in order, up to 212 s late. Two others were not drained, since the rig gave up. The full size was not tried. |
| Black-box seed 66005 failed. | Every promise held through 120 faults. |
| Seed 66006 failed. | Failover was slow again, with waits of up to 10.7 s. The service read all 97,801 messages, about seven minutes after the last was sent. Deleted text stayed for up to 14.7 s. |
| A record with restores once had wrong counts. | A like run had five. The checker reads the summaries some seconds before the lists, and each extra item had been sent within half a second of the clients' cut. |

One lead is untraced. After two machines had paused for 10 s, goodput stayed at a third for 140 s, while busy users kept dialling again. A second try recovered within 50 s.
