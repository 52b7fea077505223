package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strconv"
	"strings"
)

// target is the statement or case clause that follows a directive.
type target struct {
	file      *sourceFile
	statement ast.Stmt
}

// applyOperator returns the rewrites of a directive. The simulation's page in docs describes the operators.
func (t target) applyOperator(operator, argument string) ([]rewrite, error) {
	switch operator {
	case "skip":
		return t.skipStatement(argument)
	case "before":
		return t.rewriteStatement(insertBefore, argument)
	case "after":
		return t.rewriteStatement(insertAfter, argument)
	case "true", "false":
		return t.forceValue(operator, argument)
	case "and":
		return t.rewriteCondition(func(original string) string { return "(" + original + ") && (" + argument + ")" })
	case "or":
		return t.rewriteCondition(func(original string) string { return original + " || " + argument })
	case "drop":
		return t.dropArgument(argument)
	case "replace":
		return t.replaceText(argument)
	}
	return nil, fmt.Errorf("unknown operator %q", operator)
}

func (t target) rewriteStatement(kind rewriteKind, code string) ([]rewrite, error) {
	switch t.statement.(type) {
	case *ast.CaseClause, *ast.CommClause:
		return nil, errors.New("only the condition of a case clause can be mutated")
	}
	return []rewrite{{kind, t.statement, code}}, nil
}

func (t target) rewriteCondition(buildCode func(original string) string) ([]rewrite, error) {
	var candidates []ast.Expr
	switch statement := t.statement.(type) {
	case *ast.ReturnStmt:
		candidates = statement.Results
	case *ast.AssignStmt:
		candidates = statement.Rhs
	default:
		candidates = t.listBranchConditions()
	}
	if len(candidates) != 1 {
		return nil, fmt.Errorf("the statement has %d conditions instead of 1", len(candidates))
	}
	condition := candidates[0]
	return []rewrite{{replaceBoolean, condition, buildCode(t.file.getText(condition.Pos(), condition.End()))}}, nil
}

func (t target) skipStatement(argument string) ([]rewrite, error) {
	if argument == "" {
		return t.rewriteStatement(replaceStatement, "")
	}
	branch, isIf := t.statement.(*ast.IfStmt)
	if argument != "init" || !isIf || branch.Init == nil {
		return nil, fmt.Errorf("the statement has no part %q to skip", argument)
	}
	return t.replaceNode(branch.Init, "")
}

// forceValue replaces the condition, the result of a function literal, or operands of && and || with value.
func (t target) forceValue(value, selector string) ([]rewrite, error) {
	switch selector {
	case "":
		return t.rewriteCondition(func(string) string { return value })
	case "predicate":
		for _, node := range t.listHeaderNodes()[1:] {
			if result, isReturn := node.(*ast.ReturnStmt); isReturn {
				return target{t.file, result}.forceValue(value, "")
			}
		}
		return nil, errors.New("the statement has no function literal with a result")
	}
	operands, err := selectExpressions(t.listOperands(), selector)
	var rewrites []rewrite
	for _, operand := range operands {
		rewrites = append(rewrites, rewrite{replaceBoolean, operand, value})
	}
	return rewrites, err
}

// dropArgument removes the arguments that selector names from the first call of min, max or append.
func (t target) dropArgument(selector string) ([]rewrite, error) {
	for _, node := range t.listHeaderNodes() {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		function := t.file.getText(call.Pos(), call.Lparen)
		if function != "min" && function != "max" && function != "append" {
			continue
		}
		dropped, err := selectExpressions(call.Args, selector)
		if err != nil {
			return nil, err
		}
		var kept []string
		for _, argument := range call.Args {
			if !slices.Contains(dropped, argument) {
				kept = append(kept, t.file.getText(argument.Pos(), argument.End()))
			}
		}
		return t.replaceNode(call, function+"("+strings.Join(kept, ", ")+")")
	}
	return nil, errors.New("the statement has no call of min, max or append")
}

// selectExpressions resolves a selector such as "1,3 of 4". The total detects an expression that was added or
// removed after the directive was written.
func selectExpressions(expressions []ast.Expr, selector string) ([]ast.Expr, error) {
	ordinals, hasTotal := strings.CutSuffix(selector, fmt.Sprintf(" of %d", len(expressions)))
	if !hasTotal {
		return nil, fmt.Errorf("the selector %q must end with \"of %d\"", selector, len(expressions))
	}
	var selected []ast.Expr
	for text := range strings.SplitSeq(ordinals, ",") {
		ordinal, err := strconv.Atoi(text)
		if err != nil || ordinal < 1 || ordinal > len(expressions) {
			return nil, fmt.Errorf("%q is not a number from 1 to %d", text, len(expressions))
		}
		selected = append(selected, expressions[ordinal-1])
	}
	return selected, nil
}

