package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// openTab returns a user whose replies change the cookies of u only when deliverReplies is called.
func (u *testUser) openTab() (tab *testUser, deliverReplies func()) {
	sentCookies := maps.Clone(u.cookies)
	tab = &testUser{u.T, u.handler, maps.Clone(u.cookies)}
	return tab, func() {
		maps.DeleteFunc(u.cookies, func(name, _ string) bool { return sentCookies[name] != "" && tab.cookies[name] == "" })
		for name, value := range tab.cookies {
			if value != sentCookies[name] {
				u.cookies[name] = value
			}
		}
	}
}

func TestPostDependsOnEveryUnknownRemoval(t *testing.T) {
	for _, secondStatus := range []int{http.StatusServiceUnavailable, http.StatusSeeOther} {
		cluster, ana, carl, path := startBoard(t)
		cluster.InjectUnknownOutcome(true)
		ana.postForm(http.StatusServiceUnavailable, path+"/members", "member", "dave")
		slowTab, deliverReplies := ana.openTab()
		cluster.InjectUnknownOutcome(false)
		ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
		if secondStatus == http.StatusServiceUnavailable {
			cluster.InjectUnknownOutcome(true)
		}
		slowTab.postForm(secondStatus, path+"/members/remove", "member", "dave")
		deliverReplies()
		ana.postForm(http.StatusConflict, path+"/cards", "text", "confidential")
		require.NotContains(t, carl.getPage(http.StatusOK, path), "confidential")
	}
}

