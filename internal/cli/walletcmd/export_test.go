package walletcmd

// A small chunk makes every script's `history --limit 0` join several.
func init() { historyChunkSize = 2 }