// replaceText resolves "OLD => NEW". OLD must equal exactly one syntax node, apart from white space.
func (t target) replaceText(argument string) ([]rewrite, error) {
	original, replacement, hasArrow := strings.Cut(argument, " => ")
	if !hasArrow {
		return nil, fmt.Errorf("the argument %q must have the form OLD => NEW", argument)
	}
	matches := slices.DeleteFunc(t.listHeaderNodes(), func(node ast.Node) bool {
		return removeWhiteSpace(t.file.getText(node.Pos(), node.End())) != removeWhiteSpace(original)
	})
	// A call and its expression statement have the same text.
	matches = slices.CompactFunc(matches, func(a, b ast.Node) bool { return a.Pos() == b.Pos() })
	if len(matches) != 1 {
		return nil, fmt.Errorf("the statement contains %q %d times instead of once", original, len(matches))
	}
	expression, err := parser.ParseExpr(replacement)
	if _, isBinary := expression.(*ast.BinaryExpr); isBinary && err == nil {
		replacement = "(" + replacement + ")"
	}
	return t.replaceNode(matches[0], replacement)
}

func removeWhiteSpace(text string) string { return strings.Join(strings.Fields(text), "") }

// replaceNode rewrites the boolean expression that contains node, or else the statement. A switch between two
// variants of those needs no type information.
func (t target) replaceNode(node ast.Node, replacement string) ([]rewrite, error) {
	buildCode := func(start, end token.Pos) string {
		return t.file.getText(start, node.Pos()) + replacement + t.file.getText(node.End(), end)
	}
	for _, boolean := range slices.Concat(t.listOperands(), t.listBranchConditions()) {
		if boolean.Pos() <= node.Pos() && node.End() <= boolean.End() {
			return []rewrite{{replaceBoolean, boolean, buildCode(boolean.Pos(), boolean.End())}}, nil
		}
	}
	// The variables of a declaration must stay in scope, so it runs unchanged and an assignment follows it.
	if declaration, isAssignment := t.statement.(*ast.AssignStmt); isAssignment && declaration.Tok == token.DEFINE {
		valuesStart := declaration.Rhs[0].Pos()
		if node.Pos() < valuesStart {
			return nil, errors.New("only the values of a declaration can be replaced")
		}
		variables := t.file.getText(declaration.Pos(), declaration.TokPos)
		return t.rewriteStatement(insertAfter, variables+"= "+buildCode(valuesStart, declaration.End()))
	}
	return t.rewriteStatement(replaceStatement, buildCode(t.statement.Pos(), t.statement.End()))
}

// listHeaderNodes returns the nodes of the statement in preorder, without its body and its else branch.
func (t target) listHeaderNodes() []ast.Node {
	headerEnd := t.statement.End()
	switch statement := t.statement.(type) {
	case *ast.IfStmt:
		headerEnd = statement.Body.Pos()
	case *ast.ForStmt:
		headerEnd = statement.Body.Pos()
	case *ast.RangeStmt:
		headerEnd = statement.Body.Pos()
	case *ast.SwitchStmt:
		headerEnd = statement.Body.Pos()
	case *ast.CaseClause:
		headerEnd = statement.Colon
	}
	nodes := slices.Collect(ast.Preorder(t.statement))
	return slices.DeleteFunc(nodes, func(node ast.Node) bool { return node.Pos() >= headerEnd })
}

// listBranchConditions returns the conditions of an if statement, a for statement or a case clause.
func (t target) listBranchConditions() []ast.Expr {
	switch statement := t.statement.(type) {
	case *ast.IfStmt:
		return []ast.Expr{statement.Cond}
	case *ast.ForStmt:
		if statement.Cond != nil {
			return []ast.Expr{statement.Cond}
		}
	case *ast.CaseClause:
		return statement.List
	}
	return nil
}

// listOperands returns the operands of && and || that are no such operation themselves, from left to right.
// The expressions of a case clause count as operands of ||.
func (t target) listOperands() []ast.Expr {
	var operands []ast.Expr
	if conditions := t.listBranchConditions(); len(conditions) > 1 {
		operands = slices.Clone(conditions)
	}
	for _, node := range t.listHeaderNodes() {
		if binary, isBinary := node.(*ast.BinaryExpr); isBinary && isLogicalOperation(binary) {
			operands = append(operands, binary.X, binary.Y)
		}
	}
	operands = slices.DeleteFunc(operands, isLogicalOperation)
	slices.SortFunc(operands, func(a, b ast.Expr) int { return int(a.Pos() - b.Pos()) })
	return operands
}

func isLogicalOperation(expression ast.Expr) bool {
	binary, isBinary := ast.Unparen(expression).(*ast.BinaryExpr)
	return isBinary && (binary.Op == token.LAND || binary.Op == token.LOR)
}
