# A replicated inbox on many machines

## The question

Does one replicated inbox with 400,000 connected users forward 35,000 messages a second for five minutes, with a receipt p99 under 250 ms, and lose nothing when a machine loses its power? What is the most that it carries?

One machine cannot say, since its replicas share a disk, a kernel and their cores with the users, and it cannot cut one's power. The smallest cluster that may answer it has six inbox machines with eight cores,
and eight with four cores for 50,000 users each.

## The first cluster

Its machines allowed a process 20,000 open files, which is 15,900 connections, and refused more. So this run had 72,000 users on five of the six machines, twelve shards, and no fault. The sixth ran `bench/inbox forward` over the HTTP API.
It is a single run of d7790884, with stairs of 12 s. The waits are the worse of the two users' machines that we read.

| Offered a second | 10,000 | 20,000 | 35,000 | 50,000 | 70,000 |
| --- | --- | --- | --- | --- | --- |
| Receipt p99, ms | 58 | 159 | 241 | 325 | 822 |
| To the recipient p99, s | 0.26 | 0.61 | 2.4 | 12.8 | 20.7 |
| Cores of the six inbox processes | 10.0 | 13.5 | 16.8 | 18.1 | 19.3 |

Every message arrived once and in order. Saving kept up throughout, but forwarding stopped at about 28,000 a second, with no machine over 70% busy.

## The second cluster

Its question: when 400,000 users need 28 inbox machines, so that each pair of them shares few calls, what does a message cost, and how many shards are best?
One machine has neither the cores nor the open files for that. It takes 28 inbox machines with four cores, 21 with two for the users, and one with four for the service.

## The third cluster

Its questions, on machines like the second's: what does a budget of writes for each machine gain, is the goal then met through a loss of power, and what is the most that is carried?
