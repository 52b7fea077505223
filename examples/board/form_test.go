package main

import (
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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

func TestDuplicateOfASavedFormDoesNotDiscardAPendingRemoval(t *testing.T) {
	cluster, ana, carl, path := startBoard(t)
	form := ana.loadForm("text", "agenda")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	cluster.InjectUnknownOutcome(false)
	ana.postForm(http.StatusServiceUnavailable, path+"/members/remove", "member", "carl")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	requirePostAfterRemoval(ana, carl, path)
}

func TestFailedRequestDoesNotDenyASavedChange(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	form := ana.loadForm("text", "agenda")
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	cluster.Client.Close()
	require.Contains(t, ana.getPage(http.StatusServiceUnavailable, path), "The service is unavailable. This page could not be loaded.")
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

func TestInvalidCardIsReturnedOnItsBoardOnlyToAMember(t *testing.T) {
	_, ana, carl, path := startBoard(t)
	text := strings.Repeat("x", maxCardLength+1)
	ana.postForm(http.StatusSeeOther, path+"/members/remove", "member", "carl")
	for _, user := range []*testUser{ana, carl} {
		page := user.sendRequest(http.StatusBadRequest, newFormRequest(path+"/cards", user.loadForm("text", text))).Body.String()
		require.Contains(t, page, text+"</textarea>")
		require.Contains(t, page, "and has 2001")
		require.Equal(t, user == ana, strings.Contains(page, "<h1>Launch</h1>"))
	}
}

func TestPageNamesTheFormOfACardOnlyAfterItIsConfirmed(t *testing.T) {
	cluster, ana, _, path := startBoard(t)
	form := ana.loadForm("text", "agenda")
	attribute := `data-saved-form-id="` + form.Get("form_id") + `"`
	cluster.InjectUnknownOutcome(false)
	ana.sendRequest(http.StatusServiceUnavailable, newFormRequest(path+"/cards", form))
	require.NotContains(t, ana.getPage(http.StatusOK, path), attribute)
	ana.sendRequest(http.StatusSeeOther, newFormRequest(path+"/cards", form))
	require.Contains(t, ana.getPage(http.StatusOK, path), attribute)
}
