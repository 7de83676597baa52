# A test could not bind a port that it had just closed

`TestWalletNamesAnotherWireVersion` failed once in CI with "address already in use", for the first socket that it bound again.

My first guess was a second fleet on the same ports, but the test process reserves its block until it exits. The probable cause is that parallel tests fork servers:
a child holds a copy of every socket until its exec, so a closed one can stay bound. I did not reproduce it. The test now binds each address once, and changes only the replies.
