//go:build unix

package pgstore

import (
	"errors"
	"strings"
	"testing"

	"example.com/lodestone/internal/testenv"
)

func TestURLWithAPasswordIsRefusedWithoutQuotingIt(t *testing.T) {
	for _, url := range []string{
		"postgres://user:hunter2@127.0.0.1/name", "postgres://user:hun/ter2?hunter2@127.0.0.1/name",
		"postgresql://127.0.0.1/name?password=hunter2", "postgres://127.0.0.1/name?pass%77ord=hunter2",
		"postgres://127.0.0.1/name?sslpassword=hunter2", "host=127.0.0.1 password = hunter2", "hunter2",
		"postgres://127.0.0.1/name?pass%77ord=hunter2&a=%zz", "postgres://user:hunter2", "",
		"postgres://user%3Ahunter2@127.0.0.1/name", "postgres://user:1/name?user=hunter2@127.0.0.1/name",
	} {
		if err := CheckURL(url); !errors.Is(err, ErrConfig) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("CheckURL(%q) = %v, expected ErrConfig without the password", url, err)
		}
	}
	requireNoError(t, CheckURL("postgres://user@127.0.0.1:5432,[::1]:5433/name"))
	requireNoError(t, CheckURL("postgres://127.0.0.1:5432/name?user=app@tenant&sslmode=require"))
	requireNoError(t, CheckURL("postgres://127.0.0.1:5432/name?sslmode=require&user=app%40tenant"))
	requireNoError(t, CheckURL("postgres://app%40tenant@127.0.0.1:5432/name"))
	requireNoError(t, CheckURL("postgres:///name?host=/run/postgresql"))
}

func TestOnlyAnActivatedStoreOfTheSameKeyIsAcquired(t *testing.T) {
	t.Parallel()
	server := testenv.StartPostgres(t)
	config := buildConfig(t, server.GetURL())
	requireRefusal := func(err error, expectedText string) {
		t.Helper()
		if !errors.Is(err, ErrConfig) || !strings.Contains(err.Error(), expectedText) {
			t.Fatalf("error = %v, expected ErrConfig with %q", err, expectedText)
		}
	}
	acquire := func(config Config) error {
		_, err := Acquire(t.Context(), config)
		return err
	}
	stage := func(config Config, id MoveID, key string, err error) error {
		return Stage(t.Context(), config, id, 0, func(yield func(Row, error) bool) {
			if yield(Row{[]byte(key), []byte("1")}, nil) && err != nil {
				yield(Row{}, err)
			}
		})
	}
	otherKey, wrongPassword := config, config
	otherKey.KeyCheck = []byte("other")
	wrongPassword.GetPassword = func() (string, error) { return "hunter2", nil }

	requireRefusal(acquire(wrongPassword), "password authentication failed")
	requireRefusal(acquire(config), "holds no host")
	requireRefusal(Activate(t.Context(), config, MoveID{1}), "another database")
	requireError(t, stage(config, MoveID{1}, "part-a", errUndone), errUndone)
	requireRefusal(acquire(config), "holds no host")
	requireNoError(t, stage(config, MoveID{1}, "part-a", nil))
	requireRefusal(acquire(config), "unfinished")
	requireRefusal(stage(otherKey, MoveID{2}, "part-b", nil), "already holds a host")
	requireNoError(t, stage(config, MoveID{2}, "part-b", nil))
	requireRefusal(Activate(t.Context(), config, MoveID{1}), "another database")
	requireNoError(t, errors.Join(Activate(t.Context(), config, MoveID{2}), Activate(t.Context(), config, MoveID{2})))
	requireRefusal(stage(config, MoveID{3}, "part-c", nil), "already holds a host")
	requireRefusal(acquire(otherKey), "another host")
	s := acquireStore(t, config)
	requireValue(t, s, "part-a", "")
	requireValue(t, s, "part-b", "1")
	server.Execute("UPDATE lodestone_host SET format_version = 3")
	requireRefusal(acquire(buildConfig(t, server.GetURL())), "format version 3")
}

func TestIncompleteLogIsRefused(t *testing.T) {
	server, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), putValue(s, "part-a", "2"), s.Close()))
	server.Execute("DELETE FROM lodestone_log WHERE commit_count = 2")
	_, err := Acquire(t.Context(), config)
	requireError(t, err, ErrConfig)
}
