# 1173 The page's test failed on the browser's own complaints

Subject: testing. Kind: bug. State: current.

The test of the controller's page now ignores console lines whose source is a page of the browser itself.

**Found by.** A run of the whole suite on a busy machine.

**How it showed.** The test failed on a console line about a slow network, from a `chrome://` page.

**Cause.** It took any line of the console for an exception or a blocked resource of our page.

**Fix.** Only lines from `chrome://` are passed over. Every line of our page still fails the test.
