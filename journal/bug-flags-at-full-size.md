# Six messages were flagged at full size

Status: unconfirmed

**Found by** the last full-size run, before faa8cd6 (K15). It flagged five duplicates and one invented message, whose contents were not kept. [They were put down](scale.md) to the run before it.

Only another run on many machines could settle it, and none was available. On one machine, a tester's seven storms on fde07fa had 1,288 faults and about 694,000 messages, and none was lost, repeated or invented.

There is no test that shows it.
