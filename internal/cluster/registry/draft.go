package registry

import (
	"encoding/json"
	"fmt"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
)

// draft is the mirror at one revision plus the writes of one batch. Its user holds the mirror's mutex.
type draft struct {
	*mirror
	readRevisions map[string]int64 // By metadata key; 0 for an absent key.
	records       map[string]any   // By metadata key; nil deletes the key.
	lastKeyStamp  versionStamp     // Of the last signing key in records.
}

func newDraft(m *mirror) *draft {
	return &draft{mirror: m, readRevisions: map[string]int64{}, records: map[string]any{}}
}

// getDrafted makes the draft's transaction conditional on a record that it reads from the mirror.
func (t *table[Record]) getDrafted(d *draft, name string) *Record {
	key := t.prefix + name
	if value, found := d.records[key]; found {
		record, _ := value.(*Record)
		return record
	}
	d.readRevisions[key] = d.revisions[key]
	return t.get(name)
}

func (t *table[Record]) putDrafted(d *draft, name string, record Record) {
	d.records[t.prefix+name] = &record
}

func (t *table[Record]) deleteDrafted(d *draft, name string) { d.records[t.prefix+name] = nil }

func (d *draft) buildTransaction() (transaction kv.Transaction, err error) {
	for key, revision := range d.readRevisions {
		transaction.Conditions = append(transaction.Conditions, kv.Condition{Key: key, Revision: revision})
	}
	for key, record := range d.records {
		if record == nil {
			transaction.Deletes = append(transaction.Deletes, kv.Range{Start: key})
			continue
		}
		value, err := json.Marshal(record)
		if err != nil {
			return transaction, fmt.Errorf("encode registry record: %w", err)
		}
		transaction.Puts = append(transaction.Puts, kv.Entry{Key: key, Value: value})
	}
	return transaction, nil
}
