# Editing a card broke the modeling patterns

State: fixed.

- **Found** by a model following the manual. After `PutValue` of a card's text, `moveCard` found no card, and the card stayed in two assignee indexes.
- **Cause.** The patterns kept the position and the assignee as fields of the key whose value is the text, and `PutValue` deletes all fields.
- **Fix.** Those fields are in a second key, `card-metadata/ID`. Keeping the text in a field was rejected: the obvious edit, `PutValue`, would still have been destructive. The cost is one more key per card.
- **Tests.** `TestEditedCardKeepsItsPositionAndAssignee`.
