package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

// sendNavigation submits form as a browser does, and returns the target of the redirect.
func sendNavigation(user *testUser, expectedStatus int, path string, form url.Values) string {
	user.Helper()
	request := newFormRequest(path, form)
	request.Header.Set("Sec-Fetch-Mode", "navigate")
	return user.sendRequest(expectedStatus, request).Header().Get("Location")
}

// startRemoval sends the first request of a removal, and returns a function that follows its redirect.
func startRemoval(user *testUser, boardPath string, form url.Values) (followRedirect func(expectedStatus int)) {
	location := sendNavigation(user, http.StatusTemporaryRedirect, boardPath+"/members/remove", form)
	return func(expectedStatus int) { sendNavigation(user, expectedStatus, location, form) }
}

// startOutage makes every call to the cluster fail in the requests of user, until endOutage is called.
func startOutage(cluster *jubileetest.Cluster, user *testUser) (endOutage func()) {
	client, err := cluster.NewClient(jubilee.Options{})
	require.NoError(user, err)
	require.NoError(user, client.Close())
	user.handler = newHandler(client)
	return func() { user.handler = newHandler(cluster.Client) }
}

// requirePostAfterRemoval requires that a post of manager commits, and that member is removed by then.
func requirePostAfterRemoval(manager, member *testUser, path string) {
	manager.Helper()
	manager.postForm(http.StatusSeeOther, path+"/cards", "text", "confidential")
	require.Contains(manager, manager.getPage(http.StatusOK, path), "confidential")
	member.getPage(http.StatusForbidden, path)
}

func TestDoubleClickRemovesTheMember(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	form := ana.loadForm("member", "carl")
	startRemoval(ana, path, form)
	sendNavigation(ana, http.StatusSeeOther, path+"/members/remove", form)
	carl.getPage(http.StatusForbidden, path)
	require.Len(t, ana.cookies, 2, "only the user and the token remain")
}

func TestSimultaneousRemovalsFromTwoBrowsersBothCommit(t *testing.T) {
	_, ana, _, path := startBoard(t)
	ana.postForm(http.StatusSeeOther, path+"/members", "member", "dave")
	otherBrowser, _ := ana.openTab()
	var group sync.WaitGroup
	for _, followRedirect := range []func(int){
		startRemoval(ana, path, ana.loadForm("member", "carl")),
		startRemoval(otherBrowser, path, otherBrowser.loadForm("member", "dave")),
	} {
		group.Go(func() { followRedirect(http.StatusSeeOther) })
	}
	group.Wait()
	require.NotRegexp(t, "carl|dave", ana.getPage(http.StatusOK, path))
}

func TestRemovalCommitsWhenSentAgainAfterFailures(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	page := ana.getPage(http.StatusOK, path)
	for range 3 {
		cluster.InjectUnknownOutcome(false)
		request := newFormRequest(path+"/members/remove", fillForm(page, "member", "carl"))
		page = ana.sendRequest(http.StatusServiceUnavailable, request).Body.String()
	}
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/members/remove", fillForm(page, "member", "carl")))
	carl.getPage(http.StatusForbidden, path)
}

func TestRemovalCommitsIfTheBrowserDropsItsRedirect(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	closedTab, _ := ana.openTab()
	ctx, disconnect := context.WithCancel(t.Context())
	request := newFormRequest(path+"/members/remove", closedTab.loadForm("member", "carl")).WithContext(ctx)
	request.Header.Set("Sec-Fetch-Mode", "navigate")
	disconnect()
	require.True(t, closedTab.sendRequest(http.StatusTemporaryRedirect, request).Flushed)
	carl.getPage(http.StatusForbidden, path)
	requirePostAfterRemoval(ana, carl, path)
}

func TestPostCompletesARemovalThatOnlyTheBrowserHasRecorded(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	form := ana.loadForm("member", "carl")
	endOutage := startOutage(cluster, ana)
	startRemoval(ana, path, form)
	endOutage()

	ana.cookies[userCookie] = "bea"
	ana.postForm(http.StatusSeeOther, "/boards", "title", "Another user of the browser")
	carl.getPage(http.StatusOK, path)
	ana.cookies[userCookie] = "ana"
	requirePostAfterRemoval(ana, carl, path)
	require.Len(t, ana.cookies, 3, "only the user, the token and the saved form remain")
	require.Contains(t, ana.cookies, savedFormCookie)
}

