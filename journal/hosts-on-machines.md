# Hosts on their own machines

## The questions

1. How long does `hosted-full` take to heal, and which machines make up that time?
2. Which rate of payments does an eight-core host of a million accounts sustain, and what does it do with a higher one?

One 32-core machine answers neither. It cannot hold 25 tables of 60 million coins, and at 10,000 payments a second the servers and the load take the host's cores.
The smallest fleet that answers both is the target's own: 25 four-core servers and two eight-core hosts, with eight four-core machines for the load and the checker, and an MTU of 1,500.
