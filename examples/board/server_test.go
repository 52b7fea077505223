package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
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

func newFormRequest(path, field, value string) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "http://localhost"+path, strings.NewReader(url.Values{field: {value}}.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return request
}

func (u *testUser) postForm(expectedStatus int, path, field, value string) (location string) {
	u.Helper()
	return u.sendRequest(expectedStatus, newFormRequest(path, field, value)).Header().Get("Location")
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

func TestPostCommitsOnlyIfTheUnknownRemovalDid(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	cluster.InjectUnknownOutcome(false)
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	ana.postForm(http.StatusConflict, path+"/cards", "text", "confidential")
	require.NotContains(t, carl.getPage(http.StatusOK, path), "confidential")

	cluster.InjectUnknownOutcome(true)
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "confidential")
	require.NotContains(t, ana.cookies, unknownCommitCookie)
	require.Contains(t, ana.getPage(http.StatusOK, path), "confidential")
	require.NotContains(t, carl.getPage(http.StatusForbidden, path), "confidential")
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

	ana.cookies[tokenCookiePrefix+"other"] = "forged"
	ana.getPage(http.StatusBadRequest, path)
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

	request := newFormRequest(path+"/cards", "text", "forged")
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	ana.sendRequest(http.StatusForbidden, request)
	request = newFormRequest(path+"/cards", "text", "forged")
	request.Host = "other.invalid"
	ana.sendRequest(http.StatusMisdirectedRequest, request)
	require.Contains(t, ana.getPage(http.StatusOK, path), "No cards yet")
	require.ErrorContains(t, serveBoards("", ":8080"), "loopback")
}
