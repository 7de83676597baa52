# client-disconnect-reported-as-shutdown

An independent tester, a model, let a client give up during an outage. The running daemon logged and counted `shutting_down`. A client that closed only its sending side even read that answer. 23ae138 has the bug too.

**Cause.** Every cancellation became `shutting_down`, on the assumption that nobody sees the answer to a closed connection.

**Fix.** Outside a shutdown the code is `timeout`, which also means that the change may be stored. A new code would have extended the API.

**Limit.** Such a request is not counted as `no_quorum`, since it ended before the daemon's own timeout.

**Cost.** None.

**Test.** The script.
