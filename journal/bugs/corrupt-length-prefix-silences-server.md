# A corrupt length prefix looked like a slow transfer

Case: `corrupt-length-prefix-silences-server`, found by an independent tester, a model.

**How it showed.** A proxy added 128 KiB to one request's length. The wallet kept that connection for the 281 s of the run, and got no answer from the server.

**Cause.** The server took each later request as part of the incomplete packet, and sent a receipt for the bytes. The wallet counted that as slow progress.
A corrupt length of a reply had the same effect, through the later replies.

**Fix.** Once a packet in either direction has been incomplete for 3 s, the wallet writes nothing more to that connection until it is complete.
A real packet was written whole, and completes. A corrupt one gets no further byte, and the usual timeout replaces the connection after about 8 s in all.

Rejected: ignoring receipts while no large packet is in flight covers neither a large request nor a reply. A checksum in the framing needs a new wire version.
A minimum rate would close real connections on a slow link, or miss a busy wallet's.

**Cost.** On a very slow link, requests wait for the packet that their replies would wait for anyway. No receipt shows that a small request is complete,
so one that arrives in pieces 250 ms apart and gets no reply in 5 s costs a new connection.

**Test.** `TestConnectionWithACorruptLengthPrefixIsReplaced`, for a request and for a reply. Before, neither got an answer in a minute.
