# Where the time of the full storm goes

## The question

Which machines and which waits make up the heal time of `storm-full`, and why are the last coins last? On one machine, the servers and
wallets share cores and a loopback network, and the table of 60 million coins does not fit 25 times. The smallest fleet that answers
it is the job's own: 25 four-core servers and 28 four-core wallet machines, with an MTU of 1,500.
