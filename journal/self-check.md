# Finding two processes with one identity

At 5d13407, a copy started beside its original made each of the two log 37 lost links a second, while `fleet status`
showed 25 serving. Neither process can tell this from a bad network. A peer can: each process generates its own
certificate, and after a restart the old serial number never connects again. So peers detect it, and a server learns it
by asking them, in the same request that tests its published address. A server's test of its own address was rejected
without building it: it succeeds through the hosts file and fails behind a NAT without hairpinning.

No process stops itself, because neither knows which one the operator intends to keep.
