package pgstore

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
)

const (
	// The pages of a scan grow by pageGrowth from minPageRows to maxPageRows.
	minPageRows, pageGrowth, maxPageRows = 4, 8, 4096
	// readAheadRows is enough for all of a small wallet.
	readAheadRows = 64
	// maxReadAheadSize is the cached size of a partition from which on a random read gets no read-ahead. Such a
	// partition, like that of a large host's tokens, may never fit.
	maxReadAheadSize = 1 << 20
	// maxCachedPageRows keeps a long scan from replacing the cache.
	maxCachedPageRows = 256
	// pageSizePerRow bounds the bytes of a page's values before its last one.
	pageSizePerRow = 2 << 10
)

// selectPage returns the checkpoint's commit count with each row, or once without a row, and nothing if the term has
// ended. The values beyond the size limit are null, and the server does not read them.
const selectPage = `
	SELECT commit_count, key, value FROM lodestone_checkpoint LEFT JOIN (
		SELECT key, CASE WHEN sum(length(value)) OVER earlier_rows - length(value) < $5 THEN value END AS value
		FROM lodestone_rows WHERE key >= $2 AND key < $3
		WINDOW earlier_rows AS (ORDER BY key %[1]s ROWS UNBOUNDED PRECEDING) ORDER BY key %[1]s LIMIT $4
	) page ON true WHERE term_id = $1`

var selectFirstPage, selectLastPage = fmt.Sprintf(selectPage, "ASC"), fmt.Sprintf(selectPage, "DESC")

// pageRequest asks for the rows at the start of a range or, with isDescending, at its end.
type pageRequest struct {
	keyRange
	isDescending bool
	rowLimit     int
}

// readPage returns, as of base, the rows of a part of the range of request, which must not be empty.
func (s *Store) readPage(base *version, request pageRequest) (result page, err error) {
	prefix := request.start[:partitionSize:partitionSize]
	whole := keyRange{prefix, append(prefix, 0xff)}
	partition, isNew := s.cache.usePartition(prefix)
	if isNew {
		if _, err := s.loadPage(base, partition, pageRequest{keyRange: whole, rowLimit: readAheadRows}); err != nil {
			return page{}, err
		}
	}
	result = partition.readPage(request)
	if result.isEmpty() && request.rowLimit > maxCachedPageRows {
		result, _, err = s.fetchPage(base, request)
	} else if result.isEmpty() {
		extended := request
		if partition.shouldReadAhead(request.start) {
			extended.rowLimit = max(request.rowLimit, readAheadRows)
		}
		if request.isDescending {
			extended.start = whole.start
		} else {
			extended.end = slices.MaxFunc([][]byte{request.end, whole.end}, slices.Compare)
		}
		result, err = s.loadPage(base, partition, extended)
		result = result.intersect(request.keyRange)
	}
	result.rows = base.revertPage(result)
	return result, err
}

// shouldReadAhead reports whether p is small, or an earlier page has ended at the unknown key.
func (p *cachedPartition) shouldReadAhead(key []byte) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.size.Load() < maxReadAheadSize || bytes.Equal(p.findInterval(key).Key, key)
}

func (p *cachedPartition) readPage(request pageRequest) page {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if request.isDescending {
		return p.readLastPage(request.keyRange, request.rowLimit)
	}
	return p.readFirstPage(request.keyRange, request.rowLimit)
}

// loadPage is fetchPage and then cachePage.
func (s *Store) loadPage(base *version, partition *cachedPartition, request pageRequest) (page, error) {
	result, read, err := s.fetchPage(base, request)
	if err == nil {
		s.cachePage(partition, result, read)
	}
	return result, err
}

// cachePage stores content, which shows the version read, unless a later checkpoint has changed it.
func (s *Store) cachePage(partition *cachedPartition, content page, read *version) {
	// A checkpoint is linked before it changes the cache, so it is either seen here or applied after this.
	s.cache.changePartition(partition, func() {
		//safeguard:true database-outdated-page-not-cached
		if !read.isChangedLater(content.keyRange) {
			partition.putPage(content)
		}
	})
}

// fetchPage returns a page from the server, and the version that it shows: base or a linked successor.
func (s *Store) fetchPage(base *version, request pageRequest) (page, *version, error) {
	result, commitCount, err := s.queryPage(request)
	if err != nil {
		return page{}, nil, err
	}
	if commitCount < base.commitCount {
		return page{}, nil, s.fail(errTermEnded)
	}
	// The server can show a checkpoint before its reply has arrived.
	read := base
	for read.commitCount < commitCount {
		select {
		case <-read.hasNext:
			read = read.next.Load()
		case <-s.Failed():
			return page{}, nil, s.Err()
		}
	}
	return result, read, nil
}

// queryPage returns a page and the commit count of its checkpoint. Without the term of s, that is -1.
func (s *Store) queryPage(request pageRequest) (result page, commitCount int64, err error) {
	query := selectFirstPage
	if request.isDescending {
		query = selectLastPage
	}
	err = s.pools.readers.run(s.context, s.config.Lease, maxStallTimeout, func(ctx context.Context, reader *session) error {
		rows, _ := reader.Query(ctx, query, s.term.id, request.start, request.end, request.rowLimit,
			request.rowLimit*pageSizePerRow) // rows.Err returns the error.
		var row Row
		result.rows, commitCount = nil, -1
		for rows.Next() && rows.Scan(&commitCount, &row.Key, &row.Value) == nil && row.Key != nil {
			result.rows = append(result.rows, row)
		}
		rows.Close()
		return rows.Err()
	})
	if hadFailed := s.hasReadFailed.Swap(err != nil); err != nil && !hadFailed && s.Err() == nil {
		slog.Warn("a read of the database has failed", "error", err)
	}
	if err != nil {
		return page{}, 0, wrapUnavailable(err)
	}
	return buildPage(request, result.rows), commitCount, nil
}

// buildPage returns the page that rows, a result of selectPage in any order, show completely.
func buildPage(request pageRequest, rows []Row) page {
	slices.SortFunc(rows, func(a, b Row) int { return compareRowKey(a, b.Key) })
	if request.isDescending {
		slices.Reverse(rows)
	}
	result := page{request.keyRange, rows}
	count := slices.IndexFunc(rows, func(row Row) bool { return row.Value == nil })
	if count < 0 && len(rows) == request.rowLimit {
		count = len(rows) - 1
	}
	if count >= 0 && request.isDescending {
		result.start, result.rows = buildNextKey(rows[count].Key), rows[:count]
	} else if count >= 0 {
		result.end, result.rows = rows[count].Key, rows[:count]
	}
	if request.isDescending {
		slices.Reverse(result.rows)
	}
	return result
}
