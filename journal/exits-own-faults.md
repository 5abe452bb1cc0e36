# When an exit cannot connect through its own fault

## The problem

An exit that had no local port left told its clients that the destination was unreachable, and told its operator nothing.
So did one without files, buffers, a route or a resolver. `bench/networks/exit-shortage.sh` shows it.

## Options

Only the last was built.

- **Refuse as Overloaded.** That was the first guess. But load never changes a client's exit, so users would wait at an exit with a broken resolver for a whole term.
- **Refuse as Draining.** That changes the exit outside the budget of draws, so whoever could use up exits' ports could force any number of draws.
- **A new reason.** Earlier clients stay with an exit that gives a reason that they do not know, whereas they leave one that says Unreachable.
- **Unreachable, with a detail.** Earlier clients act as before, and the rules for draws are the same. Newer ones name the true cause, and a plain circuit starts again by itself.
  An exit acknowledges early data before it has connected, so the client keeps up to 64 acknowledged cells until it has.

A resolver's failure may be that of the destination's name servers, which an exit cannot tell. It counts as the exit's, so such a dial tries about four times in 15 s.
A firewall that drops or refuses the exit's packets still looks like a destination that is down.
