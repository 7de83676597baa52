package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/scanner"
	"go/token"
	"slices"
	"strings"
)

// target is the node after a marker.
type target struct {
	node   ast.Node
	source []byte
	// base is the position of source's first byte.
	base token.Pos
}

// buildEdit returns the edit of a marker. The edits other than replace keep the original code,
// so that its variables and imports stay in use.
func (t target) buildEdit(operator, argument string) (edit, error) {
	switch operator {
	case "drop":
		return t.wrapNode(t.node, "if false {\n%s\n}"), nil
	case "true":
		return t.forceOperand(argument, "(true || (%s))")
	case "false":
		return t.forceOperand(argument, "(false && (%s))")
	case "replace":
		original, replacement, hasArrow := strings.Cut(argument, "=>")
		if !hasArrow {
			return edit{}, errors.New("expected OLD => NEW")
		}
		start, end, err := t.findFragment(original)
		return edit{int(start - t.base), int(end - t.base), replacement}, err
	}
	return edit{}, fmt.Errorf("unknown operator %q, expected drop, true, false or replace", operator)
}

func (t target) wrapNode(node ast.Node, format string) edit {
	start, end := int(node.Pos()-t.base), int(node.End()-t.base)
	return edit{start, end, fmt.Sprintf(format, t.source[start:end])}
}

// forceOperand applies format to the innermost condition, or operand of && or ||, that contains fragment.
// With an empty fragment it applies format to the node's condition.
func (t target) forceOperand(fragment, format string) (edit, error) {
	operand := getCondition(t.node)
	if fragment != "" {
		start, end, err := t.findFragment(fragment)
		if err != nil {
			return edit{}, err
		}
		operand = nil
		for node := range ast.Preorder(t.node) {
			for _, candidate := range listOperands(node) {
				if candidate != nil && candidate.Pos() <= start && end <= candidate.End() {
					operand = candidate
				}
			}
		}
	}
	if operand == nil {
		return edit{}, errors.New("the next statement has no such condition")
	}
	return t.wrapNode(operand, format), nil
}

func listOperands(node ast.Node) []ast.Expr {
	if binary, ok := node.(*ast.BinaryExpr); ok && (binary.Op == token.LAND || binary.Op == token.LOR) {
		return []ast.Expr{binary.X, binary.Y}
	}
	return []ast.Expr{getCondition(node)}
}

// getCondition returns the expression that node tests, returns or assigns, or nil unless there is exactly one.
func getCondition(node ast.Node) ast.Expr {
	var expressions []ast.Expr
	switch statement := node.(type) {
	case *ast.IfStmt:
		return statement.Cond
	case *ast.ForStmt:
		return statement.Cond
	case *ast.CaseClause:
		expressions = statement.List
	case *ast.ReturnStmt:
		expressions = statement.Results
	case *ast.AssignStmt:
		expressions = statement.Rhs
	}
	if len(expressions) != 1 {
		return nil
	}
	return expressions[0]
}

// findFragment returns the range of the one occurrence of fragment's tokens in the node, outside its blocks.
func (t target) findFragment(fragment string) (start, end token.Pos, err error) {
	expected := scanTokens([]byte(fragment), 0)
	tokens := scanTokens(t.source[t.node.Pos()-t.base:t.node.End()-t.base], t.node.Pos())
	matchCount := 0
	for index := 0; len(expected) > 0 && index+len(expected) <= len(tokens); index++ {
		window := tokens[index : index+len(expected)]
		isEqual := slices.EqualFunc(window, expected, func(a, b sourceToken) bool { return a.text == b.text })
		if isEqual && !isInBlock(t.node, window[0].position) {
			last := window[len(window)-1]
			start, end = window[0].position, last.position+token.Pos(len(last.text))
			matchCount++
		}
	}
	if matchCount != 1 {
		return 0, 0, fmt.Errorf("the next statement contains %q %d times, expected once", fragment, matchCount)
	}
	return start, end, nil
}

// isInBlock reports whether position is in a block that node controls.
func isInBlock(node ast.Node, position token.Pos) bool {
	switch statement := node.(type) {
	case *ast.IfStmt:
		return position >= statement.Body.Pos() &&
			(position < statement.Body.End() || isInBlock(statement.Else, position))
	case *ast.ForStmt:
		return position >= statement.Body.Pos()
	case *ast.RangeStmt:
		return position >= statement.Body.Pos()
	case *ast.SwitchStmt:
		return position >= statement.Body.Pos()
	case *ast.CaseClause:
		return position > statement.Colon
	case *ast.BlockStmt:
		return true
	}
	return false
}

type sourceToken struct {
	position token.Pos
	text     string
}

// scanTokens returns the tokens of source, which starts at base, without comments and line ends.
func scanTokens(source []byte, base token.Pos) []sourceToken {
	file := token.NewFileSet().AddFile("", -1, len(source))
	var lexer scanner.Scanner
	lexer.Init(file, source, nil, 0)
	var tokens []sourceToken
	for {
		position, kind, literal := lexer.Scan()
		if kind == token.EOF {
			return tokens
		}
		if literal != "\n" {
			tokens = append(tokens, sourceToken{base + token.Pos(file.Offset(position)),
				cmp.Or(literal, kind.String())})
		}
	}
}
