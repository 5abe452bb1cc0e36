# Three cell sizes instead of one

## The problem

The design had one size, two to a packet. The target is no more wire bytes than Tor, 4.77 per payload
byte. TCP to the destination takes about 1.07 of that, which leaves 1.23 for each of three hops.

## Options

These are calculated from the header sizes and `peak`'s traffic: 32 small messages to each attachment
of 529 KB. Only the last was built, so its row alone is measured.

| cells | bulk, per hop | with acknowledgements and padding | wire bytes per payload byte |
| --- | --- | --- | --- |
| one size, two to a packet | 1.15 | about 1.33 | about 5.1 |
| full, half and short | 1.09 | about 1.18 | 4.59 to 4.66 measured |

With one size, every cell pays 46 bytes of headers and tags for 615 of payload, and each
acknowledgement and receipt costs half a packet. The exits' links would then fill at a load near 0.8.

## The choice

Three sizes. A full cell says no more about a length than two half ones. A short cell does tell a
relay that it holds at most 101 bytes, most likely an acknowledgement or a receipt, which its timing
already suggests. The [threat model](../docs/threat-model.md) covers what sizes reveal.
