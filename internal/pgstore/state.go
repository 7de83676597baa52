package pgstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// timelineExpression changes with a promotion, a point-in-time recovery, an upgrade and the restore of a dump.
const timelineExpression = `concat_ws('/', (SELECT system_identifier FROM pg_control_system()),
	` + walTimelineExpression + `, (SELECT oid FROM pg_database WHERE datname = current_database()),
	'lodestone_terms'::regclass::oid)`

// isSynchronousExpression is true if each commit, and so each takeover, awaits a replica.
const isSynchronousExpression = `current_setting('synchronous_standby_names') <> ''`

// isRestoredExpression is false while a dump is being restored, which creates the primary key of a table after its rows.
const isRestoredExpression = `(
	SELECT count(*) = 5 FROM pg_index WHERE indisprimary AND indrelid IN ('lodestone_host'::regclass,
		'lodestone_terms'::regclass, 'lodestone_checkpoint'::regclass, 'lodestone_log'::regclass, 'lodestone_rows'::regclass))`

const selectState = `
	SELECT format_version, key_check, is_staged, renewal_count, lease_ms, loss_term, t.term, id, timeline,
		greatest(commit_count, ` + lastCommitExpression + `),
		coalesce((SELECT commit_count FROM lodestone_terms WHERE term = $1 AND id = $2), -1),
		start_time, coalesce((SELECT start_time FROM lodestone_terms WHERE term = loss_term + 1 AND loss_term > 0), 'epoch'),
		` + isSynchronousExpression + `, ` + isRestoredExpression + `, ` + timelineExpression + `
	FROM lodestone_host h JOIN lodestone_terms t USING (term)`

// leaseState changes with each renewal.
type leaseState struct{ termID, renewalCount int64 }

// state is what a standby reads in one poll.
type state struct {
	leaseState
	term, commitCount, lossTerm int64
	lease                       time.Duration
	// termTimeline is the timeline on which the term began.
	termTimeline string
	// ownCommitCount is the stored commit count of the term of the standby's position, or -1 if that term is missing.
	ownCommitCount int64
	// gapTime is the start of the term after lossTerm, or 0. Both times are in the form of position.ServerTime.
	gapTime, serverTime int64
	isSynchronous       bool
}

func (s *standby) readState(ctx context.Context) (current state, err error) {
	var version, leaseMilliseconds int64
	var keyCheck []byte
	var isStaged, isRestored bool
	var timeline string
	var termTime, gapTime time.Time
	err = s.runStatement(ctx, func(ctx context.Context) error {
		return s.session.QueryRow(ctx, selectState, s.position.Term, s.position.TermID).Scan(
			&version, &keyCheck, &isStaged, &current.renewalCount, &leaseMilliseconds, &current.lossTerm, &current.term,
			&current.termID, &current.termTimeline, &current.commitCount, &current.ownCommitCount, &termTime, &gapTime,
			&current.isSynchronous, &isRestored, &timeline)
	})
	current.gapTime, current.serverTime = gapTime.UnixMicro(), max(gapTime.UnixMicro(), termTime.UnixMicro())
	if current.termID == s.position.TermID {
		current.ownCommitCount = current.commitCount
	}
	current.lease = time.Duration(leaseMilliseconds) * time.Millisecond
	switch {
	case isNoRows(err):
		err = errNoHost
	case err != nil:
	case version < stagedFormatVersion || version > maxFormatVersion:
		err = fmt.Errorf("%w: the tables have format version %d, expected at most %d", errContent, version, maxFormatVersion)
	case !bytes.Equal(keyCheck, s.config.KeyCheck):
		err = fmt.Errorf("%w: the database holds another host than that of the key file", errContent)
	case isStaged:
		err = fmt.Errorf("%w: the move is unfinished; run 'lodestone wallet move-to-database' again", errContent)
	case !isRestored:
		err = errors.New("a table lacks its primary key, as during the restore of a dump")
	default:
		acceptedConfigs.LoadOrStore(s.config.getIdentity(), true)
		err = compareTimelines(timeline, s.timeline)
	}
	return current, err
}

func (s *session) readTimeline(ctx context.Context) (timeline string, err error) {
	err = s.QueryRow(ctx, "SELECT "+timelineExpression, pgx.QueryExecModeExec).Scan(&timeline)
	return timeline, err
}

func compareTimelines(current, expected string) error {
	if current != expected {
		return fmt.Errorf("the database has the timeline %s, expected %s", current, expected)
	}
	return nil
}
