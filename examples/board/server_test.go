package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/jubileetest"
)

// testUser sends requests to the application, and keeps its cookies.
type testUser struct {
	*testing.T
	handler http.Handler
	cookies map[string]string
}

func (u *testUser) sendRequest(expectedStatus int, request *http.Request) *httptest.ResponseRecorder {
	u.Helper()
	for name, value := range u.cookies {
		request.AddCookie(&http.Cookie{Name: name, Value: value})
	}
	recorder := httptest.NewRecorder()
	u.handler.ServeHTTP(recorder, request)
	require.Equal(u, expectedStatus, recorder.Code, recorder.Body)
	for _, cookie := range recorder.Result().Cookies() {
		if u.cookies[cookie.Name] = cookie.Value; cookie.MaxAge < 0 {
			delete(u.cookies, cookie.Name)
		}
	}
	return recorder
}

var hiddenFieldPattern = regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`)

// fillForm returns the hidden fields of page, and field with value.
func fillForm(page, field, value string) url.Values {
	form := url.Values{field: {value}}
	for _, match := range hiddenFieldPattern.FindAllStringSubmatch(page, -1) {
		form.Set(match[1], match[2])
	}
	return form
}

func (u *testUser) loadForm(field, value string) url.Values {
	return fillForm(u.getPage(http.StatusOK, "/"), field, value)
}

func newFormRequest(path string, form url.Values) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "http://localhost"+path, strings.NewReader(form.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return request
}

func (u *testUser) postForm(expectedStatus int, path, field, value string) (location string) {
	u.Helper()
	return u.sendRequest(expectedStatus, newFormRequest(path, u.loadForm(field, value))).Header().Get("Location")
}

func (u *testUser) getPage(expectedStatus int, path string) string {
	u.Helper()
	return u.sendRequest(expectedStatus, httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil)).Body.String()
}

// startBoard returns the manager ana and the member carl of the board at path.
func startBoard(t *testing.T) (cluster *jubileetest.Cluster, ana, carl *testUser, path string) {
	cluster = jubileetest.NewCluster(t, jubileetest.Options{})
	ana = &testUser{t, newHandler(cluster.Client), map[string]string{userCookie: "ana"}}
	carl = &testUser{t, ana.handler, map[string]string{userCookie: "carl"}}
	path = ana.postForm(http.StatusSeeOther, "/boards", "title", "Launch")
	ana.postForm(http.StatusSeeOther, path+"/members", "member", "carl")
	return cluster, ana, carl, path
}

func TestRolesLimitChanges(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	carl.postForm(http.StatusSeeOther, path+"/cards", "text", "first")
	carl.postForm(http.StatusForbidden, path+"/members/remove", "member", "ana")
	carl.postForm(http.StatusForbidden, path+"/members", "member", "eve")
	carl.postForm(http.StatusForbidden, path+"/cards/"+generateID()+"/delete", "", "")
	require.Contains(t, carl.getPage(http.StatusOK, "/"), "Launch")
	ana.postForm(http.StatusSeeOther, path+"/members/remove", "member", "carl")
	carl.postForm(http.StatusForbidden, path+"/cards", "text", "second")
	require.NotContains(t, carl.getPage(http.StatusOK, "/"), "Launch")
}

func TestTokenCookiesAreVerifiedAndMerged(t *testing.T) {
	_, ana, _, path := startBoard(t)
	slowTab := &testUser{t, ana.handler, maps.Clone(ana.cookies)}
	slowTab.getPage(http.StatusOK, path)
	ana.postForm(http.StatusSeeOther, path+"/members/remove", "member", "carl")
	maps.Copy(ana.cookies, slowTab.cookies)
	require.Len(t, ana.cookies, 3, "the late reply must not replace the token of the removal")
	ana.getPage(http.StatusOK, path)
	require.Len(t, ana.cookies, 2)

	expectedValues := slices.Collect(maps.Values(ana.cookies))
	ana.cookies[tokenCookiePrefix+"other"] = "forged"
	ana.getPage(http.StatusBadRequest, path)
	const timestampPrefixLength = 12
	for _, value := range ana.cookies {
		prefix := value[:min(len(value), timestampPrefixLength)]
		require.True(t, slices.ContainsFunc(expectedValues, func(expected string) bool { return strings.HasPrefix(expected, prefix) }), "the valid cookie must keep its history")
	}
	ana.getPage(http.StatusOK, path)
}

func TestBadRequestsAreRefused(t *testing.T) {
	_, ana, _, path := startBoard(t)
	for _, text := range []string{" ", "\xff", strings.Repeat("x", maxCardLength+1), strings.Repeat("x", maxFormBytes)} {
		ana.postForm(http.StatusBadRequest, path+"/cards", "text", text)
	}
	ana.postForm(http.StatusBadRequest, path+"/members", "member", "a/b")
	ana.postForm(http.StatusBadRequest, path+"/members/remove", "member", "ana")
	ana.getPage(http.StatusBadRequest, "/boards/a%2Fb")
	ana.sendRequest(http.StatusBadRequest, newFormRequest(path+"/cards", url.Values{"text": {"no hidden fields"}}))

	request := newFormRequest(path+"/cards", ana.loadForm("text", "forged"))
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	ana.sendRequest(http.StatusForbidden, request)
	request = newFormRequest(path+"/cards", ana.loadForm("text", "forged"))
	request.Host = "other.invalid"
	ana.sendRequest(http.StatusMisdirectedRequest, request)
	require.Contains(t, ana.getPage(http.StatusOK, path), "No cards yet")
	require.ErrorContains(t, serveBoards("", ":8080"), "loopback")
}

func TestDuplicateSubmissionDoesNotUndoALaterChange(t *testing.T) {
	_, ana, _, path := startBoard(t)
	addition := ana.loadForm("member", "mallory")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/members", addition))
	ana.postForm(http.StatusSeeOther, path+"/members/remove", "member", "mallory")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/members", addition))
	require.NotContains(t, ana.getPage(http.StatusOK, path), "mallory")

	addition.Set("member", "trent") // The same page with other content is no duplicate.
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/members", addition))
	require.Contains(t, ana.getPage(http.StatusOK, path), "trent")
}

func TestDraftOfAnUnknownOutcomeCommitsOnce(t *testing.T) {
	for _, shouldCommit := range []bool{true, false} {
		cluster, ana, _, path := startBoard(t)
		cluster.InjectUnknownOutcome(shouldCommit)
		page := ana.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/cards", ana.loadForm("text", "agenda"))).Body.String()
		require.Contains(t, page, "agenda</textarea>")
		ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", fillForm(page, "text", "agenda")))
		require.Equal(t, 1, strings.Count(ana.getPage(http.StatusOK, path), "agenda"))
	}
}
