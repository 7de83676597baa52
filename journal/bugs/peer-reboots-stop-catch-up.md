# New epochs stopped a catch-up on a slow link

Case: `peer-reboots-stop-catch-up`. An independent tester, a model, found it in the [fix for lossy links](catch-up-on-slow-link.md#a-lossy-link), which widened an older bug.

**How it showed.** An empty server behind 8 Mbit/s made no progress for 210 s, with a full link, while one peer rebooted every 10 s.

**Cause.** Eight ranges shared the link, so each took 15 s. Each new epoch restarted all eight, and only a finished range or a timeout could lower their number.

**Fix.** A new epoch takes the unfinished ranges out of flight, and halves the window and its floor ([later](peer-reboots-throttle-lossy-catch-up.md) only if they outnumber the finished ones). They restart as the window admits them, before any new range.
The floor rises again only once the epoch has lasted four times as long as a range. Which replies count, and in which epoch, is unchanged.

| 2 million coins (56 MB), real processes, one run each | Before (the tester's runs) | Halving alone | Fix |
|---|---|---|---|
| 8 Mbit/s, a reboot every 10 s from second 30 | stays at 33% | 171 s, 157 MB | 113 s, 92 MB |
| The same from the start | stays at 0 | 230 s, 186 MB | 128 s, 104 MB |
| 4 Mbit/s, every 20 s from second 80 | stays at 56% | not run | 244 s, 108 MB |

The tester measured 71 s without reboots, and 111 s and 193 s for the first and last rows before the floor existed.

**What failed.** With halving alone, each finished range started two more, which the next epoch discarded.

**Cost.** By reading: after a new epoch, a catch-up on a lossy link keeps half its ranges in flight for four range times, which is 104 s at 3% loss. A fast link regains its window with the next replies.

**Test.** `TestCatchUpEndsOnASlowLinkWhileEpochsChange` fails without the fix.

## Epochs shorter than a range

`short-epochs-stop-catch-up` stayed open, because a range had a fixed size of up to 1.8 MB. [Smaller ranges](../catch-up-window.md) have since replaced the floor, and fixed it.
Counting a reply of an earlier epoch would be unsafe.
