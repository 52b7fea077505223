// Keeps the text of the card form in the tab's sessionStorage, per user and board, until the server has saved it.
const form = document.querySelector("form[data-draft-key]");
const { draftKey, savedFormId } = form.dataset;
const { text: textField, form_id: formIdField } = form.elements;

function saveDraft(submission) {
  sessionStorage.setItem(draftKey, JSON.stringify({ text: textField.value, submission }));
}

function restoreDraft() {
  const { text = "", submission } = JSON.parse(sessionStorage.getItem(draftKey)) ?? {};
  if (submission?.formId === savedFormId) {
    sessionStorage.removeItem(draftKey);
  } else if (textField.value === "" || (text !== "" && !submission)) {
    // The reload of an error page returns the submitted text, which a later edit supersedes.
    textField.value = text;
    // An unconfirmed post may be saved. With its form ID and action, a repetition has the same idempotency key.
    if (submission) [formIdField.value, form.action] = [submission.formId, submission.action];
  }
}

form.addEventListener("input", () => saveDraft());
form.addEventListener("submit", () => saveDraft({ formId: formIdField.value, action: form.action }));
restoreDraft();
