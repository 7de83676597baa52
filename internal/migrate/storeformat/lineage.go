package storeformat

import (
	"encoding/json"
	"fmt"
)

// ConvertLineage returns the stored incarnation lineage of an earlier version with the fields of the current one.
// Version 3 has no signatures and no number of the current incarnation. Version 2 also has no trust levels, and its
// entries count as established. Version 1 also has no numbers and no horizons in its entries, which read as 0.
func ConvertLineage(version int, data []byte) ([]byte, error) {
	const trustEstablished = "2"
	var fields map[string]json.RawMessage
	var lists struct {
		Set       []map[string]json.RawMessage `json:"set"`
		Accounted []uint64                     `json:"accounted"`
	}
	for _, target := range []any{&fields, &lists} {
		if err := json.Unmarshal(data, target); err != nil {
			return nil, err
		}
	}
	for _, incarnation := range lists.Set {
		if version < 3 && incarnation != nil {
			incarnation["Trust"] = json.RawMessage(trustEstablished)
		}
	}
	set, err := json.Marshal(lists.Set)
	if err != nil {
		return nil, err
	}
	fields["set"], fields["number"] = set, fmt.Append(nil, len(lists.Accounted))
	return json.Marshal(fields)
}
