# A replicated inbox on many machines

## The question

Does one replicated inbox with 400,000 connected users forward 35,000 messages a second for five minutes, with a receipt p99 under 250 ms, and lose nothing when a machine loses its power? What is the most that it carries?

One machine cannot say, since its replicas share a disk, a kernel and their cores with the users, and it cannot cut one's power. The smallest cluster that may answer it has six inbox machines with eight cores,
and eight with four cores for 50,000 users each.
