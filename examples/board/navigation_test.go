package main

import (
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// findMatches returns the first group of each match of pattern.
func findMatches(pattern, page string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(page, -1) {
		groups = append(groups, html.UnescapeString(match[1]))
	}
	return groups
}

func TestPagesListEveryRowOnce(t *testing.T) {
	for _, rowCount := range []int{pageSize, 2*pageSize + 1} {
		_, ana, _, path := startBoard(t)
		var expected []string
		form := ana.loadForm("", "")
		for index := range rowCount {
			name := fmt.Sprintf("row%03d", index)
			expected = append(expected, name)
			for field, target := range map[string]string{"text": path + "/cards", "member": path + "/members", "title": "/boards"} {
				form.Set(field, name)
				ana.sendRequest(http.StatusSeeOther, newFormRequest(target, form))
				form.Del(field)
			}
		}
		for _, list := range []struct {
			path, rowPattern, linkText string
			otherRowCount              int
		}{
			{path, `<p>(row\d+)</p>`, "Older cards", 0},
			{path, `<span>(row\d+) `, "Next members", 2},
			{"/", `>(row\d+)</a>`, "Older boards", 1},
		} {
			var actual []string
			pageCount := 0
			for links := []string{list.path}; len(links) > 0; pageCount++ {
				page := ana.getPage(http.StatusOK, links[0])
				actual = append(actual, findMatches(list.rowPattern, page)...)
				links = findMatches(`href="([^"]*)">`+list.linkText, page)
			}
			require.Equal(t, expected, slices.Sorted(slices.Values(actual)), list.linkText)
			require.Equal(t, (rowCount+list.otherRowCount+pageSize-1)/pageSize, pageCount, list.linkText)
		}
	}
}

func TestMalformedCursorsAreRefused(t *testing.T) {
	_, ana, _, path := startBoard(t)
	for _, address := range []string{path + "?after_card=1", path + "?after_member=%ff", "/?after_board=x"} {
		require.Contains(t, ana.getPage(http.StatusBadRequest, address), "in the address is malformed")
	}
}

func TestSignInReturnsOnlyToAPageOfThisSite(t *testing.T) {
	_, ana, _, path := startBoard(t)
	for address, expected := range map[string]string{
		path:                               path,
		path + "?source=a&after_member=bo": path + "?after_member=bo",
		path + "?after_member=//a.invalid": path,
		"":                                 "/",
		"//other.invalid":                  "/",
		"/\\other.invalid":                 "/",
		"/\t/other.invalid":                "/",
		"https://other.invalid" + path:     "/",
		path + "/../../..//other.invalid":  "/",
		path + "\n":                        "/",
		"/sign-out":                        "/",
	} {
		form := fillForm("", "return_path", address)
		form.Set("name", "ana")
		require.Equal(t, expected, ana.sendRequest(http.StatusSeeOther, newFormRequest("/sign-in", form)).Header().Get("Location"), address)
	}
}

func TestRefusedSignInKeepsTheDirectLink(t *testing.T) {
	_, ana, _, path := startBoard(t)
	clear(ana.cookies)
	page := ana.getPage(http.StatusOK, path)
	page = ana.sendRequest(http.StatusBadRequest, newFormRequest("/sign-in", fillForm(page, "name", "Ana Díaz"))).Body.String()
	require.Equal(t, path, ana.sendRequest(http.StatusSeeOther, newFormRequest("/sign-in", fillForm(page, "name", "ana"))).Header().Get("Location"))
}

func TestEveryAddressLeadsToAPage(t *testing.T) {
	_, ana, _, path := startBoard(t)
	for address, expected := range map[string]string{
		path + "/": path, path + "/cards": path, path + "/members/remove?after_member=bo": path + "?after_member=bo",
		"/boards": "/", "/sign-in": "/", "/sign-out": "/",
	} {
		reply := ana.sendRequest(http.StatusSeeOther, httptest.NewRequest(http.MethodGet, "http://localhost"+address, nil))
		require.Equal(t, expected, reply.Header().Get("Location"), address)
	}
	require.Contains(t, ana.getPage(http.StatusNotFound, "/absent"), "Back to your boards")
}
