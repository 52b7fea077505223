# Two h2spec cases raced with the reply

State: fixed.

- **Found by** a model repeating the package on a busy host: `TestHTTP2PassesH2spec` failed in 3 of about 115 runs.
- **Cause.** The cases 5.1/5 and 6.1/2 end a request, send DATA on its half-closed stream, and expect an error. If the handler replies first, the stream is closed, and RFC 9113 lets the server discard the frame. The test was wrong.
- **Fix.** These two cases use a handler that does not reply. Their assertions are unchanged.
- **Test.** With 60 ms added to the server's first reads, exactly these two cases failed before, and none in three runs after. Without that delay, none of 70 runs failed.