// A browser that restarts keeps only the cookies that have a lifetime.
func TestPendingRemovalOutlivesARestartOfTheBrowser(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	request := newFormRequest(path+"/members/remove", ana.loadForm("member", "carl"))
	endOutage := startOutage(cluster, ana)
	reply := ana.sendRequest(http.StatusServiceUnavailable, request)
	require.Contains(t, reply.Body.String(), "will be completed before your next post")
	endOutage()

	ana.cookies = map[string]string{userCookie: "ana"}
	for _, cookie := range reply.Result().Cookies() {
		if cookie.MaxAge > 0 {
			ana.cookies[cookie.Name] = cookie.Value
		}
	}
	requirePostAfterRemoval(ana, carl, path)
}

func TestRemovalWithAnInvalidTokenIsNotForgotten(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	request := newFormRequest(path+"/members/remove", ana.loadForm("member", "carl"))
	ana.cookies[tokenCookiePrefix+"other"] = "invalid"
	for name, value := range ana.cookies {
		request.AddCookie(&http.Cookie{Name: name, Value: value})
	}
	ana.handler.ServeHTTP(httptest.NewRecorder(), request) // The reply is lost.
	ana.getPage(http.StatusBadRequest, path)
	requirePostAfterRemoval(ana, carl, path)
}

func TestPostFromAnotherBrowserCommitsOnlyAfterAFailedRemoval(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	otherBrowser, _ := ana.openTab()
	for range 2 {
		cluster.InjectUnknownOutcome(true) // The record is stored, and the removal does not start.
	}
	startRemoval(ana, path, ana.loadForm("member", "carl"))(http.StatusServiceUnavailable)
	post := otherBrowser.loadForm("text", "confidential")
	for range 2 {
		cluster.InjectUnknownOutcome(false)
		otherBrowser.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/cards", post))
		require.NotContains(t, carl.getPage(http.StatusOK, path), "confidential")
	}
	requirePostAfterRemoval(otherBrowser, carl, path)
}

func TestPostCommitsAfterARemovalThatCommittedWithAnUnknownOutcome(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	cluster.InjectUnknownOutcome(true) // It applies to the record.
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	cluster.InjectUnknownOutcome(true) // It applies to the removal.
	ana.postForm(http.StatusServiceUnavailable, path+"/cards", "text", "confidential")
	require.NotRegexp(t, "carl|confidential", ana.getPage(http.StatusOK, path))
	requirePostAfterRemoval(ana, carl, path)
	require.Len(t, ana.cookies, 3, "only the user, the token and the saved form remain")
	require.Contains(t, ana.cookies, savedFormCookie)
}

func TestPostFailsWhileAnyShardOfARemovalIsUnreachable(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	client, err := cluster.NewClient(jubilee.Options{DefaultTimeout: 200 * time.Millisecond})
	require.NoError(t, err)
	defer client.Close()
	for _, key := range []string{getBoardListKey("carl"), getAccessListKey(path[len("/boards/"):]), "removals/ana"} {
		removal, post := ana.loadForm("member", "carl"), ana.loadForm("text", key)
		ana.handler = newHandler(client)
		cluster.SetShardReachable(cluster.GetKeyShard(key), false)
		startRemoval(ana, path, removal)
		ana.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/cards", post))
		cluster.SetShardReachable(cluster.GetKeyShard(key), true)
		ana.handler = carl.handler
		require.NotContains(t, ana.getPage(http.StatusOK, path), key)
		requirePostAfterRemoval(ana, carl, path)
		ana.postForm(http.StatusSeeOther, path+"/members", "member", "carl")
	}
}

