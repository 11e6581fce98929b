package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/pocket-arena/sparecast/internal/archive"
	"github.com/pocket-arena/sparecast/internal/cluster/registry"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

const (
	// A batch of recordings or usage has at most maxBatchLength entries, and ends once it has maxBatchSize bytes.
	maxBatchLength = 2000
	maxBatchSize   = 4 << 20
)

// backupFields is a backup whose values stay encoded, so that a client of another version drops no field.
type backupFields map[string]json.RawMessage

func encodeList(entries []json.RawMessage) json.RawMessage {
	data, _ := json.Marshal(append([]json.RawMessage{}, entries...)) // They were decoded from JSON.
	return data
}

// listBatchEnds returns the index after each batch of entries.
func listBatchEnds(entries []json.RawMessage) (ends []int) {
	start, size := 0, 0
	for index, entry := range entries {
		if size += len(entry); size >= maxBatchSize || index+1-start == maxBatchLength || index+1 == len(entries) {
			ends, start, size = append(ends, index+1), index+1, 0
		}
	}
	return ends
}

// splitBackup returns the bodies of a restore's requests, each a valid backup. The first has all that can conflict, and the newest
// recordings, by which the server checks its archive. Each other has usage, or recordings and their channels.
func splitBackup(data []byte) (bodies [][]byte, _ error) {
	var fields backupFields
	var lists struct{ Channels, Recordings, Usage []json.RawMessage }
	text := bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(data) <= maxBatchSize && (json.Unmarshal(text, &lists) != nil || len(lists.Recordings) <= maxBatchLength) {
		return [][]byte{data}, nil
	}
	var file backupFile
	for _, target := range []any{&file, &fields, &lists} {
		if err := json.Unmarshal(text, target); err != nil {
			return nil, fmt.Errorf("the backup is malformed: %s", describeJSONError(text, err))
		}
	}
	if err := file.validateLists(); err != nil {
		return nil, err
	}
	channelsByName := make(map[string]json.RawMessage, len(lists.Channels))
	for index, saved := range file.Channels {
		channelsByName[saved.Name] = lists.Channels[index]
	}
	addBody := func(fields backupFields) {
		body, _ := json.Marshal(fields) // It compacts the values, which were decoded from JSON.
		bodies = append(bodies, body)
	}
	newBatch := func() backupFields {
		batch := maps.Clone(fields)
		maps.DeleteFunc(batch, func(name string, _ json.RawMessage) bool { return name != "version" && name != "created_at" })
		return batch
	}

	// A list is oldest first. The older recordings are grouped by channel, so that each channel is sent about once.
	const firstLength = maxBatchLength / 10
	indexes := make([]int, max(0, len(lists.Recordings)-firstLength))
	for index := range indexes {
		indexes[index] = index
	}
	delete(fields, "usage")
	if len(lists.Recordings) > 0 {
		fields["recordings"] = encodeList(lists.Recordings[len(indexes):])
	}
	addBody(fields)
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(file.Recordings[a].ChannelName, file.Recordings[b].ChannelName) })
	recordings := make([]json.RawMessage, len(indexes))
	for position, index := range indexes {
		recordings[position] = lists.Recordings[index]
	}
	start := 0
	for _, end := range listBatchEnds(recordings) {
		channels, origins, playbackIDs := map[string]json.RawMessage{}, map[string]string{}, map[string][]string{}
		for _, index := range indexes[start:end] {
			if name := file.Recordings[index].ChannelName; channelsByName[name] != nil {
				channels[name], origins[name] = channelsByName[name], file.ChannelOrigins[name]
				if ids := file.PlaybackIDs[name]; ids != nil {
					playbackIDs[name] = ids
				}
			}
		}
		batch := newBatch()
		if file.ChannelOrigins != nil {
			batch["channel_origins"], _ = json.Marshal(origins) // Strings cannot fail.
		}
		if len(playbackIDs) > 0 { // They identify a signed channel in a backup without origins.
			batch["playback_ids"], _ = json.Marshal(playbackIDs) // Strings cannot fail.
		}
		batch["channels"], batch["recordings"], start = encodeList(slices.Collect(maps.Values(channels))), encodeList(recordings[start:end]), end
		addBody(batch)
	}
	start = 0
	for _, end := range listBatchEnds(lists.Usage) {
		batch := newBatch()
		batch["usage"], start = encodeList(lists.Usage[start:end]), end
		addBody(batch)
	}
	return bodies, nil
}

// RestoreBackup restores the result of CreateBackup, in as many requests as it needs.
func (c *Client) RestoreBackup(ctx context.Context, backup []byte, options registry.RestoreOptions) (total RestoreResult, _ error) {
	bodies, err := splitBackup(backup)
	if err != nil {
		return total, err
	}
	query := url.Values{"on_conflict": {string(options.OnConflict)}, "skip_deleted": {strconv.FormatBool(!options.RevivesDeleted)}}
	if options.ReplacesOriginal {
		query.Set("replaces_original", "true")
	}
	header := http.Header{}
	for index, body := range bodies {
		batch := request{method: http.MethodPost, path: "/v1/restore?" + query.Encode(), body: body, timeout: bulkTimeout + estimateRestoreTime(int64(len(body))), header: header}
		received, err := c.sendRequest(ctx, batch)
		if index == 0 && httpapi.GetErrorStatus(err) == http.StatusPreconditionRequired { // It loosens access.
			header.Set("If-Match", received.etag)
			received, err = c.sendRequest(ctx, batch)
		}
		result, err := decodeReply[RestoreResult](received, err)
		switch {
		case index == 0 && err != nil:
			return total, err
		case index == 0:
			total = result
			query.Set("on_conflict", string(registry.ConflictSkip)) // A later change of a channel stays.
		case err != nil:
			return total, fmt.Errorf("%d of %d batches are restored, and a repeated restore continues: %w", index, len(bodies), err)
		default:
			total.addRecordings(result.Recordings)
			for _, warning := range result.Warnings {
				total.warnIf(!slices.Contains(total.Warnings, warning), "%s", warning)
			}
		}
	}
	return total, nil
}

// ConfirmReplacement lets a restored cluster purge the recordings that it has inherited, and gives it the original's webhook.url.
func (c *Client) ConfirmReplacement(ctx context.Context) (RestoreResult, error) {
	empty := fmt.Appendf(nil, `{"version": %d}`, registry.BackupVersion)
	return c.RestoreBackup(ctx, empty, registry.RestoreOptions{OnConflict: registry.ConflictFail, ReplacesOriginal: true})
}

// ListOrphans returns the directories of the archive that belong to no recording, clip or evidence of the cluster.
func (c *Client) ListOrphans(ctx context.Context) (archive.OrphanPage, error) {
	all := archive.OrphanPage{Directories: []string{}}
	for after := ""; ; {
		page, err := callAPI[archive.OrphanPage](ctx, c, request{method: http.MethodGet, path: "/v1/archive/orphans?" + url.Values{"after": {after}}.Encode(), timeout: bulkTimeout})
		if all.Directories, after = append(all.Directories, page.Directories...), page.Next; err != nil || after == "" {
			return all, err
		}
	}
}
