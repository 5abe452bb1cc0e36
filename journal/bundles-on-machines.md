# Does one machine carry its part of the full size?

## The question

This was written before the cluster started. On one machine, [bundles](bundles.md) give the same waits as the plain emulator with 3.5 times fewer packets between parts.
But there a packet between parts costs almost nothing, whereas on the machines of the full run it goes through a tunnel that takes their CPU.
So only those machines can show whether one with eight cores carries a 193rd of 40 Gbit/s, what its switch costs, and how late it is.

The smallest cluster that shows it has seven machines that are loaded as in the full run, and one for the authorities. Both emulators run on it, one after the other.
