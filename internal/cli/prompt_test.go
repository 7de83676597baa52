package cli

import (
	"bufio"
	"context"
	"errors"
	"strings"
	"testing"
)

func TestInputAfterAPasteAnswersTheNextPrompts(t *testing.T) {
	reader := bufio.NewReader(strings.NewReader("text\r\x04\x04\rwrong\x15pa\x04ssé\x7f\r\ny\n\x03"))
	if text, err := readRawText(reader, 100); string(text) != "text\n" || err != nil {
		t.Fatalf("the paste is %q with error %v, expected %q", text, err, "text\n")
	}
	for _, expected := range []string{"pass", "y"} {
		if line, err := readRawLine(reader); string(line) != expected || err != nil {
			t.Errorf("the line is %q with error %v, expected %q", line, err, expected)
		}
	}
	if _, err := readRawLine(reader); !errors.Is(err, context.Canceled) {
		t.Errorf("Ctrl-C gives error %v, expected %v", err, context.Canceled)
	}
}
