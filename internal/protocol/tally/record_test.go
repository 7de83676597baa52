package tally

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestFindRecordIgnoresOneCorruptMemo(t *testing.T) {
	root := coin.Root{7}
	expected := quorum.Record{Generation: 2, Tag: coin.BuildTag(root, coin.Memo{1})}
	for corruptServer := range coin.MaxServers {
		var reports [coin.MaxServers]quorum.Report
		for server := range reports {
			reports[server].Record = expected
		}
		reports[corruptServer].Record.Tag = coin.BuildTag(root, coin.Memo{2})
		if record := FindRecord(reports[:], 2, root); record != expected {
			t.Errorf("corruptServer %d: record = %v, expected %v", corruptServer, record, expected)
		}
	}
}
