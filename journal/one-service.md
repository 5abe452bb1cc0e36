# One service on many machines, while it grows and loses a zone

## The question

This was written before the cluster started. Does one replicated inbox, at one address, take 100,000 messages a second and 3 Gbit/s of files from 400,000 connected users for five minutes, with receipts' p99 under 250 ms?
Does it lose nothing when it gains machines in mid-run, and then loses a zone's power? What is the most that it carries?

One machine has neither the cores nor the open files, and cannot cut a zone's power. A process on these machines may open 20,000 files, so 27 must be left after the loss. The smallest cluster thus has 30 inbox machines, and 42 after it has grown.
Eight small machines rehearse the commands first.
