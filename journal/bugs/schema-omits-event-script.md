# The schema omitted the fields of an event script

Found by an independent test of the clients and connectors. The body of `/v1/events/validate` and `events` of
`/v1/verify` were described as any object, but the server requires fields.

**Cause.** `EventScript` had no schema.

**Fix.** It and its parts derive one.

**Test.** `openapi_description_names_the_fields_of_an_event_script`, which failed without the fix.
