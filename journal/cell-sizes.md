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
relay that it holds at most 117 bytes, most likely an acknowledgement or a receipt, which its timing
already suggests. The [threat model](../docs/threat-model.md) covers what sizes reveal.

## The short size, and packing

A request of 100 bytes missed the short frame of 112, and took 546. Wire bytes are the replay's `chat`, in runs of 10 to 30 s. *Bits* is the entropy of the
frames that a message shows, calculated for sizes spread evenly on a log scale: 100 to 4,096 bytes, and texts of 1 to 1,000.

| rule | wire bytes per payload byte | bits | bits, texts |
| --- | --- | --- | --- |
| 112, 626 and 1,301, in packets of 1,500 | 6.29 on the referee | 2.30 | 1.26 |
| 112, 546 and 1,141, in packets of 1,280 | 6.12-6.18 | 2.50 | 1.30 |
| a short frame of 128, and later link reports (`a7212be`) | 5.88 | 2.61 | 1.26 |
| and a long write's last cell is never short (kept) | 5.93; 5.81 at load 0.55 | 2.45 | 1.26 |
| and a busy stream waits 20 ms to fill a cell, not 4 | 5.83; 5.69 at load 0.55 | 2.45 | 1.26 |

The last row is one constant, `flushDelay`. It adds 20 ms to the median wait of the busiest users, and carried no more load, so
the aim of 5.8 is missed by 2%. A fourth size would meet it, and tell more.
Since busy users became chat, it is 5.96 in runs of 10 s, 5.90 with 240 relays and 5.83 at load 0.55. Waiting 20 ms only on short paths then saved 0.05,
and lengthened the tail.