func TestSavedFormIsReportedAsSavedAfterItsIDHasExpired(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	form := ana.loadForm("text", "agenda")
	cluster.InjectUnknownOutcome(true)
	ana.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/cards", form))
	idTimePattern := regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}-7)`)
	for name, value := range maps.Clone(ana.cookies) {
		delete(ana.cookies, name)
		ana.cookies[idTimePattern.ReplaceAllString(name, "01000000$1")] = idTimePattern.ReplaceAllString(value, "01000000$1")
	}
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	require.Equal(t, 1, strings.Count(ana.getPage(http.StatusOK, path), "agenda"))
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "minutes")
}

func TestDuplicateOfASavedFormKeepsALostRemovalUnreported(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	form := ana.loadForm("text", "agenda")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	cluster.InjectUnknownOutcome(false)
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	ana.postForm(http.StatusConflict, path+"/cards", "text", "confidential")
}

func TestFailedRequestDoesNotDenyASavedChange(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	form := ana.loadForm("text", "agenda")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	cluster.Client.Close()
	require.Contains(t, ana.getPage(http.StatusServiceUnavailable, path), "This page could not be loaded.")
	require.Contains(t, ana.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/cards", form)).Body.String(), "it may be saved")
}

func TestDraftIsShownOnlyToItsUser(t *testing.T) {
	_, browser, _, path := startBoard(t)
	form := browser.loadForm("text", "confidential")
	for _, user := range []string{"carl", ""} {
		browser.cookies[userCookie] = user
		require.NotContains(t, browser.sendRequest(http.StatusConflict, newFormRequest(path+"/cards", form)).Body.String(), "confidential")
	}
	for _, user := range []string{"carl", "ana"} {
		browser.cookies = map[string]string{userCookie: user, tokenCookiePrefix + "other": "forged"}
		page := browser.sendRequest(http.StatusBadRequest, newFormRequest(path+"/cards", form)).Body.String()
		require.Equal(t, user == "ana", strings.Contains(page, "confidential"), user)
	}
}

func TestOldTabDoesNotSignOutTheNextUser(t *testing.T) {
	_, browser, _, _ := startBoard(t)
	oldForm := browser.loadForm("", "")
	browser.postForm(http.StatusSeeOther, "/sign-in", "name", "bea")
	browser.sendRequest(http.StatusSeeOther, newFormRequest("/sign-out", oldForm))
	browser.postForm(http.StatusBadRequest, "/sign-in", "name", "Ana Díaz")
	require.Equal(t, "bea", browser.cookies[userCookie])
}

func TestTextMustBeVisibleAndKeepsItsIndentation(t *testing.T) {
	_, ana, _, path := startBoard(t)
	ana.postForm(http.StatusBadRequest, "/boards", "title", "\u200b")
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", " \r\n  first\r\n  second ")
	require.Contains(t, ana.getPage(http.StatusOK, path), "<p>  first\n  second</p>")
}

func TestErrorPageNamesTheChangeAndLinksToItsBoard(t *testing.T) {
	_, _, carl, path := startBoard(t)
	for suffix, expected := range map[string]string{"/members": "Add a member", "/members/remove": "Remove a member", "/cards/" + generateID() + "/delete": "Delete a card"} {
		page := carl.sendRequest(http.StatusForbidden, newFormRequest(path+suffix, carl.loadForm("member", "eve"))).Body.String()
		require.Contains(t, page, expected)
		require.Contains(t, page, `href="`+path+`"`)
	}
}

func TestPostDependsOnARemovalWhoseReplyTheBrowserNeverGets(t *testing.T) {
	for isSent, expectedStatus := range map[bool]int{true: http.StatusSeeOther, false: http.StatusConflict} {
		_, ana, _, path := startBoard(t)
		form := ana.loadForm("member", "carl")
		navigate := func(user *testUser, expectedStatus int, path string) string {
			return sendNavigation(user, expectedStatus, path, form)
		}
		location := navigate(ana, http.StatusTemporaryRedirect, path+"/members/remove")
		if closedTab, _ := ana.openTab(); isSent {
			navigate(closedTab, http.StatusSeeOther, location)
		}
		ana.postForm(expectedStatus, path+"/cards", "text", "confidential")
		require.NotEqual(t, location, navigate(ana, http.StatusTemporaryRedirect, location), "a reload takes a new ID")
	}
}

func TestPostDependsOnARemovalWhoseRedirectTheBrowserDrops(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	page := ana.getPage(http.StatusOK, "/")
	sendRemoval := func(user *testUser, expectedStatus int, path string) string {
		return sendNavigation(user, expectedStatus, path, fillForm(page, "member", "carl"))
	}
	closedTab, _ := ana.openTab()
	sendRemoval(closedTab, http.StatusTemporaryRedirect, path+"/members/remove")
	errorPage := ana.sendRequest(http.StatusConflict, newFormRequest(path+"/cards", fillForm(page, "text", "confidential"))).Body.String()
	require.NotContains(t, carl.getPage(http.StatusOK, path), "confidential")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", fillForm(errorPage, "text", "public")))

	sendRemoval(ana, http.StatusSeeOther, sendRemoval(ana, http.StatusTemporaryRedirect, path+"/members/remove")) // A second click.
	carl.getPage(http.StatusForbidden, path)
}

// sendNavigation submits form as a browser does, and returns the target of the redirect.
func sendNavigation(user *testUser, expectedStatus int, path string, form url.Values) string {
	request := newFormRequest(path, form)
	request.Header.Set("Sec-Fetch-Mode", "navigate")
	return user.sendRequest(expectedStatus, request).Header().Get("Location")
}

func TestPostDependsOnARemovalFromAnotherPage(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	post := ana.loadForm("text", "confidential")
	closedTab, _ := ana.openTab()
	sendNavigation(closedTab, http.StatusTemporaryRedirect, path+"/members/remove", closedTab.loadForm("member", "carl"))
	errorPage := ana.sendRequest(http.StatusConflict, newFormRequest(path+"/cards", post)).Body.String()
	require.NotContains(t, carl.getPage(http.StatusOK, path), "confidential")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", fillForm(errorPage, "text", "public")))
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "the removal is reported only once")
}

func TestRepeatedOrRefusedRemovalDoesNotFailTheNextChange(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	removalPath, form := path+"/members/remove", carl.loadForm("member", "ana")
	sendNavigation(carl, http.StatusForbidden, sendNavigation(carl, http.StatusTemporaryRedirect, removalPath, form), form)
	carl.postForm(http.StatusSeeOther, "/boards", "title", "after a refusal")

	form = ana.loadForm("member", "carl")
	for range 2 {
		sendNavigation(ana, http.StatusSeeOther, sendNavigation(ana, http.StatusTemporaryRedirect, removalPath, form), form)
	}
	closedTab, _ := ana.openTab()
	sendNavigation(closedTab, http.StatusTemporaryRedirect, removalPath, form)
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "after duplicates")
}

func TestExpiredAnnouncementIsReportedOnce(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	write := jubilee.SetField("announcement/ana", "00000000-0001-7000-8000-000000000000", []byte("submission/ana/absent"))
	_, err := cluster.Client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{write}})
	require.NoError(t, err)
	errorPage := ana.sendRequest(http.StatusConflict, newFormRequest(path+"/cards", ana.loadForm("text", "first"))).Body.String()
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", fillForm(errorPage, "text", "first")))
	ana.postForm(http.StatusSeeOther, path+"/cards", "text", "second")
}

func TestPostDependsOnARefusedRemovalWhoseReplyIsLost(t *testing.T) {
	_, ana, _, path := startBoard(t)
	otherBrowser, _ := ana.openTab()
	removalPath, form := path+"/members/remove", ana.loadForm("member", "carl")
	sendNavigation(ana, http.StatusTemporaryRedirect, removalPath, form)
	errorPage := otherBrowser.sendRequest(http.StatusConflict, newFormRequest(path+"/cards", otherBrowser.loadForm("text", "public"))).Body.String()
	otherBrowser.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", fillForm(errorPage, "text", "public")))
	sendNavigation(ana, http.StatusConflict, sendNavigation(ana, http.StatusTemporaryRedirect, removalPath, form), form)

	request := newFormRequest(path+"/cards", otherBrowser.loadForm("text", "confidential"))
	for name, value := range otherBrowser.cookies {
		request.Header.Add("Cookie", name+"="+value)
	}
	reply := httptest.NewRecorder()
	otherBrowser.handler.ServeHTTP(reply, request)
	knownbug.ExpectFailure(t, "board-refused-removal-forgotten", func(t require.TestingT) { require.Equal(t, http.StatusConflict, reply.Code) })
}
