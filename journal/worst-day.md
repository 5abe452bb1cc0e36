# The whole size on its worst day

## The slices' question

This was written before the cluster started. [The last run at the full size](where-the-time-goes.md) shed a third of its load while a quarter of the CPU was idle, on machines whose hosts took their time. One machine has no such hosts.
Do nodes that shed by their CPU now carry that load on such machines, and level off past it? Does the testnet's replicated inbox bear a zone's outage there? A twelfth of the network is the smallest slice with three machines for it.

After two slices missed, the next question was written before its cluster too: is that the code or the machines? It takes cd1baa1a, 81d37841 and today's build in turn on the same machines.