func TestPostCompletesEveryStoredRemoval(t *testing.T) {
	const removalCount = 120
	cluster, ana, _, path := startBoard(t)
	for index := range removalCount {
		ana.postForm(http.StatusSeeOther, path+"/members", "member", fmt.Sprint("guest", index))
	}
	for index := range removalCount {
		closedTab, _ := ana.openTab()
		cluster.InjectUnknownOutcome(true)
		startRemoval(closedTab, path, closedTab.loadForm("member", fmt.Sprint("guest", index)))
	}
	require.Len(t, findMatches(`<span>(guest\d+) `, ana.getPage(http.StatusOK, path)), removalCount)
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "confidential")
	require.NotContains(t, ana.getPage(http.StatusOK, path), "guest")
	stored, err := cluster.Client.NewSession().Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("removals/ana")})
	require.NoError(t, err)
	require.Empty(t, stored.Items[0].Fields)
}

func TestRemovalBeyondTheCookieLimitIsReportedAsUnrecorded(t *testing.T) {
	const cookieLimit = 32
	cluster, ana, _, path := startBoard(t)
	form := ana.loadForm("", "")
	startOutage(cluster, ana)
	for index := range cookieLimit + 1 {
		form.Set("member", fmt.Sprint("guest", index))
		page := ana.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/members/remove", form)).Body.String()
		require.Contains(t, page, map[bool]string{true: "will be completed", false: "could not be recorded"}[index < cookieLimit])
	}
	require.Len(t, ana.cookies, cookieLimit+2)
}

func TestSlowReplyKeepsThePendingRemovalOfAnotherTab(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	slowTab, deliverReplies := ana.openTab()
	cluster.InjectUnknownOutcome(false)
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	slowTab.postForm(http.StatusSeeOther, path+"/members", "member", "dave")
	cluster.InjectUnknownOutcome(false)
	slowTab.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "dave")
	deliverReplies()
	requirePostAfterRemoval(ana, carl, path)
	require.NotContains(t, ana.getPage(http.StatusOK, path), "dave")
}

func TestRepeatedRemovalDoesNotUndoALaterAddition(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	otherBrowser, _ := ana.openTab()
	startRemoval(ana, path, ana.loadForm("member", "carl"))
	otherBrowser.postForm(http.StatusSeeOther, path+"/members", "member", "carl")
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "welcome back")
	require.Contains(t, carl.getPage(http.StatusOK, path), "welcome back")
}

func TestUnauthorizedRemovalIsReportedOnce(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	startRemoval(carl, path, carl.loadForm("member", "ana"))(http.StatusForbidden)
	carl.postForm(http.StatusSeeOther, path+"/cards", "text", "first")
	startRemoval(carl, path, carl.loadForm("member", "ana"))
	carl.postForm(http.StatusForbidden, path+"/cards", "text", "second")
	carl.postForm(http.StatusSeeOther, path+"/cards", "text", "third")
	require.Equal(t, []string{"third", "first"}, findMatches(`<p>(\w+)</p>`, ana.getPage(http.StatusOK, path)))
}

func TestAdditionCompletesAPendingCardDeletion(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "confidential")
	deletionPath := findMatches(`action="([^"]*/delete)"`, ana.getPage(http.StatusOK, path))[0]
	cluster.InjectUnknownOutcome(false)
	ana.postForm(http.StatusServiceUnavailable, deletionPath, "", "")
	ana.postForm(http.StatusSeeOther, path+"/members", "member", "dave")
	require.NotContains(t, ana.getPage(http.StatusOK, path), "confidential")
}

func TestAdditionFollowsAPendingRemovalOfItsMember(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	cluster.InjectUnknownOutcome(true)
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	ana.postForm(http.StatusSeeOther, path+"/members", "member", "carl")
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "welcome back")
	require.Contains(t, carl.getPage(http.StatusOK, path), "welcome back")
}

func TestDelayedAdditionDoesNotUndoARemoval(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	session, boardID := cluster.Client.NewSession(), path[len("/boards/"):]
	for range 2 {
		tombstone, err := readItem(t.Context(), session, getTombstoneKey(boardID, "carl"))
		require.NoError(t, err)
		ana.postForm(http.StatusSeeOther, path+"/members/remove", "member", "carl")
		_, err = session.Commit(t.Context(), buildMemberAddition("ana", boardID, "carl", tombstone.Version))
		require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	}
}
