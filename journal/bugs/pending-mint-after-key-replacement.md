# A mint of a retired key stayed pending, and voided valid ones

Case: `pending-mint-after-key-replacement`. An independent tester, a model, found it at 23ae138.

## How it showed

A mint reached 5 servers, and the mint key was then replaced. With all 25 serving, `resume` left its coins pending for ever, and reported a later mint of the new key as `invalid`.

## Cause

The wallet took an idle report in round 0 for the refusal of a mint. That was wrong twice. After abandoned votes a coin is in round 1, so no refusal counted.
And a server verifies no signature of a request after the first bad one, so the later ballots looked refused.

## Fix

A report refuses a mint if it is in the ballot's round without a vote, and that ballot was the first mint of its request. A later ballot that a server has ignored goes to it again in a request of its own.

Verifying every signature was rejected: one frame could then buy 1,024 failed verifications.

## Cost

Each coin of a refused mint takes one more request for each server. No format or message changed.

## Tests

All three cases of `TestMintOfARetiredKeyIsInvalidAndVoidsNoOther` fail without the fix.
