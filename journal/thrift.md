# Thrift behind a node that sheds

## The problem

A machine that was offered twice what it carries kept a third of its best, and at three times it left small messages unanswered. [The run at the full size](where-the-time-goes.md) fell off the same cliff.
Chat is never shed, so it took most of the CPU. Each transfer left a first window of 256 cells in the relays, to be shed at the last hop. And the inbox dropped its beat when it needed it most, because it took a slow service for one in lockstep.

The rule that we looked for is that a message must cost a fuller node less, and that work is held back where it enters. [The manual](../docs/congestion.md#when-a-cpu-is-short) has what we built.
