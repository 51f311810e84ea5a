# The banner gave old states of controllers as current

Found by an independent test of 0.5.0. It said that no change was possible while rollouts worked, and after `cluster
down` that one of three controllers was down.

**Cause.** When its own controller did not answer, the page used the last states that it had seen. Two tests in
`incidents.test.js` expected that.

**Fix.** It says that the state of the others is unknown, and links to all of them. The content security policy lets it
ask no other origin.

**Test.** In `crates/api/web/test/causes.test.js`: "a page without its controller claims nothing about the others".
