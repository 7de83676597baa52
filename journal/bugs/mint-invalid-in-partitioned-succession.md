# mint-invalid-in-partitioned-succession, invalid-mint-creates-coins

An independent tester, a model, replaced the mint key while 13 servers were cut off from the others, and minted with the new key. The mint ended as `invalid`.
A late copy of its ballots then created the coins, which only a restore of the seed found.

**Cause.** The wallet took every refusal of a mint signature for permanent. A server that lacks the succession refuses only until it adopts that.

**Fix.** A refusal of a mint counts only if the server showed a fleet sequence of at least the wallet's before that pass began. The signing key was current at or before that number, and no key may return, so such a server refuses for good.

**First attempt.** The sequence of the refusing reply itself passed both scripts. But a server verifies a signature on arrival and sets the sequence when it replies,
and the end of a partition brings the succession to all 13 at once.

**Cost.** A mint of a retired key takes one more pass, and stays pending until 13 servers have all successions that the wallet knows. No message changed.

**Tests.** `TestOnlyServersWithTheWalletsSuccessionsMakeAMintInvalid` and `TestFirstReplyWithASuccessionRefusesNoMint`.
